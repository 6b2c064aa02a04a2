# A common deadline exhausted every node's memory

- **Found by** an independent check of the limits.
- **It showed** with 190,000 transfers that waited for funds until one cut-off. The nodes died, and again after each restart.
- **Cause.** All that were due started again in one batch, each with a tape, messages and parts.
- **Fix.** Restarts have a window, also after a deposit or a kernel's return. See [the design](../waits-and-budgets.md).
- **Test.** `restarts::at_a_common_deadline_few_try_at_once..` and `one_deposit_wakes_few_at_once..` in `kernel/tests/kernel`.
- **Cost.** A transfer that is woken behind thousands of others may miss a deadline that is seconds away.
