# Copies that start while the store is slow write there, though they are answered later

**Fixed.** An independent check of [the store as a witness](../the-store-as-witness.md) found it. It was part of [K7](k7-copy-counts-as-a-move.md). The manual warns against such copies.

Snapshots of all disks started at other addresses, and reached only each other and the store. Their first look there took over a second, so they started without it. When the live nodes answered a moment later, the copies only logged an error.
Their longer tail replaced the live one's, so an export from the store restored their calls. It was a regression of [another fix](left-behind-folders-stop-moved-cluster.md).

The cause was that uploads waited for no verdict. Now only [a node's holder](../the-store-as-witness.md#the-holder) archives, and a process that was answered never becomes that.

The test is `a_copy_that_is_answered_late_does_not_archive`. Without the fix, the store has the copy's calls. After a restart, a node archives five seconds later.
