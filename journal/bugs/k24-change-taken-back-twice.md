# A change that its caller reverses by hand is taken back again when that caller fails

**Ended** by [an exact rule](../all-undos-or-none.md). What follows is the account from before it. An independent check of undo found it.

K24. A callee charges 100 with an undo. Its caller has the 100 paid back, and then fails. The request stalled, and the customer had gained 100.

**Fix.** Under rules 3 an undo is [withheld and listed](../withheld-undos.md) if any handler of its request has since made the same call, unless that call failed or has an undo too.
An amount that is put back into an escrow falls under the same rule.

**Test.** `an_undo_that_its_request_has_made_by_hand_is_not_made_again`, which also shows the bug under rules 2.

**What remains, and why no fix is possible.** A field that is put back by another call than the undo. The kernel [sees the same writes as for an unrelated deposit](../withheld-undos.md#what-no-rule-can-do), after which the refund is promised.
`a_debit_is_not_refunded_beside_a_credit_to_a_field` is expected to fail.
