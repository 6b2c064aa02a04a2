# A redo fails a caller whose lost callee now succeeds

Found by an independent check of the recovery. **Open.**

**How it showed.** A workflow has a shop charge a card, sleeps, and calls the shop's `ship`. In a batch that is later lost, `ship` fails as sold out, and the workflow sends the refund. In the redo `ship` succeeds and books the sale, but the workflow still ends with "sold out", and stalls. The goods are shipped, and the charge is refunded.

**Cause,** by reading. `repeat_ending` repeats a step's first ending whatever reply it now gets, and the lost callee runs as new work.

**So far** the request [is listed](task-of-an-answered-request-is-in-no-list.md) under `in_doubt`, and has an incident.

**To try.** If a surviving step has heard a lost callee fail, give the callee that failure without a run.

**Test.** `a_lost_callee_does_not_succeed_beside_a_caller_that_fails_for_it` is expected to fail.
