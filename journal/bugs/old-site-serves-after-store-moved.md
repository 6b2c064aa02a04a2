# The old site served again after nodes and store had moved together

**Fixed.** An independent check of [the store as a witness](../the-store-as-witness.md) found it.

The move was recorded only at the store's new place, and the old folders look at the old one. A node that moves now asks and records at the store's former places too, if it can reach them as it starts.

The test is `doubles::nor_do_they_start_if_the_store_has_moved_with_the_cluster`.
