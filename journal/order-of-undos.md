# The order of undos

**Problem.** A failed task sent its undos newest first, but nearly all at once. One that had to wait [was overtaken](bugs/undo-overtaken-at-split-actor.md).
And "newest" meant the last that the task had heard of, which [in a join](bugs/joined-undos-in-wrong-order.md) may be the oldest. Both stalled a request that nobody else had disturbed.

**Chosen.** One undo at a time. Each actor's own undos are sorted by the cranks that registered them, and those that an escrow refuses are tried again while
any other succeeds (`tasks/undo_order.rs`). An operator's retry uses the same queue. The other options were weighed by reasoning, and not built.

| Option | Why not |
|---|---|
| Send the undos of different actors together | An undo may call other actors, and the payer would have its refund while the payee could still spend the payment |
| Sort all undos by their batches' times | Kernels have their own clocks, and many changes fall in one millisecond |
| Carry a logical clock in every message | Every request would pay, and the escrow's rows would need one too |
| Try an app's undo again too | It would run after an older one, which is harmless only for amounts. It is also promised to be sent once |

**What it costs.** A round trip for each undo, where most had shared one. An actor that is paused or down holds back all older undos of the request, and so does an undo that waits for long.
At worst, n refused undos take n passes. An app's undo is a few bytes longer. Time was not measured.
