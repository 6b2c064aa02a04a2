# A switch cannot be taken back if most of the new site dies as it begins

**Open.** An independent check of sites found it. It loses nothing, and `crank recover --dead` ends it.

- **The cause.** A kernel enters its joint step a millisecond after it takes up the switch. That step needs both sites, so the kernel has no leader, and both a switch back and `crank sites lost` are refused.
- **What stands in the way.** The old voters cannot know that the new ones lack that entry. If those have it, they may have gone on alone.
- **The test.** None.
