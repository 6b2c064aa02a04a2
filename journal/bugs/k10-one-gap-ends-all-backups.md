# One lost segment ended all backups (K10)

**Fixed.** Found by an independent check of the operator's tools.

## How it showed

After the store lost one pruned segment, a live export failed, and one from the store restored only what came before the gap.

## Cause

An export had to hold every batch from the first.

## Fix

An export may have gaps before its last checkpoint, and its index says so. It exits with 1 and names them. A restore begins at that checkpoint, as it always did.
For every reader a gap is a segment that cannot be read, so no replay, audit or search passes over it. A later export fills it if the segment turns up.

## Test

`all_that_follows_a_gap_is_exported_and_restored` and `a_gap_with_no_checkpoint_after_it_gives_no_export`.

## Cost

The index of such an export has `has_gaps`. Earlier builds refuse it as incomplete.
