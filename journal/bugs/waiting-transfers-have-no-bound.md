# One small request makes each kernel hold about 340 MiB of tasks, where a request may have 85, for as long as its transfers wait

**Open.** An independent check of the rules for money found it, and no fix has landed. [Its reproduction](../../checks/known-bugs/tests/money/waiting-transfers-have-no-bound.py) is expected to fail.

One small request makes each kernel hold about 340 MiB of tasks, where a request may have 85, for as long as its transfers wait.
Other calls of that method get 429 on every kernel until then.

The request has 1,000 issuers each make one transfer to 1,000 holders, with a deadline. No issuer has the cash yet.
In the control each holder runs a handler that sleeps, in place of a transfer's side, and other calls still get 200.
The node passes 2 GB in both cases, so the script goes by the kernel's own count, and not by that.
By reading, only the 4,096 calls of a task and the 15,000 parties of a transfer bound one such fan-out. Larger sizes were not run.

Promise: N219 and D34. docs/limits.md: "One request's waiting tasks and timers on a kernel: 256 MiB divided by the number of kernels".
Takes: plain use, and one request. It is not K39, which is about messages and takes many requests. The script needs 3 GB, and stops the node at 4.5.
Cause: crates/kernel/src/crank/admit/room.rs. `shortage` is asked only after a guest's run, when a transfer is still one small message.
`coordinate` in crank/transfers/coordinator.rs and `try_message` in crank/parts/delivery.rs then make a task for each party, with no check.
