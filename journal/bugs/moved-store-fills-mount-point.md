# After a store's move, its old history was copied under a mount that was away

**Fixed.** Found by an independent check of the fix for K12.

## How it showed

Nothing was lost, but the mount point filled with a kernel's whole history.

## Cause

The fetch from the former place did not read the folder's id.

## Fix

It does.

## Test

`a_store_that_was_moved_gets_what_was_pruned_after_the_copy`.

## Cost

None.
