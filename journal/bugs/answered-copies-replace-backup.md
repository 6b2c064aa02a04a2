# Copies that start while the store is slow write there, though they are answered later

**Open.** An independent check of [the store as a witness](../the-store-as-witness.md) found it. It is part of what is left of [K7](k7-copy-counts-as-a-move.md). The manual warns against such copies.

Snapshots of all disks start at other addresses, and reach only each other and the store. If their first look there takes over a second, they start without it. When the live nodes answer a moment later, the copies only log an error.
Their longer tail replaces the live one's, so an export from the store restores their calls.

To stop whoever is answered late [stopped a truly moved cluster](left-behind-folders-stop-moved-cluster.md). These copies serve, so [the rule for shut starts](hot-copies-bar-live-folders.md) does not reach them.
No fix was tried. One could stop a process that is answered before it has confirmed a call, which needs an exact account of that.
