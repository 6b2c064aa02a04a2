# After a forced recovery, a request from a fast clock runs twice

**Open.** An independent check of the operator's tools found it, and no fix has landed. [Its reproduction](../../checks/known-bugs/tests/operator/k16-fast-clock-runs-twice.py) is expected to fail.

K16. A client's clock is five minutes fast. Its request pays 5 to an actor on another kernel, and a forced recovery then loses the request. The operator sees that the payment
stands, and discards its incident. The client repeats its UUIDv7, which runs again, and the payee has 10. With a right clock, the control, the repeat gets `key_expired`.
Promise: D6 and D8. Takes: a forced recovery, and a clock that is fast by more than the outage lasted.
Cause: crates/kernel/src/crank/admit/door.rs, `look_up_key`: `made < keys_lost_until` makes no allowance, though keys up to 15 minutes ahead are admitted.
