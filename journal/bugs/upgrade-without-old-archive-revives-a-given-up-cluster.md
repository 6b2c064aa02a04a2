# An upgrade without `--old-archive` revives a given-up cluster

**Fixed.** An independent check of the fixes to restores found it.

- **The cause.** [The check](upgrade-revives-a-given-up-cluster.md) needs the old store, and `check_archives` does not demand it.
- **The fix.** The upgrade demands `--old-archive` whenever the map names a store. `--accept-gaps` says that it is lost.
- **The test.** `the_restore_of_an_upgraded_export_ends_its_cluster_which_is_then_not_upgraded`.
