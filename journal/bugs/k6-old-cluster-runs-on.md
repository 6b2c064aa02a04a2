# After a restore, the old cluster can run on beside the new one

**Ended by [a new design](../identity.md).** The fence is gone, since it let a drill stop a live cluster. The operator must say that the old nodes are dead. The rest of this file is of the time before.

Found by an independent check of the operator's tools.

## How it showed

A frozen cluster was restored from its store, and then woke. Both clusters confirmed the sale of the same shares.

## Cause

A restore left no mark that the old cluster could see.

## Fix

An export notes the store that it was taken from, and a restore writes `superseded` there, [however long that takes](fence-is-tried-only-once.md). Nodes look for that every second, before a restarted group goes on,
and before they answer anybody after a freeze of two seconds. They then exit with 2, and hand nothing over. `crank dev` and `--rehearsal` write no such file.

## What no fix can reach

An old cluster that cannot reach its store runs on. Only a lease would end that, and then a store that is down would stop a healthy cluster, which the manual promises it does not.
An export that was only ever taken from the nodes names no store, so its restore stops nobody. If the store has moved since the export, nodes look at its former place too, for as long as that exists.

## Test

`a_restore_from_its_store_stops_the_old_cluster_but_a_rehearsal_does_not` and `a_cluster_that_was_frozen_through_a_restore_confirms_nothing_as_it_wakes`.

## Cost

Each node reads the store once a second, and waits up to a second for it after a freeze. A drill with `crank node --restore` needs `--rehearsal`.
