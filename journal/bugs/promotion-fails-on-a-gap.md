# A checkpoint that followed a gap could not be recovered from

- **Found by** an independent check of sites.
- **It showed** when standbys had caught up from a checkpoint, and the voters' site was lost while they fetched the history before it. The recovery sealed them, and every `--accept` failed.
- **Cause.** Exports, restores and recoveries used a checkpoint only with the segment that ends at it, from which they read the summary.
- **Fix.** A checkpoint may end a gap. Its manifest has the summary, and the next segment must name the same.
- **Test.** `recoveries::a_checkpoint_with_no_history_before_it_is_enough_to_recover` and `such_a_checkpoint_is_exported_and_restored` in `audit/tests/replay`.
- **Cost.** None.
