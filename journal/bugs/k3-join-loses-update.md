# Two arms of a join lose an update in an isolated method

**Open.** An independent check of the rules for money found it, and no fix has landed. [Its reproduction](../../checks/known-bugs/tests/money/k3-join-loses-update.py) is expected to fail.

K3. Two arms of one `join` in an isolated method each add 100. The call gets 200, and the wallet has gained 100.

Promise: D122. Takes: plain use. Each arm reads, waits and writes. docs/guide/sdk.md has a sentence that admits it.
Cause: crates/kernel/src/tasks/isolation.rs. The watch is for a task, whose own writes never overtake it.
