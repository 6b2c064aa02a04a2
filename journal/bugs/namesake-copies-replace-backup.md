# Clones with the live nodes' addresses write into the live cluster's store

**Open.** An independent check of [the store as a witness](../the-store-as-witness.md) found it. It is what is left of [K7](k7-copy-counts-as-a-move.md), whose test is expected to fail. The manual forbids it.

Clones of all machines run on another network, under the same addresses, and reach the live store. Their longer tail replaces the live one's, so an export from the store restores their calls.

Their start is that of a plain restart, so they ask nobody. Only to hold every restart back until the store has been asked in vain would catch them. That would add five seconds to each recovery from a crash, and was not built.
