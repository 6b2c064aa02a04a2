# A stalled request refunded twice if its own refund had an undo for a count

**Ended** by [an exact rule](../all-undos-or-none.md). What follows is the account from before it. An independent check of [withheld undos](../withheld-undos.md) found it.

A request charged a wallet, made the undo's very call itself, and failed. That call paid with no undo, and raised a count at the same wallet with one. The wallet got 100 too much.

**Cause.** A call counted as taken back if it had brought any undo for its own actor.

**What was tried.** To count such a call mended this, but [made money in correct apps](second-hop-makes-money.md), and was undone. `96095e44` repeats this refund too.

**Test.** `a_refund_that_has_an_undo_for_its_count_is_not_repeated` is expected to fail.
