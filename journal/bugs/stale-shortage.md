# A late transfer is refused as short

**Fixed.**

A transfer waits for funds, and the kernel of the actor that asks for it goes down. The payer gets the funds well before the deadline, and that kernel returns only after it.
The manual says that the transfer is refused as `Late`. It is refused as `Short`, in both languages, for transactions and workflows alike. Nothing moves, so only the reason is untrue.

The first batch after the return runs the deadline's alarm, before the payer's `Wake` can arrive. `check` in `crank/txn/inbox.rs` then keeps what the last attempt had lacked.

A kernel cannot tell from its own clock that it was down, since an idle one has no batches either.

**Fix.** At the deadline the transfer asks its parties once more, and gives them a second. That alone would have called funds that came *after* the deadline `Late`.
So a place in a line keeps the time at which funds woke it, and the payer says `Short` if that is not before the deadline.

The oracle found a mistake in that, once in 18,000 seeds. A place belongs to a transaction and not to one of its waits, so a payee was called short for an earlier wait's sake. The time now counts only for the very asset that the wait has lacked.

**Tests.** `stories/place-of-another-wait`, and `a_caller_that_returns_after_the_deadline_hears_whether_its_payer_was_short_then`.
