# Two withdrawals of 100 from a wallet of 100 both get 200, and leave -100, although both of the wallet's methods are `#[isolated]`

**Fixed.** An independent check of the rules for money found it.

Two withdrawals of 100 from a wallet of 100 both get 200, and leave -100, although both of the wallet's methods are `#[isolated]`.

`withdraw` checks the cash, and hands over to `pay_out` of the same wallet, which waits for approval and then subtracts.
If it awaits that call, the second withdrawal fails with `write_conflict`. If it writes `.forward()` instead, both are paid.

Promise: N31 and N29. docs/guide/sdk.md: "A method that an isolated one calls on its own actor is isolated too", and a call is awaited, sent or forwarded.
Takes: plain use.
Cause: crates/kernel/src/tasks/isolation.rs, `inherit`. It finds the watch through the task that waits for the reply. A forwarder has ended, and its `Handover` has no watch.

**Fix.** Under rules 3 a forward to the forwarder's own actor carries its watch. The message counts as a waiting task until it is delivered, so a write that comes while it is queued conflicts too.

**Tests.** `a_forward_to_its_own_actor_stays_isolated_in_the_queue_and_after_it` and `both_hold_in_typescript`.
