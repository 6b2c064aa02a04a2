# An undo was taken for another effect's

Reproduction: `undo-taken-for-wrong-call`

Found by the review of `72f2b53`.

## How it showed

`b.add(1).await; b.add(5).send(); undo(b.add(-5)); undo(b.add(-1)); fail` was answered `failed`, and left -4.

## Cause

A crank that failed kept the first undo that it had addressed to the actor just called. Cranks that were committed guessed too: an undo to any actor
could cover the task's own writes, all its one-way messages, or a call to a third actor.

## Fix

`undo_with` names its call. `ctx.undo` says what it is for by its receiver, and the kernel never chooses between two readings (`kernel/src/crank/undo.rs`).

- An undo to another actor covers one message to that actor, and nothing else. Each one-way message is counted.
- Undos to the task's own actor cover their crank's own changes. They cover a call only if the crank has no changes.
- A crank that fails keeps its undos to an actor only if it wrote no other message to that actor, and they are no more than the calls that have just
  returned from it. Otherwise none is sent, and the task stalls.

Pairing by order was rejected. An undo may stand before its message or after it, so every order has two readings. To drop all the undos of a crank that
fails would be sound, but would stall `charge; undo(refund); fail`, which is the commonest saga. A single undo that follows a call to the same actor is that call's by definition.

## Test

`undo::an_undo_is_never_taken_for_another_effects` failed without the fix. `undo::a_one_way_message_is_covered_by_an_undo_to_its_receiver` guards what must still fail cleanly.
The simulator's sagas find the planted bug of this name in 4 of 5 seeds.

## Cost

Some handlers that were rightly `failed` by luck are now `stalled`: those that undo a call by way of a third actor, or by way of their own in a crank that also
changes it, and those that write to the actor just called in the crank that fails. `undo_with` serves all of them. A task's record has changed.

## Independent check

Two more ways to hear `failed` with an effect left were reproduced and fixed. Their tests failed first.

- `undo(b.add(-1)); b.add(1).await?` sent the undo although the call had failed. Such an undo is now attached to its call. If there are several calls to that actor
  and one had no effect, the task stalls (`undo::an_undo_that_stands_before_its_call_is_not_sent_for_a_call_that_did_nothing`).
- The undo of a one-way message was run although that message had become a dead letter. The receiver now refuses it, and the task stalls until an operator retries or discards both
  (`undo::the_undo_of_a_message_that_is_a_dead_letter_waits_for_an_operator`). Each message that starts a method is a byte longer for this, and a task's record has changed.

Both cases of the reproduction end as `stalled`. The first has a call with no undo, so it must. For the second, a way to end as `failed` was looked for, and there is none.
In `b.add(1).await; b.add(5).send(); undo(X); undo(Y); fail`, X and Y are only bytes. Either order is a right program, and each needs the other undo sent. So any rule that sends one
leaves -4 in one of them. To send the message and both undos would leave nothing, but would carry out a payment from a crank that has failed. With `undo_with` on the call, both programs fail cleanly.
An undo by way of a third actor stalls for the same reason: it cannot be told from one that is for something else.

The check left one bug open, [undo-overtakes-slow-message](undo-overtakes-slow-message.md). Its fix has replaced the receiver's refusal and that byte.
