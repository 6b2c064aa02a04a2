# A new command was refused as overtaken, long after its node had been stopped

Reproduction: `fresh-command-called-overtaken`. It came with the fix of [late-command-undoes-later-one](late-command-undoes-later-one.md).

Found by an independent check of [prompt-command-overtaken](prompt-command-overtaken.md).

## How it showed

A node was stopped for 0.6 s while a client kept a connection to it. Seconds later a pause was confirmed, and then a resume was sent over that connection. It got `409 overtaken`.

## Cause

All that a connection brought counted as being as old as the absences since it was opened, for as long as it stayed open. So did the time for which any of its streams had been left unread.

## Fix

For a command, that time counts only if the command can have waited through it (`server/src/absence.rs`). It has not if its first bytes were read after the connection had been attended to for as long again,
and half a second more. By then a sender whose bytes were not taken has tried again. A command that waited behind other requests is judged by when the first of those was read.
Over HTTP/2 an unread stream does not count at all, since it holds back no other request's head.

Calls are dated as before, and a connection that has seen over a second of absence still takes no command.

## Test

`absence::tests::a_command_is_as_old_as_an_absence_only_if_it_can_have_waited_through_it`. It failed with the new rule switched off.

## Cost

None. For at most 1.5 s after a node wakes, a new command on an old connection can still be refused as `overtaken`. It cannot be told from one that was sent during the absence, which must be refused.

## Independent check

The change was read, and no fault was found. No new case was run.
