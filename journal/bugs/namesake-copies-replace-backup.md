# Clones with the live nodes' addresses write into the live cluster's store

**Fixed.** An independent check of [the store as a witness](../the-store-as-witness.md) found it. It was part of [K7](k7-copy-counts-as-a-move.md). The manual forbids it.

Clones of all machines ran on another network, under the same addresses, and reached the live store. Their longer tail replaced the live one's, so an export from the store restored their calls.

Their start is that of a plain restart, so they asked nobody. Now every start asks, and only [a node's holder](../the-store-as-witness.md#the-holder) archives. It serves meanwhile, so recovery from a crash takes no longer.
Clones that serve while no live node answers cannot be told from a restart, which is what is left of K7.

The test is `a_copy_with_its_original_s_address_does_not_archive`. Without the fix, the store has the copy's calls. After a restart, a node archives five seconds later.
