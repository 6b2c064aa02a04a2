# A cancel gets 200 and ends its request, but the request's trace has no cancel in it: not who gave it, nor its note

**Open.** An independent check of clients' records found it, and no fix has landed. [Its reproduction](../../checks/known-bugs/tests/record/trace-omits-confirmed-cancel.py) is expected to fail.

A cancel gets 200 and ends its request, but the request's trace has no cancel in it: not who gave it, nor its note.
The logbook never has cancels, so an auditor cannot see who stopped the payment.

Promise: N61 (a cancel shows in its request's trace) and D96. That a refused cancel is seldom shown is known; this one took effect.
It takes: no fault. The request waits for another server's answer when it is cancelled.
Cause: the task then ends in the crank of that answer (`cancel_after_reply` in crates/kernel/src/crank/cancel/task.rs). So
`Auditor::trace_from` in crates/audit/src/trace/mod.rs finds the outcome, and it looks for cancels only if it finds none.
