# A close succeeds, says "No trade was open", and its `balances` lack 1,000 of the 2,000 cash

**Open.** An independent check of feeds and closes found it, and no fix has landed. [Its reproduction](../../checks/known-bugs/tests/feeds/close-misses-a-destroy.py) is expected to fail.

A close succeeds, says "No trade was open", and its `balances` lack 1,000 of the 2,000 cash.

Promise: D139, and docs/operations/closing.md: once a handler has changed an amount, it and all that it causes are a trade.
Takes: no fault. A handler winds an account up: `ctx.destroy()` takes its amounts, and then it calls the heir to credit them.
The debit comes first, as the manual asks, so this is not the known case of a credit that is sent before its debit.
Cause: crates/kernel/src/crank/writer.rs, `destroy`. It knows that "its amounts go with it", but calls only `note_effect`, and never
sets `has_changed_escrow`. So inspect/in_flight.rs counts neither the handler nor its call.
Control: the same handler, with an `apply` of the whole balance before the destroy.
