# An undo overtook its one-way message

Reproduction: `undo-overtakes-slow-message`, which was a kernel test and has no script

Found by an independent check of [undo-taken-for-wrong-call](undo-taken-for-wrong-call.md).

## How it showed

`b.pay(5).send(); undo(b.add(-5)); sleep; fail` was answered `failed`. The handler of `pay` waited and then failed, so -5 was left. These left an effect behind `failed` too:

- The handler waited and succeeded after its undo had run, or it stalled, changed nothing, or forwarded to an actor that failed.
- The undo went by way of the task's own actor.
- An undo to the task's own actor stood before a call that then did nothing.

## Cause

The sender never heard what came of a one-way message. The receiver only looked among its dead letters as the undo arrived.

## Fix

A one-way message that an undo may be for gets a *receipt*: a reply that only the sender's kernel hears (`kernel/src/crank/undo.rs`). It follows forwards, and a
roll call counts it like any reply. A task that fails waits for its receipts. An undo for a dead letter is withheld, and the task stalls until an operator
has retried or discarded both. This replaces the receiver's index of dead letters. An undo to the task's own actor is attached to its call, as others are.

To have the receiver look for a waiting task was rejected. It would miss a message that was forwarded, or whose dead letter was dropped.

## Test

In `undo`: `the_undo_of_a_message_that_fails_only_later_leaves_nothing`, `an_undo_never_overtakes_a_one_way_message` and
`failed_leaves_nothing_whatever_comes_of_a_message_that_has_an_undo`. All three failed without the fix. `a_message_that_has_an_undo_holds_up_no_success_and_makes_one_dead_letter`
and `lost_batches::a_task_whose_receipt_went_with_lost_batches_stalls_and_sends_no_undo` guard the new mechanism.

The end of `the_undo_of_a_message_that_is_a_dead_letter_waits_for_an_operator` demanded `failed` where an undo to the task's own actor covered a dead letter, which is this bug.
It now demands `stalled`, that the call's undo has run, and that only the task's own was withheld.

## Cost

Such a message costs a reply. A failure is reported only when its handler has ended, so an undo cannot cancel that handler: one that waits for its own undo waits for ever.
A failure stalls if the task's own undo covers a message that failed or changed nothing, or if undos cover over 4,096 messages at once.
A task's record has changed, a message can name a new kind of waiter, and each message that starts a method is a byte shorter.

## Independent check

900 random tasks ended in failure on three kernels, with packets delayed, dropped and repeated, and with the tests' usual comparison against a restored kernel. They mixed calls, own changes and one-way messages, with undos before, after or by way of
the task's own actor. The handlers were slow, failed, changed nothing or had undos of their own. All ended: 604 said `failed` and left nothing, and 296 stalled.

By reading, a task that succeeds ends without its receipts, and one that comes later is dropped. The roll call and the writing off of lost batches were only read. Split actors were not tried.

A second check let a kernel lose batches amid such tasks (`kernel/lost_tasks::no_leg_of_any_kind_of_task_is_made_twice_or_belies_its_answer`). No leg or undo was made twice, and each answer was true or listed.
A failed task that waited for a receipt was [written off without need](waiting-task-written-off.md), which is mended.
