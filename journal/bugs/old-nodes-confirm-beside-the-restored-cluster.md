# Old nodes confirmed requests beside the restored cluster (L1)

**Fixed** for nodes that come back. An independent check of suspicions from reading showed it. The old machines booted after a restore, with no store or with its folder not mounted, and both clusters paid out the same 100.

- **The cause.** A node started if its store was silent for two seconds, and the new cluster never called the old addresses. [The earlier proof](k6-old-cluster-runs-on.md#what-no-fix-can-reach) took it as given that a node must start while its store is down.
- **The fix.** No replica starts until the store or a running peer has said that the generation goes on (`server/src/cluster/join/clearance.rs`). The seeds of a restored cluster call the old addresses every 400 ms, for 30 days.
  A node without a store waits a second for that call. In a secure cluster, only a caller with the authority's key is believed.
- **What is left.** A cluster that ran on while it was cut off from both its store and its successor, and one without a store that its successor cannot reach. Either looks to itself like a healthy cluster, so only a lease could stop it.
  Reach is not enough without a store: a node that starts confirms requests if the call is over a second late, or 30 days have passed. No wait is long enough, since a cluster that has no successor gets no call either. The manual had said that reach was enough.
  `an_old_cluster_without_a_store_confirms_nothing_though_its_successors_call_is_late` is expected to fail.
  A suspended machine serves for up to 400 ms after it wakes, or for a second if only its store can tell it. That one has a fix left to try: to hold requests back after an absence, as tokens are.
- **The tests.** `an_old_cluster_without_a_store_is_stopped_by_its_successors_call` and `a_node_that_starts_serves_only_on_the_word_of_its_store_or_of_a_peer`.
- **The cost.** A cluster whose nodes have all stopped does not start while its store is down, until one node is started without `--archive`. One without a store starts a second later. A restart beside a running peer takes one more round trip.
