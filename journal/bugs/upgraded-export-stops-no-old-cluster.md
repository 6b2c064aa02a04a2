# The restore of an upgraded export did not end its cluster

**Fixed.** An independent check of the upgrade found it. The restore started beside the running old cluster, and both confirmed requests.

- **The cause.** The conversion left `whereabouts.json` behind, and a store of an earlier format could not be opened.
- **The fix.** The file is copied. `Succession::of` needs only the name of a store's cluster, which every format has.
- **What is left.** Nodes of format 7 learn of it only from their store, since they do not understand the successor's call.
- **The test.** `the_restore_of_an_upgraded_export_ends_its_cluster_which_is_then_not_upgraded`. The fix costs nothing.
