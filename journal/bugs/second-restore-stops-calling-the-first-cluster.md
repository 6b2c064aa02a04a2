# A second restore stopped calling the first cluster

**Fixed.** An independent check of the upgrade found it. With no store, A was restored as B and B as C. A came back, and confirmed requests beside C.

- **The cause.** An export named its own cluster, but none of those that this had ended.
- **The fix.** `Whereabouts` lists them, and a restore takes the list over.
- **The test.** `old_clusters_without_a_store_are_stopped_by_the_call_of_the_latest`.
- **The cost.** The list grows by one cluster with each restore, and each restore calls all of them for 30 days.
