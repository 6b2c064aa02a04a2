# A refusal is a read

**Problem.** Nothing kept a refusal true until its transaction ended, so [that could see the payment too](bugs/refusal-older-than-the-reads-before-it.md). A refused trade is common, and a thin firm has hundreds a second.

## Options

The figures are of `surge --case thin --rate 135000 --headroom 30` with 100,000 trades. Before, its p99 was 36 ms and 1,698 were rejected, where trades in turn would have 1,201.

| Option | Verdict |
|---|---|
| Every refusal locks its asset | Not built. A busy asset would alternate between credits and refusals, a round trip each |
| Stamp every write, and let a transaction happen at its refusal if nothing has changed | Not built. Every trade would pay, and a join needs the stamps of several kernels' clocks |
| Lock the escrow if nobody else is open there, and else ask again in a second pass | A trade whose two firms are both short must lock, and stops a hot firm: a p99 of 872 ms, and 30,000 refused for load |
| The same with the asset's lock | 400 ms. A hot asset is free now and then, and a queue forms behind that lock |
| The same only at an actor with at most eight changes in half a second | 44 ms, and 1,536 rejected. But the root locked its fields for the pass, and busy contracts then wounded each other 3,000 times in one storm |
| **The same, but only credits wait, and a root takes no locks while its passes end alike** | 44 ms, and 1,584 rejected |

A first refusal that will be asked for again is given at once, with no flush and no doubt. Funds have often come by the second pass, so fewer trades are rejected than before.

Two refusals without locks have two moments. To wait for both locks is exact, but `settlement`'s storm then refused 3 to 206 requests for load, however many passes came first. They now take whichever locks are free, and the others must recur in two more passes.

## Cost

- None in round trips at a calm actor. Credits to that asset wait until the transaction has ended, and so do workflows' changes to that actor. If its root is down, they wait for that.
- One more round trip for a refusal at a busy or split actor, and a second attempt if the transaction keeps any change.
- A credit at a home takes or checks one more lock.

## What is left

All were found by reading, need a transaction that leaves nothing, and need an asset at which the refusal takes no lock. Each has a test at the end of `refusal_order.rs` that is expected to fail.

- A root without locks has run before the last refusal and after it, with the same calls and the same ending. If others have changed what it reads and have changed that back in between, it has not seen the moment of the refusal. Its locks would mend that, at the cost above.
- Two such refusals, at assets with open credits, have each recurred. If funds have gone from one to the other and back between the asks, the two were never short together. `Locking::Always` would mend that, at the cost above.
- A refusal is judged after its flush. A credit that is decided just after that, and whose `Commit` is slower than a whole later debit, is missed although that debit counts. To ask again whenever a debit has come in between would never end at a busy asset.
