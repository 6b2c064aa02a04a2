# `recover --add` ignored a record whose batch's number had been used again

**Fixed.** An independent check of the operator's tools suspected it, by reading.

- **How it showed.** A recovery loses a request, and the new history reuses its batch's number. A second recovery is given that request's record. It neither redid nor mentioned it, as if the request had survived.
- **The cause.** A record counted as surviving if its batch's number did.
- **The fix.** Its kernel must know the key, or a surviving batch must have the request (`check_early_records`). Otherwise the recovery is refused, with the numbers of all such lines, before anything is sealed.
  Such a request is not redone, since its place lies before the cut. Its client can send it again with the same key.
- **The test.** `a_record_that_an_earlier_recovery_has_lost_is_refused_unless_it_has_run_again`.
- **The cost.** The batches of records whose keys have expired are read. Such a record is also refused if its request has run since under another batch, before the last checkpoint.
- **What is left.** Such an old record is still taken to survive if its batch cannot be read, as in a gap or before an upgrade.
