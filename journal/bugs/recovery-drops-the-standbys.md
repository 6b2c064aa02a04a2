# A recovery dropped the standbys and their bound

**Fixed.** An independent check of sites found it. After `crank recover --dead` for two voters, requests were confirmed on one disk, and a promotion soon after started from empty kernels.

- **The cause.** `Map::succeeded_by` reset every group of standbys.
- **The fix.** Unless the recovery promotes them, the living standbys are founders of the next generation. They get its files, and the groups begin with the bound.
- **The tests.** `a_recovery_keeps_the_standbys_and_their_bound_unless_it_promotes_them`, and `a_recovery_in_the_voters_site_leaves_the_standbys_with_all_that_is_confirmed` on real nodes.
- **The cost.** The history is sent to the standbys too, and the cluster serves only once most of them have loaded it.
