# A switch cannot be taken back if most of the new site dies as it begins

**Open,** and it costs only availability. An independent check of sites found it. Both `crank sites switch a` and `crank sites lost b` are refused, and nothing is served until those nodes are back.

- **The cause.** A kernel enters its joint step 1 ms after it takes up the placement. From then on it needs a majority of each site, also to go back.
- **What stands in the way.** The old voters cannot know that the new ones lack that entry. If those have it, they may have gone on alone.
- **The way out.** `crank recover --dead` with the dead nodes lost nothing in 6 runs of 6. The manual and `crank status` now say so.
- **The test** `a_switch_can_be_taken_back_though_most_of_the_new_site_dies_as_it_begins` is expected to fail.
- **No fix was tried.** To enter the joint step only once most standbys have confirmed an entry would cover a site that died just before, but not one that dies within the step.
