# A stalled request refunds a wallet twice, though it has made the undo's very call itself

**Open.** An independent check found it. [Its reproduction](../../checks/known-bugs/tests/money/refund-with-a-receipt-is-repeated.py) is expected to fail.

A stalled request refunds a wallet twice, though it has made the undo's very call itself.

Takes: plain use. The refund's own change has no undo, but it also calls a tally, which has one for its own count.
Promises: B3, and docs/guide/sdk.md: a request that stalls "does not repeat what it has already done with no undo".
Cause: `Mark::answer_calls` forgets a call that has brought any undo, even another actor's, and though the call's own change has none.
Control: a refund that calls no tally.
