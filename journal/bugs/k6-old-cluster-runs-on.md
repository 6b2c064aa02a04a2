# After a restore, the old cluster can run on beside the new one

**Fixed in part.** Found by an independent check of the operator's tools.

## How it showed

A frozen cluster was restored from its store, and then woke. Both clusters confirmed the sale of the same shares.

## Cause

A restore left no mark that the old cluster could see.

## Fix

An export notes the store that it was taken from, and a restore writes `superseded` there. Nodes look for that every second, and before a restarted group goes on. They then exit with 2. `crank dev` and `--rehearsal` write no such file.

An old cluster that cannot reach its store runs on, as does one whose export was taken from its nodes. One that wakes may confirm requests until it has looked.
Only a lease would end that, and then a store that is down would stop a healthy cluster, which the manual promises it does not.

## Test

`a_restore_from_its_store_stops_the_old_cluster_but_a_rehearsal_does_not`.

## Cost

Each node reads the store once a second. A drill with `crank node --restore` needs `--rehearsal`.
