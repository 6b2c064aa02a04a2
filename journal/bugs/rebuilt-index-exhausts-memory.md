# A node that rebuilds its index can run short of memory

**Open.** With a kernel's state at 55% of a node's memory, a wiped disk got 29 to 56% of new contracts refused, and the index was never finished. A move of the leader can do the same. Nothing is lost.

**Cause.** `crates/server/src/indexer/backfill.rs` replays with a second copy of the kernel. It passes 70% of the memory, drops the copy and begins again.

**No fix was tried.** It could weigh the checkpoint against the free memory first, as `kernels_that_fit` does, or fetch the index from a peer.

**Test.** None.
