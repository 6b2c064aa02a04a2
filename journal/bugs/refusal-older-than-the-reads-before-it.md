# A transaction saw a payment, and was then refused that money

Found by an independent check. Format 7 has it too, for split and whole actors. No amount was lost or made.

- **How it showed.** A transaction read a field, was refused a debit on another kernel, and went on. Meanwhile another credited that actor and wrote the field. The first committed with the new field and the old refusal.
- **Cause.** Nothing kept a credit from an asset that had been refused. So later reads, writes and other refusals could all contradict it.
- **Fix.** A refusal locks its asset, or its transaction leaves nothing and happens at that moment. [The design](../refusals-are-reads.md) has the costs, and [three narrow cases that remain](../refusals-are-reads.md#what-is-left).
- **Tests.** `kernel/refusal_order` has six forms, and the oracle now demands that a refusal is true at its place in the order.
