# A history that two builds had made could be replayed on neither

**Fixed.** This is K26, which a review found by reading.

## How it showed

After the manual's change to a build with other results, the old build failed on the later batches, and the new one on the earlier.

## Cause

A replay could begin only at the first batch or at the last checkpoint.

## Fix

The clean stop that such a change needs leaves a checkpoint. The old build proves that with `--until`, and the new one now goes on from it with `--quick --from`.

## Test

The end of `a_build_with_other_results_takes_over_only_after_a_clean_stop`.

## Cost

The auditor needs both programs. Replays in parts check every hash, but do not compare the kernels' streams with each other.
