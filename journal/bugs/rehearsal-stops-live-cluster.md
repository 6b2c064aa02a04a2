# A node of a drill that had neither flag stopped the live cluster

**Fixed.** Found by an independent check of [an earlier fix](k6-old-cluster-runs-on.md).

## How it showed

Every `--restore` came with `--rehearsal`. But another founder, or an empty node in a founder's place, wrote `superseded` into the live store.

## Cause

The map named the export, but each node decided by its own flag whether this was a drill.

## Fix

The founder decides. The map of a rehearsal names no cluster to stop.

## Test

`no_node_of_a_cluster_that_was_founded_as_a_rehearsal_stops_the_live_one`.

## Cost

None.
