# With another leader, an old disk and a replica that missed a batch left their kernel unavailable

**No bug.** This is K94, which showed while the timing of campaigns was being changed.

In that test two of three replicas run a build that computes another result for a released batch. No majority can agree on that result, so the kernel must not serve, whoever leads.
Whether they halt or wait depends only on whether a leader of the earlier build tells them its hash. Each says why, and the earlier build serves again with every hash as it was. After a crash it must be told to give up the other's results.

`whoever_leads_an_old_disk_and_a_laggard_change_nothing_and_the_earlier_build_serves_again` now checks that for every winner.
