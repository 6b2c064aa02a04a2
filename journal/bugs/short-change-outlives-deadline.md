# A transfer that is short of one asset takes no place in its line and outlives its deadline, while a branch holds rights to another asset

**Open.** An independent check found it. [Its reproduction](../../checks/known-bugs/tests/money/short-change-outlives-deadline.py) is expected to fail.

A transfer that is short of one asset takes no place in its line and outlives its deadline, while a branch holds rights to another asset.

A younger transfer gets the bonds that the older one lacked. The older one is not refused at its deadline, and is made after it.

Promise: docs/guide/transfers.md, the rules for waiting, 1, 2 and 4: "If it is short at the deadline, it is refused as `Short`".
Takes: a split payer, a transfer of two of its assets, and a branch that is paused. The control's branch runs.
Cause: `attempt_or_reserve` in crates/kernel/src/escrow/side.rs returns `Wait` for the second asset, and so drops its finding that the first is short.
