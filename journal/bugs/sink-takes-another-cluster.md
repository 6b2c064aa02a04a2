# A sink took another cluster's events

**Found by** an independent check of the clients.

**How it showed.** One start against a staging cluster put its events in the table, and the real ones of that time were skipped for good.

**Cause.** Neither a cursor nor the saved feed named the cluster.

**Fix.** `/v1/cluster` gives a `lineage`, which a restore inherits through `whereabouts.json` and a rehearsal does not. It is saved beside the cursor, and any other is refused. Tables and folders that name none take the first that writes.

**Test.** `cli/tests/cluster/sinks/setbacks.rs`, `a_destination_takes_no_other_cluster`.

**Cost.** One more column, and one survey of the nodes at each connection.
