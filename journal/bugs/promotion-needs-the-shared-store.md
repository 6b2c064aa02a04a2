# Standbys could not be promoted without the shared store

**Fixed.** An independent check of sites found it. With the store lost beside the voters, `--accept` failed on the first pruned batch.

- **The cause.** A recovery copied all history. And after a restart it ran every kernel from the time of the oldest last checkpoint, since it did not count the logs as it chose where to begin. That history could be pruned too.
- **The fix.** [The old history is left where it is](../inherited-history.md), and the report names what only the store has. A kernel now begins at the end of its own history, if the others' logs hold what it had heard by then. The cut checks those packets' hashes, and the recovery begins again from earlier if a log was a deposed leader's.
- **The tests.** `a_recovery_needs_no_store_and_claims_no_empty_place`, and `a_kernel_whose_checkpoint_rests_on_anothers_log_needs_no_older_history`.
