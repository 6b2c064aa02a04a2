# A recovery dated its revocation by the operator's clock

**Fixed.** An independent check of tokens found it. With that clock behind, a token from the lost span worked again. With it ahead, new tokens were refused until its time.

- **The cause.** The command used its own machine's time for "all tokens but yours are revoked".
- **The fix.** It takes the median of the nodes' clocks, as a restore does.
- **The test.** `a_recovery_dates_its_revocation_by_the_nodes_clocks`.
