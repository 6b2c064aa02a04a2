# A request that fails cleanly on a whole firm stalls on a split one, and leaves it 100 in cash that it never had

**Fixed.** An independent check of the rules for money found it.

A request that fails cleanly on a whole firm stalls on a split one, and leaves it 100 in cash that it never had.

One request makes three calls to `nearest` firm, each an `apply_undoable`: cash +100; cash -100 and gold +1; a fee of 1, which is refused.
Newest first, the two undos always fit. But on a split firm the newer one waits for a recall of the gold, the older one
overtakes it, finds no cash, and is refused. Nobody else uses the firm, and nothing is at fault.

Promise: D115 ("Splitting changes nothing that a client sees"), D22 and rule 3 of docs/guide/sdk.md (newest first), and N39.
Takes: plain use. A split actor, and a request that spends what an earlier step of it has brought.
Cause: crates/kernel/src/crank/unwind.rs, `before_last_wave`. Only a transfer's undo goes out alone. But a `Revert` can wait too
(`Part::revert` and `decide` in crank/parts/delivery.rs), and the next one of its wave is then decided before it. f791e81e mended this only for transfers.

**Fix.** Under rules 3 every undo goes out alone, once the one before it has answered. An app's undo that waits could be overtaken in the same way. See [the design](../order-of-undos.md).

**Test.** `an_undo_that_waits_is_not_overtaken`.
