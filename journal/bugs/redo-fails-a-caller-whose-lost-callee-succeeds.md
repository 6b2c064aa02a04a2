# A redo failed a caller whose lost callee now succeeded

Found by an independent check of the recovery.

**How it showed.** A workflow has a shop charge a card, sleeps, and calls the shop's `ship`. In a batch that is later lost, `ship` fails as sold out, and the workflow sends the refund. In the redo `ship` succeeds and books the sale, but the workflow still ends with "sold out", and stalls. The goods are shipped, and the charge is refunded. A caller that had caught the failure was revoked instead.

**Cause.** `repeat_ending` repeats a step's first ending whatever reply it now gets, and the lost callee ran as new work.

**Fix.** The log keeps the failure that each step has heard. If one came from a lost batch and a pass does not bring it again, the next pass gives it to the callee without a run (`redo/src/stage/callees.rs`). That is the callee's first step after its request's previous trace, so all that survivors have seen of it is still made. It is done only after a pass, since a callee that fails again by itself does so more exactly.

A later check found that this stopped one call short. An order waited for a shop, and that for a depot, which failed in a lost batch. In the redo the depot sold, and only the shop was given the failure. Now the stage follows a step's call up through the tasks on kernels that have lost batches (`Kernel::call_above`), so the innermost step fails.

**Cost.** One more pass, where it happens.

**Limit.** If that callee had first stalled after lost steps, it may now just fail. An inner callee also fails if it was really its caller that did. Its request's answer then changes, and is listed.

**Tests.** `a_lost_callee_does_not_succeed_beside_a_caller_that_fails_for_it`, `nor_does_the_callee_that_a_lost_callee_waits_for` and `a_request_stands_though_its_lost_callee_would_not_fail_again`.
