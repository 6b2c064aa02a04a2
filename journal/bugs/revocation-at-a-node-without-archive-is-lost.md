# A node without `--archive` confirmed a revocation that no store had

**Fixed.** An independent check of the upgrade found it. A later recovery trusted the store, and the token worked again.

- **The cause.** A node saved a revocation only if it had a store itself.
- **The fix.** If the map names a store and the node has none, the answer is that the revocation is not saved, as when the store fails.
- **The test.** `a_node_without_its_clusters_store_says_that_a_revocation_is_not_saved_there`. The fix costs nothing.
- **Leads, from reading.** A store that is moved or added lacks the earlier revocations, and counts as complete.
