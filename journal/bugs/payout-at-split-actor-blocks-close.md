# A payout at a split actor blocked the close

**Fixed.** An independent check of recovery and the close gave the lead.

- **The cause.** The `apply` waited for the branches to give their shares back. So the request had two cranks, and was counted as half a trade beside any timer.
- **The fix.** A request that has only waited for its change is still in its first step.
- **The test.** `a_payment_of_one_step_that_waited_for_the_branches_lets_the_day_close`.
- **The cost.** None. A handler that writes before such an `apply` does have two steps, and is still counted.
