# An upgrade revived a cluster that had been given up

**Fixed.** An independent check of the upgrade found it. Machines that were off during a restore got the upgrade with the rest of the fleet, and then confirmed requests.

- **The cause.** The upgrade did not read the old store's `succession.json`, and the new store begins without one.
- **The fix.** It reads that file, and refuses.
- **The test.** `the_restore_of_an_upgraded_export_ends_its_cluster_which_is_then_not_upgraded`. The fix costs one read.
