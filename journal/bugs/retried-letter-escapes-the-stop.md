# All that came of a retried letter could leave letters without bound

Reproduction: the test below

Found by an independent check of [letter-dropped-with-its-senders](letter-dropped-with-its-senders.md).

## How it showed

An operator retried one letter, whose handler set timers. They left 300 MB of letters, and would have gone on, where any other request [is stopped](letter-dropped-with-its-senders.md) at 256 MiB.

## Cause

Undos and repairs are not stopped, and all that they cause counts as a part of them. A timer that sets itself again was therefore exempt for ever once it had been retried.

## Fix

Only a handler for which the undo or the repair waits is exempt (`kernel/src/admission/room.rs`). Its timers and one-way messages are treated like any others.

A handler of an undo that loops for ever is still not stopped. That undo never ends, and such code can as well write rows for ever, which have no quota.

## Test

`kernel/quotas::the_timers_that_a_retried_letter_has_set_wait_while_there_are_far_too_many_letters`, which failed before the fix.

## Cost

While its request is stopped, a one-way message from a retry becomes a letter if it would send another. That letter can be retried. No format has changed.

## Independent check

The change was only read. Undos and repairs are always sent as calls, so the handlers that they wait for are still exempt. Nothing was found.
