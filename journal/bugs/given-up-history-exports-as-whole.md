# An export from the store passed with batches that a forced recovery had given up

**Fixed.** An independent check of the operator's tools found it.

Every kernel was recovered by force, and each found the lost batches in its way at the store. An export learned of a recovery only from another kernel's uploads, and there were none.

Nodes now [record each forced recovery there](../the-store-as-witness.md), whether or not they can upload. An export whose history ends in an earlier era says so, and exits with 1.

`an_export_from_a_store_that_has_only_heard_of_a_forced_recovery_is_short` failed before the fix.
