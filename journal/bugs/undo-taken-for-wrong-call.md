# An undo was taken for another effect's

Reproduction: `undo-taken-for-wrong-call`

## How it showed

`b.add(1).await; b.add(5).send(); undo(b.add(-5)); undo(b.add(-1)); fail` was answered `failed`, and left -4.

## Cause

A crank that failed kept the first undo that it had addressed to the actor just called. Cranks that were committed guessed too: an undo to any actor
could cover the task's own writes, all its one-way messages, or a call to a third actor.

## Fix

`undo_with` names its call. `ctx.undo` says what it is for by its receiver, and the kernel never chooses between two readings (`kernel/src/undo.rs`).

- An undo to another actor covers one message to that actor, and nothing else. Each one-way message is counted.
- Undos to the task's own actor cover their crank's own changes. They cover a call only if the crank has no changes.
- A crank that fails keeps its undos to an actor only if it wrote no other message to that actor, and they are no more than the calls that have just
  returned from it. Otherwise none is sent, and the task stalls.

Pairing by order was rejected. An undo may stand before its message or after it, so every order has two readings. To drop all the undos of a crank that
fails would be sound, but would stall `charge; undo(refund); fail`, which is the commonest saga. A single undo that follows a call to the same actor is that call's by definition.

## Test

`undo::an_undo_is_never_taken_for_another_effects` failed without the fix. `undo::a_one_way_message_is_covered_by_an_undo_to_its_receiver` guards what must still fail cleanly.

## Cost

Some handlers that were rightly `failed` by luck are now `stalled`: those that undo a call by way of a third actor, or by way of their own in a crank that also
changes it, and those that write to the actor just called in the crank that fails. `undo_with` serves all of them. A task's record has changed.
