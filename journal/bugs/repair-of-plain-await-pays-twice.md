# After a forced recovery, the repair of a lost call pays a second time, and is not refused with `may_repeat`

**Open.** An independent check of the operator's tools found it, and no fix has landed. [Its reproduction](../../checks/known-bugs/tests/operator/repair-of-plain-await-pays-twice.py) is expected to fail.

After a forced recovery, the repair of a lost call pays a second time, and is not refused with `may_repeat`. This is K17, but it needs no handler that words its own errors.

An order awaits `bank.pay(..)` with a plain `await`, or `?` in Rust. The bank pays 5 on another kernel, and its kernel then loses those batches. The order stalls with
"kernel 0 lost batches, and with them a call or its reply". The operator makes that exact call again, as docs/operations/recovery.md says, with no --accept-repeat. The payee has 10.
In the control the bank had answered before the loss, and the same repair pays nothing more.

Promises: N147 and N145. Takes: a forced recovery while any handler awaits a call to that kernel.
Cause: crates/kernel/src/commands/remedy.rs, `may_repeat`, asks for the failure kind `Stalled`. But neither SDK passes a callee's kind on: a failure that is not
caught ends the handler as `actor_error`. So the guard never covers a waiting caller, and its incident has no `lost_run` either.
