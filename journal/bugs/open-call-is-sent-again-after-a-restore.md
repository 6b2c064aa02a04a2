# A call that was open at the cut was sent again, and could be in no list

**Fixed.** An independent check of restores found it. A charge had timed out and been refunded in lost batches. After the restore or recovery it was sent again at once, the server repeated its 200, and the actor booked a payment that had been refunded.

- **The cause.** Only calls that a crank made were withheld. The report's `unanswered` had only the redo's calls, and `in_doubt` only the requests that began on a kernel which lost batches.
- **The fix.** `Command::Restored` withholds every call that is open or waits for room, unless it only reads or has a key of its own. In a recovery that comes after the redo, which gives the answers that survive. The report lists every call without an answer, and every open request that had a task on such a kernel.
- **The tests.** `a_call_that_is_open_at_a_restore_is_withheld_unless_it_only_reads`, and `a_report_names_a_request_whose_callee_had_a_call_open_on_a_kernel_that_has_lost_batches`.
- **The cost.** An operator must decide on those calls even if nothing was lost.
