# A stalled request still makes money if its credit and its debit are in different tasks

**Ended** by [an exact rule](../all-undos-or-none.md). What follows is the account from before it. An independent check of the fixes for [K23](k23-debit-refunded-credit-stays.md) and [K24](k24-change-taken-back-twice.md) found it.

A callee that forwarded to an undo's own method had a wallet refunded twice. And a callee that debits and fails is refunded, though its caller has credited with no undo.

**Cause.** Each handler compared only its own calls with the undos that it held itself.

**Fix.** [The mark](../withheld-undos.md) carries the calls that were made with no undo, through every reply, forward and stall.

**Test.** `an_undo_that_its_request_has_made_by_hand_is_not_made_again`. Without the fix, its forward left 1,100 for 1,000.

**What remains, and why no fix is possible.** The callee's refund. Its caller may catch the failure and ask another payer, so to withhold it [would lose money in a sound request](../withheld-undos.md#what-no-rule-can-do).
`a_failed_callee_is_refunded_only_if_its_caller_makes_up_for_an_earlier_credit` is expected to fail.
