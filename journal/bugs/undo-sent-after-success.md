# A charge is refunded after its request got 200

**Fixed.** An independent check of earlier leads found it.

A request gets 200 and a read shows its charge of 100. Two seconds later the kernel refunds that charge.

The handler gives up waiting for a call and a hold after 200 ms, goes on, and succeeds. The call ends after it.
The control has no hold: the charge then stays.

Promise: N22 (dropping a future does not stop the call), the rule for undo (only a handler that fails sends undos), B2. Takes: no fault; a `select` over a hold and a call.
Cause: crates/kernel/src/crank/commit.rs, `conclude`, fails a task that has answered, to release its unheard hold. It then drains its open calls, and sends their undos too.

**Fix.** Under rules 3 a task that has answered with success is past its point of no return. It sends only the releases of its unheard holds, and withdraws no transfer.

**Test.** `a_request_that_succeeds_with_a_hold_unheard_keeps_what_its_late_callees_do`.
