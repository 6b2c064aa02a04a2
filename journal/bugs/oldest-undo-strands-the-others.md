# A failed request stalls with two undos that no retry can make, though all three would succeed newest first

**Fixed.** An independent check of the order of undos found it.

A failed request stalls with two undos that no retry can make, though all three would succeed newest first.

A pays B, then B pays C, and then C pays B. The first payment's handler answers last, so it is undone first, and takes the cash that the others need.
The balances end as they began, but the incident lists two debts.

Promise: docs/guide/sdk.md, the rule for undo: "newest first". It is a variant of `joined-undos-in-wrong-order`.
Takes: plain use, with a join. In the control, the first payment's handler answers first.
Cause: crates/kernel/src/tasks/undo_order.rs orders transfers as their replies came. Trying again does not help once an older undo has succeeded too soon.

**Fix.** The undos that escrows still refuse after the last pass are netted into one transfer (`tasks/joint_undo.rs`), also in an operator's retry. Their sum only restores what there was,
so it is refused only if somebody else has spent that. To sort transfers by time instead would need a clock that all kernels share.

**Test.** `undos_that_each_lack_what_another_would_bring_are_made_together`.
