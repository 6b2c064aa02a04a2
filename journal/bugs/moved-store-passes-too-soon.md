# An export from a moved store passed before the nodes had filled it

**Fixed.** Found by an independent check of the fixes to exports.

## How it showed

The manual said to keep the old place until an export from the new one passes. One passed with 105 of 907 batches.

## Cause

Segments were fetched oldest first, so the new place showed no gap meanwhile.

## Fix

They are fetched latest first. A store alone cannot show what no node has yet told it, so the manual now asks for an export from the nodes.

## Test

`a_store_that_was_moved_gets_what_was_pruned_after_the_copy`.

## Cost

None.
