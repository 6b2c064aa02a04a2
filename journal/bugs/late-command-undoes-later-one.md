# A command that had waited undid a later one

Reproduction: `late-command-undoes-later-one`

Found by the review of `72f2b53`.

## How it showed

A resume and a deploy waited at a paused node. When it woke, they undid a pause and a rollback that had been confirmed since.

## Cause

Commands had no date.

## Fix

Commands are dated like calls. The half window that a call may take is far too long for them, since an operator moves on in seconds. So:

- A leader logs no command after its door's deadline (`node/src/date.rs`).
- The kernel refuses one that would undo a command logged after it was given (`kernel/src/admin/obey.rs`). That covers an operator who gives up before the door does.
- A node refuses commands from a connection that has been open through over a second of absence (`server/src/http/author.rs`).

## Test

`absences::a_command_that_waited_at_a_paused_node_is_not_carried_out`, `kernel/commands::a_command_that_was_held_up_is_refused_if_it_would_undo_a_later_one`,
and the stories `delays::a_resume_that_is_held_up_does_not_lift_a_later_pause` and `delays::a_command_does_not_take_effect_after_its_node_has_given_up`.
`judge/commands.rs` checks the same in every seed. Each of the four failed with its rule switched off.

## Cost

Each command takes one more round trip, which carries the whole command. A command on a connection from before a pause gets 503, and must be sent again.
There is a new code, `overtaken`.

## Independent check

The reproduction is gone, and the four tests failed in a build with the rules switched off. Two ways around the second rule were found and fixed:
[a fast clock](fast-clock-hides-late-command.md), and [a later order that changed nothing](idle-order-overtakes-nothing.md).

By reading: a pause between the server's check and the forward still counts in the command's date, and an intervention has its target's own deadline.
A request for a token is not refused for its age, but its only effect is its answer.
