# The undo of a step that changed nothing was taken for the next call's

Reproduction: `idle-undo-covers-next-call`

Found by an independent tester of the core.

## How it showed

`charge(fee).await?; undo(refund(fee)); charge(100).await?; undo(refund(100)); fail` left nothing with a fee of 1. With a fee of 0 it was `failed` too, but the 100 stayed charged and nothing was listed.
It was the same if the first step was a write of the handler's own that changed nothing. No actor was split, and there was no fault.

## Cause

The first undo had no effect to cover, so the kernel read it as [standing before the next call](undo-taken-for-wrong-call.md). That call then counted as covered, and its real undo was dropped with the crank that failed.

## Fix

Such a pairing is now a *guess*: when a call to that receiver has just returned with no effect, or when the undo is to the task's own actor, whose idle writes the kernel never sees.
If the guessed call has an effect, it counts as just returned, so that the handler's next undo covers it. And a failure stalls. The example ends `stalled`, and its second refund is [listed and not sent](guess-refunds-failed-charge.md).
The reproduction asks for `failed`, and so still reports that.

Random handlers then found a sibling. One undo before two calls to its receiver was taken for the first, and sent although it was for the second, which had failed. That is a guess too.

To end it as `failed` was rejected. `read().await; undo(refund(1)); charge(1).await?; undo(refund(100)); fail`, whose undos stand before their calls, makes the same asks, and there the second refund is for nothing.

For a short time the guess stood for a call to the outside, since `outbound::a_call_goes_only_where_it_may_and_a_failure_after_it_says_what_may_be_left` demanded `failed` of `undo(me.refund()); fetch(..); fail`.
An independent tester showed that a payment with no undo then stood behind a `failed`, after an idle write (`idle-undo-covers-payment`). The two make the same asks, so both stall now, and [that test was replaced](../replaced-tests.md#a-loose-undo-before-a-call-to-the-outside).
`fetches::an_undo_that_may_be_for_an_idle_write_does_not_cover_a_call_out` guards it.

## Test

`undo::the_undo_of_a_step_that_changed_nothing_does_not_leave_the_next_call_behind_a_failed` and `an_undo_before_two_calls_is_not_taken_for_the_first`. Each was seen to fail without the fix.

## Cost

Two right forms now stall where they were `failed`, once their call has had an effect: an undo before its call that follows a read of the same actor, and an undo by way of the task's own actor before its call.
If the next undo of such a handler also stands before its call, it was at first [sent whatever came of its own](guess-refunds-failed-charge.md). `undo_with` serves them all. A task's record is two bytes longer, within format 5.
