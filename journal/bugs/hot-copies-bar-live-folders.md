# Snapshots of running nodes barred the only folders that had the confirmed calls

**Fixed.** An independent check of [the store as a witness](../the-store-as-witness.md) found it. It was a regression of that change.

A folder was judged by its last start, which a snapshot shares with the node that runs on. So snapshots that booted while the cluster was down recorded a move, though their kernel stayed shut, and the true folders were refused.

A move is now recorded only [as it begins to serve](../the-store-as-witness.md#the-holder), so snapshots that stay shut bar nobody, whenever they are stopped.
That had been rejected, since nodes that crashed just after their first answer would bar nobody. So the node's thread waits for the record before it sends anything.

Snapshots of which one kernel serves do count as a move, as in [K7](k7-copy-counts-as-a-move.md). They must: that kernel may have confirmed calls, which the first folders lack. The refusal names the file to delete.

The test is `a_copy_that_never_serves_bars_nobody`. A node that moves stands still once, for up to a second.
