# A change that its caller reverses by hand is taken back again when that caller fails

**Fixed in part.** An independent check of undo found it.

K24. A callee charges 100 with an undo. Its caller has the 100 paid back, and then fails. The request stalled, and the customer had gained 100.

**Fix.** Under rules 3 an undo is withheld and listed if a handler that holds it has made the same call itself, unless that call failed or has an undo too.
An amount that is put back into an escrow falls under [the rule for half a payment](k23-debit-refunded-credit-stays.md).

**Test.** `an_undo_that_its_caller_has_made_by_hand_is_not_made_again`, which also shows the bug under rules 2.

**What remains.** A field that is put back by another call than the undo. The kernel sees the same writes as for an unrelated deposit, after which the refund is promised.
The test that [K23](k23-debit-refunded-credit-stays.md) expects to fail has this case.
Nor is a forward to the undo's own method noticed.
