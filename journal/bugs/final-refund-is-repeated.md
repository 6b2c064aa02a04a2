# A stalled request refunded twice if a callee had made its refund final

**Fixed.** An independent check of [withheld undos](../withheld-undos.md) found it.

A request charged a wallet. Its callee made the undo's very call, which had an undo too, and passed its point of no return. The request failed, and the wallet got 100 too much.

**Cause.** A call that had brought undos was forgotten as it was answered, though those could still be dropped.

**Fix.** The mark keeps such a call, and counts it once one of its undos is dropped, at a point of no return or for want of room (`Mark::lose_undos`).

**Tests.** `a_refund_that_a_callee_has_made_final_is_not_repeated` and `nor_is_one_whose_undos_found_no_room`.

**Cost.** Once a request holds an undo, a reply has about twelve more bytes for each call that has brought one, and its caller keeps a list of those.
