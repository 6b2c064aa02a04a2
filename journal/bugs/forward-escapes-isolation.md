# Two withdrawals of 100 from a wallet of 100 both get 200, and leave -100, although both of the wallet's methods are `#[isolated]`

**Open.** An independent check of the rules for money found it, and no fix has landed. [Its reproduction](../../checks/known-bugs/tests/money/forward-escapes-isolation.py) is expected to fail.

Two withdrawals of 100 from a wallet of 100 both get 200, and leave -100, although both of the wallet's methods are `#[isolated]`.

`withdraw` checks the cash, and hands over to `pay_out` of the same wallet, which waits for approval and then subtracts.
If it awaits that call, the second withdrawal fails with `write_conflict`. If it writes `.forward()` instead, both are paid.

Promise: N31 and N29. docs/guide/sdk.md: "A method that an isolated one calls on its own actor is isolated too", and a call is awaited, sent or forwarded.
Takes: plain use.
Cause: crates/kernel/src/tasks/isolation.rs, `inherit`. It finds the watch through the task that waits for the reply. A forwarder has ended, and its `Handover` has no watch.
