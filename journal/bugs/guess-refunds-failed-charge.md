# A read before two charges got a declined charge refunded

Reproduction: `guess-refunds-failed-charge`

Found by an independent tester of the fixes of undo pairing.

## How it showed

`balance().await; undo(refund(1)); charge(1).await?; undo(refund(100)); charge(100).await?`, and the second charge was declined. The request stalled, and the wallet ended 100 richer than it began.
It was the same if the handler failed between the second undo and its call.

## Cause

[An earlier fix](idle-undo-covers-next-call.md) let the handler give a guessed call another undo. That undo was then sent whatever happened, though it could as well stand before the next call.

## Fix

An undo that is taken for a guessed call is sent only if both readings say that it is due (`kernel/src/crank/undo.rs`). If its crank makes a call that it could be for, it waits for that call's effect, and that call is
guessed in turn. If there are several, or the crank fails, it is listed and never sent. The same goes for an undo by way of the task's own actor.

## Test

`undo::an_undo_that_may_stand_before_a_call_without_effect_is_listed_and_not_sent`.

## Cost

`charge(0); undo; charge(100); undo; fail` makes the same asks, so it now stalls with the 100 still charged and the refund listed. [Its test has changed](../replaced-tests.md#undos-after-a-guess). No format has changed.

## Independent check

An independent tester ran the reproduction again with real nodes, and it no longer showed. No kernel panicked in 12,642 random handlers, and 3,409 more found [a sibling](undos-before-join-refund.md).
