# An upgrade without `--old-archive` revives a given-up cluster

**Fixed.** An independent check of the fixes to restores found it.

- **The cause.** [The check](upgrade-revives-a-given-up-cluster.md) needs the old store, and `check_archives` does not demand it.
- **The fix.** The upgrade demands `--old-archive` whenever the map names a store. `--accept-gaps` says that it is lost.
- **Without a store.** A recovery of format 7 noted no dead nodes, so nobody called them once their folders were upgraded too. A cluster that has had such a recovery now calls every node that it has removed, for 30 days from each start. Nothing can stop those that run the old program, since it waits for no call.
- **The tests.** `the_restore_of_an_upgraded_export_ends_its_cluster_which_is_then_not_upgraded`, and `the_nodes_that_a_recovery_of_format_7_has_removed_count_as_given_up`.
