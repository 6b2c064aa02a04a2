# A sink waited for ever after a restore

**Found by** an independent check of the clients.

**How it showed.** It repeated `wrong_cluster`, and neither copied nor exited.

**Cause.** Its client was made once.

**Fix.** It connects anew after a failure of the cluster. The lineage keeps it from any cluster that is no successor.

**Test.** `cli/tests/cluster/sinks/setbacks.rs`, `a_running_sink_follows_its_cluster_through_two_restores`.
