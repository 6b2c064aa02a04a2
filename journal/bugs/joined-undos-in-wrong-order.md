# Two transfers in one `join` are undone oldest first, so the request stalls half undone though nobody else has touched the money

**Open.** An independent check of the rules for money found it, and no fix has landed. [Its reproduction](../../checks/known-bugs/tests/money/joined-undos-in-wrong-order.py) is expected to fail.

Two transfers in one `join` are undone oldest first, so the request stalls half undone though nobody else has touched the money.

a pays b 100, and b pays c 100, each with a deadline. b begins with nothing, so the second is certainly the newer: it waits for the first one's funds.
The handler then fails. The undo of a -> b is sent first, and is refused since b is empty. That of b -> c follows. b is left with a's 100.
Awaited one after the other, the same two transfers are undone cleanly.

Promise: D22 and rule 3 of docs/guide/sdk.md ("sends all its undos, newest first"), and D131 ("a failure takes all back").
Takes: plain use. Joined transfers or calls of which one spends what the other brings, where the older one's answer has further to go:
here a is on another kernel than b, c and the deal.
Cause: crates/kernel/src/tasks/undo.rs, `Undos::commit` and `receive_undos`. The list is in the order in which the task heard of the changes,
and `send_undos` in crank/unwind.rs never tries a refused undo again after the others.
