# A plan reported losses that were none

**Fixed.** An independent check of the recovery found it. Under load, four plans in five called healthy kernels' batches lost.

- **The cause.** Logs are read one after another, so a kernel had heard from batches that were made after their log was read.
- **The fix.** While the nodes are not sealed, the logs of whole kernels are shortened to what they may have held at one instant (`audit/src/recovery/instant.rs`).
- **The test.** `what_rests_on_batches_that_were_made_after_a_reading_is_left_out`.
