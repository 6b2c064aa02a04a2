# A cancel that was lost and repeated refunded twice

**Fixed.** An independent check of the operator's tools found it.

## How it showed

A forced recovery lost a cancel whose undo had reached another kernel. The request went on, its client cancelled again, and a firm had 105 where it had 100.

## Cause

The peer did not recognise an escrow's undo as a repeat. The reopened kernel did not know that a cancel can move a task that only sleeps.

## Fix

A waiting task is given up if a peer has had an undo of its request from lost batches. So it can neither succeed nor refund again, even once the incidents are closed. See [one rule for all repeats](../repeats-after-a-loss.md).

## Test

`kernel/lost_repeats::a_cancel_that_was_lost_refunds_once_though_its_incidents_are_discarded`.

## Cost

The request ends as `stalled`, and not as cancelled.
