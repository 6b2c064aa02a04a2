# A transaction sees a payment, and is then refused that money

**Open.** Found by an independent check. Format 7 has it too, for split and whole actors. No amount is lost or made.

- **How it shows.** A transaction reads a field, is refused a debit on another kernel, and goes on. Meanwhile another credits that actor and writes the field. The first commits with the new field and the old refusal.
- **Cause.** A root without locks runs again on the present state, but takes the refusal from its tape, or from a reservation's `Answer::Short`. Nothing keeps a credit from an asset that has been refused.
- **What stands in the way.** A reply does not say that it rests on a refusal, and a root does not know whether its reads have changed. It would need both, to start again only then. To take locks after every refusal would double the round trips of each refused trade.
- **The test.** `kernel/true_endings::one_that_has_seen_a_payment_is_not_then_refused_that_money` is expected to fail. It breaks rule 8 of [the guide](../../docs/guide/transactions.md#the-rules).
