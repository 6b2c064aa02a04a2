# After a restore no earlier close could be listed, read or written out

**Fixed.** An independent check of backups found it. It broke N177 and N179.

**Cause.** A snapshot was only a note in the cluster map, which no backup holds.

**Fix.** Each snapshot's description, which `crank snapshot --history` already kept as `snapshots/ID.json`, now goes wherever history goes. The nodes of kernel 0 write it to the shared store, every export takes those that it reaches, and a restore lists them.

**Test.** `a_restored_cluster_has_the_snapshots_that_its_export_reaches`, which failed without the fix.

**Cost.** One small file for each snapshot. Nodes delete nothing from the store, so a restore lists dropped snapshots too. It takes only the latest that fill half of the list, and none if it may not list the export. A backup that an earlier release made has no such files.
