# The trace of a transfer that expired, or was cancelled while it waited for funds, ends for ever with "still on its way ...: the end of a sleep or wait"

**Fixed.** An independent check of the rules for money found it.

The trace of a transfer that expired, or was cancelled while it waited for funds, ends for ever with "still on its way ...: the end of a sleep or wait".

The request has ended, the cluster has no task, and nothing is on its way. A transfer that waited and then got its funds has no such line.

Promise: D96 (a trace shows what really happened). Takes: plain use. Any change with `until` that is refused at its deadline.
Cause: crates/kernel/src/crank/observer.rs, `note_escrow_waits`, shows a side's sleep in a line as a message that was sent. When the side is
aborted, `cancel_alarm` in crank/commit.rs notes nothing, since that sleep has no alarm.

**Fix.** The crank that takes a sleeping change out of its line tells the observer which wait it has ended, and the trace stops looking for that wake. Old histories are traced rightly too.

**Test.** `the_trace_of_a_wait_for_funds_is_open_only_until_its_deadline`.
