# A node that rebuilds its index can run short of memory

**Fixed.** With a kernel's state at 55% of a node's memory, a wiped disk got 29 to 56% of new contracts refused, and the index was never finished. A move of the leader can do the same. Nothing is lost.

**Cause.** `crates/server/src/indexer/backfill.rs` replays with a second copy of the kernel. It passes 70% of the memory, drops the copy and begins again.

**Fix.** The node [copies a peer's runs](../handing-an-index-over.md). It replays only if no peer has them, and only if the copy fits below the mark at which it would refuse requests.

**Test.** `an_index_is_copied_from_a_peer_without_a_replay`.
