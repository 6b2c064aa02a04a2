# A failed request stalls with two undos that no retry can make, though all three would succeed newest first

**Open.** An independent check found it. [Its reproduction](../../checks/known-bugs/tests/money/oldest-undo-strands-the-others.py) is expected to fail.

A failed request stalls with two undos that no retry can make, though all three would succeed newest first.

A pays B, then B pays C, and then C pays B. The first payment's handler answers last, so it is undone first, and takes the cash that the others need.
The balances end as they began, but the incident lists two debts.

Promise: docs/guide/sdk.md, the rule for undo: "newest first". It is a variant of `joined-undos-in-wrong-order`.
Takes: plain use, with a join. In the control, the first payment's handler answers first.
Cause: crates/kernel/src/tasks/undo_order.rs orders transfers as their replies came. Trying again does not help once an older undo has succeeded too soon.
