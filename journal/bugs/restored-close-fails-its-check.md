# A true close failed its check once a cluster that was restored to it had added to its history

**Fixed.** An independent check of backups found it.

**Cause.** A snapshot's time is held to the batches that follow its cut. After a restore the next batch is the restore's own, which repeats the time of the one before.

**Fix.** Batches with that time are passed over, and the next is only an upper bound.

**Test.** `a_close_passes_its_check_against_the_history_of_a_cluster_that_was_restored_to_it`, which failed without the fix.

**Cost.** Such a history proves the close's time only to within the outage, in which its books did not change.
