# A request stalled though its undos had put every field back

**Fixed.** Found by an independent check of [the fix for K18](k18-undo-covers-whole-step.md), which had caused it.

## How it showed

One step set a status, and its undo reset that. A later step debited and moved the status on, and its undo refunded.

## Cause

Each undo was judged as it ended, before the same actor's older ones had run.

## Fix

The fix for K18 is undone. A first attempt judged only the oldest undo that the failing task had for an actor, which [still stalled a callee](wholly-undone-callee-stalls.md).

## Test

The case `own_status` of `an_undo_that_rightly_leaves_a_change_does_not_stall_a_failure`.

## Cost

K18 is open again.
