# A cluster that was restored past a gap sent no latest batches to its store

**Fixed.** Found by an independent check of the fixes to exports.

## How it showed

Calls reached the new store only with the next checkpoint. Feeds and look-ups from after the gap got 503 for good.

## Cause

The uploader waited for the lost batches. The index is rebuilt by replay, which cannot begin between a gap and the next checkpoint.

## Fix

The restore notes the gap as lost by the store, as the old cluster had. It also keeps the first checkpoint after the gap, from which the index is rebuilt. What precedes that cannot be replayed, so a reader gets 410 for it once most of the kernel's indexes say so.
That is judged anew at each try and never stored, since a new replica may still be fetching its history, and a lost file may be put back.

## Test

`a_kernel_that_is_restored_past_a_gap_sends_its_latest_batches_to_its_new_store`, `a_restore_keeps_the_first_checkpoint_after_a_gap` and `an_index_with_a_gap_lets_no_key_run_again_and_says_when_the_gap_is_for_good`.

## Cost

None.
