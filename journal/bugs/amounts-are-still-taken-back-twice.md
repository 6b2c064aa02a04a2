# A stalled request refunds an escrow beside a final credit, or reverses a payment twice

**Fixed.** An independent check of [withheld undos](../withheld-undos.md) found it.

**Cause.** A point of no return dropped undos without noting their amounts. And the undos of a whole payment add up to nothing, so they were never withheld.

**Fix.** The amounts of dropped undos go into the mark. So does each change with no undo, with its actor and amount, and the undos of a payment are withheld if those very changes have been made.

**Tests.** Two more cases of `half_of_a_payment_is_not_undone_if_the_other_half_has_no_undo`, and `a_payment_that_was_paid_back_by_hand_is_not_reversed_again`. Both tests failed without the fix.
