# A payment was refused behind a place that its transaction no longer wanted

- **Found by** an independent check of the core, with no fault.
- **It showed** when a bill that waited for one purse was assigned to another. Funds came to the first, the bill ran again and waited for the second, and a new bill was refused at the first.
- **Cause.** A root gave a claim up only at its deadline, or at its own end.
- **Fix.** An attempt notes which earlier waits it has asked for again. When it waits for funds, its root gives up the claims of the others. It keeps those that lie further on than the attempt has come, since it may yet need them.
- **Test.** `a_place_claims_nothing_once_its_transaction_waits_for_another_change_instead`.
