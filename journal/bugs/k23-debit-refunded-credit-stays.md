# A stalled request refunds its debit and keeps its credit

**Open.** An independent check of the rules for money found it, and no fix has landed. [Its reproduction](../../checks/known-bugs/tests/money/k23-debit-refunded-credit-stays.py) is expected to fail.

K23. A request debits with an undo, credits without one, and fails. It stalls with the debit refunded, so 100 in cash is 200 until an operator acts.

Promise: issue 38 asked for "never wrong money". D4 holds: the request is `stalled`, and listed. Takes: plain use.
Cause: crates/kernel/src/crank/unwind.rs, `unwind`. A marked task still sends its undos.

**Why it stays.** Three fixes were weighed, and none was built. To withhold the refund breaks the promise that every committed change's undo is sent.
To take the credit back unasked would do so twice in an app that already reverses it with a message. To refuse a plain `apply` in a callee would refuse Tidewater's `decide`, and the guide's own `receive`.
The request is `stalled` and listed, and its trace shows the credit. The incident itself does not.
