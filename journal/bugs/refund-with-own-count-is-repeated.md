# A stalled request refunded twice if its own refund had an undo for a count

**Fixed.** An independent check of [withheld undos](../withheld-undos.md) found it.

A request charged a wallet, made the undo's very call itself, and failed. That call paid with no undo, and raised a count at the same wallet with one. The wallet got 100 too much.

**Cause.** A call counted as taken back if it had brought any undo for its own actor.

**Fix.** A call counts unless undos take back all that it did, and its own undos are then withheld too. So it does not matter which part has the undo.

**Test.** `a_refund_that_has_an_undo_for_a_part_stands_as_a_whole`.

**Cost.** If the call's only lasting effect is an event, the incident lists undos that cancel out, which used to be sent.
If a callee makes such a refund and then stalls, the refund is undone, and the charge's undo [waits for the operator](../withheld-undos.md#what-no-rule-can-do).
