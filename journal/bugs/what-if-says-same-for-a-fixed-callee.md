# What-if said "the same" for a callee that no longer runs out of fuel

- **Found by** an independent check of closes and audits.
- **It showed** as `--check` passing a module that would have settled three failed payments.
- **Cause.** A part that failed the whole transaction was not compared. Its root then gave the candidate that failure without running it, which counted as the same.
- **Fix.** Such a part is compared. A root's calls to other kernels are compared as they leave, since it may never end by itself. A run that only delivers a failure counts as nothing.
- **Test.** `what_if_tries_a_transaction_that_a_part_has_failed_whole` in `audit/tests/explain/stories.rs`.
- **Cost.** A root that calls otherwise was [listed twice](what-if-lists-a-difference-twice.md).
