# A recovery revokes trades of scarce assets, though every lost request was given back

**Open.** Found by an independent check. It is older than reservations. All are listed, and the books agree.

- **How it shows.** Thirty clients traded among six split firms with little cash, with no cancels, timeouts or waits. With all their answers in `--add`, five recoveries revoked 8 to 34 requests each. With six clients, none was revoked in one run.
- **Cause.** It is not traced. By reading: an added request that has left no trace gets the latest place that it could have had (`redo/src/records.rs`). Among changes to a scarce asset, that may not be its true one.
- **The test.** `kernel/recovery::no_answer_changes_at_scarce_split_assets_if_every_lost_request_is_given_back` has passed since [refusals are in the serial order](../refusals-are-reads.md), which may have been the cause. The run on real nodes was not repeated.
