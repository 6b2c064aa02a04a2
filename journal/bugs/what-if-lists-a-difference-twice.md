# What-if listed a difference twice

**Fixed.** It came with [an earlier fix](what-if-says-same-for-a-fixed-callee.md), and was known from reading.

- **The cause.** A transaction that called another kernel otherwise differed at that call. In each later crank the candidate left the recorded calls again, which counted as another difference.
- **The fix.** Those cranks count as skipped, like the later steps of a workflow that has differed. `--check` fails for either.
- **The test.** `what_if_lists_a_root_that_calls_otherwise_once`.
- **The cost.** None.
