# A restore needed room for all history on each disk

Reproduction: `restore-needs-all-history-on-disk`

Found by the review of `72f2b53`.

## How it showed

A cluster whose history had moved to its shared store could not be restored onto disks of the same size.

## Cause

Founders copied every segment to their disks, and only a running node sent any to the store.

## Fix

The first seed claims the new store as it founds the cluster, and names it in the first map. Founders send each segment of the export there, read it back, and keep no copy.
That holds too for the segments that they run because no checkpoint follows them. From the first segment that the store does not take, the history stays on the disk as before.

## Test

`audit`, `a_restore_leaves_on_the_disk_only_what_the_shared_store_does_not_take`. The test `disaster` restores into a bucket.
The first failed with the fix taken out.

## Cost

A restored cluster serves only once its history is in the store. Each replica reads all of it back. Nothing from before the restore stays on the disks, whatever
`--local-batches` says, so keep the export until another has been made.

## Independent check

The code was read with a second try and a store that fails midway in mind, and nothing was found there. A founder that was wiped restored again over what it had confirmed: see
[wiped-founder-begins-again](wiped-founder-begins-again.md).
