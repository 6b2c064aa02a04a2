# A cluster that was restored past a gap sent no latest batches to its store

**Fixed in part.** Found by an independent check of the fixes to exports.

## How it showed

Calls reached the new store only with the next checkpoint. Feeds and look-ups from after the gap got 503 for good.

## Cause

The uploader waited for the lost batches. The index is rebuilt by replay, which cannot begin between a gap and the next checkpoint.

## Fix

The restore notes the gap as lost by the store, as the old cluster had. The index is not mended: what precedes the first checkpoint after a gap cannot be indexed, and a reader is told to try again where it should get 410.

## Test

`a_kernel_that_is_restored_past_a_gap_sends_its_latest_batches_to_its_new_store`.

## Cost

None.
