# After a recovery, the trace of a cancelled request had its debit, but no cancel, undo or outcome

**Fixed.** An independent check of the recovery found it.

- **It showed** as a trace that ended at a debit with nothing pending, while the key answered `cancelled` and the cash was back.
- **The cause.** A trace looked for the command to cancel. A redo gives none, but a turn for each task that the cancel had failed, on that task's kernel.
- **The fix.** If a recovery falls in a request's life, the trace looks for such turns on each kernel that the request has reached (`trace/redone_cancels.rs`). A turn names no request, so its batch is run with the handler log, which has the start of the key's digest.
- **The test.** `a_trace_has_the_cancels_that_a_recovery_redid_on_any_kernel_and_no_others`.
- **The cost.** Every trace reads its first kernel's batches from the admission to the outcome once more. One that meets a recovery also reads the later history of each kernel that it has reached.
- **Its limit.** If such a request's key expires and is used again, and a later recovery redoes a cancel of the second request, both traces show that cancel.
