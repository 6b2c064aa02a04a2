# A stalled request refunded twice if a callee had made its refund final

**Ended** by [an exact rule](../all-undos-or-none.md). What follows is the account from before it. An independent check of [withheld undos](../withheld-undos.md) found it.

A request charged a wallet. Its callee made the undo's very call, which had an undo too, and passed its point of no return. The request failed, and the wallet got 100 too much.

**Cause.** A call that had brought undos was forgotten as it was answered, though those could still be dropped.

**What was tried.** To count such a call mended this, but [made money in correct apps](second-hop-makes-money.md), and was undone. `96095e44` repeats this refund too.

**Test.** `a_refund_that_a_callee_has_made_final_is_not_repeated` is expected to fail.
