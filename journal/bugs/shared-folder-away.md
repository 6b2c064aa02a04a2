# An empty mount point was taken for the shared store

Reproduction: `shared-folder-away`

Found by the review of `72f2b53`.

## How it showed

While the archive's mount was away, nodes archived into the folder under it and pruned their own copies, with no warning.

## Cause

The store was known by its path. Its owner was checked once, and any courier that began claimed whatever empty place it found.

## Fix

The store has a random id, and the cluster map names it. Only a node that can get no map that names one may claim a place. Every operation, in a folder or a
bucket, reads the id before and after (`storage/src/shared.rs`). The cluster's name would not do as an id, and nor would a note on each node's disk: a wiped node
would claim the mount point in that name. A courier also reports a store that lacks a segment which it once had.

## Test

`nothing_is_left_to_the_mount_point_whenever_the_mount_drops` drops the mount before each operation of a round, and
`an_empty_mount_point_is_not_taken_for_the_store_even_by_a_wiped_node` uses real processes. Both failed with the check of the id taken out.

## Cost

Each operation on the store takes two small reads more. A cluster begins to prune only once its control plane has been up. A store that is lost for good
must be given the old id by hand. Formats: the store has a new file, `store-id`, and the map a new note, `store`.

## Independent check

The fix had made all archiving wait for the control plane: see [archive-waits-for-control-plane](archive-waits-for-control-plane.md). A mount *below* the store's root is not
covered by the id. By reading, a courier then reports a lost segment and prunes nothing if its kernel was ever pruned before, and otherwise fills the wrong place. That was not run.
