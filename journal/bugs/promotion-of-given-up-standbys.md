# A promotion of standbys that were given up only warned of its loss (L2)

**Fixed** as far as can be. An independent check of sites found it. After `crank sites lost b` and more trading, `crank recover --dead site:a` lost those trades, even at a bound of 0.

- **The cause.** The loss was a warning, which the report's hash did not cover, and it read the same where the standbys' map showed that they had been given up.
- **The fix.** It is a part of the report, `promotion`, and of the hash without which nothing is installed. It names the kernels whose standbys are known not to have been waited for.
- **Why no more can be done.** `crank sites lost` exists for standbys that nobody can reach. Take two runs that agree until the link is cut. In one the voters die then. In the other they give the standbys up, confirm requests, and die later. The standbys see the same in both, so whatever refuses the second refuses every promotion. Only a third place can tell them apart, and the recovery takes those requests from the shared store if that survives.
- **The test.** `standbys_take_over_by_a_switch_and_by_a_promotion_and_lose_nothing`.
