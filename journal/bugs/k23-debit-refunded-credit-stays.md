# A stalled request refunds its debit and keeps its credit

**Ended** by [an exact rule](../all-undos-or-none.md). What follows is the account from before it. An independent check of the rules for money found it.

K23. A request debits with an undo, credits without one, and fails. It stalls with the debit refunded, so 100 in cash is 200 until an operator acts.

Promise: issue 38 asked for "never wrong money". D4 holds: the request is `stalled`, and listed. Takes: plain use.
Cause: crates/kernel/src/crank/unwind.rs, `unwind`. A marked task still sends its undos.

**Fix.** Under rules 3 the mark says whether a change with no undo has added to an escrow, or taken from one (`tasks/mark.rs`). It travels with replies, forwards and stalls.
If the undos of amounts would, in sum, go the same way, none of them is sent. The incident lists them, and an operator either finishes the request or has `retry` send them.

| Other option | Why not |
|---|---|
| Withhold every undo of a marked task | One event would decide whether a customer is refunded |
| Take the credit back unasked | An app that already reverses it with a message would do so twice |
| Refuse a plain `apply` in a callee | That is Tidewater's `decide`, and the guide's own `receive` |

**Tests.** `withheld_undos`, of which `half_of_a_payment_is_not_undone_if_the_other_half_has_no_undo` also shows the bug under rules 2.

**Cost.** Such a refund waits for an operator, even if the credit was of another asset and had nothing to do with it. The request was stalled in any case. A reply after a plain `apply` has two more bytes.

**What remains, and why no fix is possible.** A credit that is made to a field, by a one-way message or at another server. The same module may count turnover there, and then
[to withhold the refund loses money](../withheld-undos.md#what-no-rule-can-do). `a_debit_is_not_refunded_beside_a_credit_to_a_field` is expected to fail.
A credit inside `keep_on_failure` withholds nothing either, since the app has asked for it to stay beside the undos.
