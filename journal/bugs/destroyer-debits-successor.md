# Somebody opens a till with 500 and has 400: the handler that destroyed its predecessor woke up and debited it, with a 200

**Open.** An independent check found it. [Its reproduction](../../checks/known-bugs/tests/money/destroyer-debits-successor.py) is expected to fail.

Somebody opens a till with 500 and has 400: the handler that destroyed its predecessor woke up and debited it, with a 200.

Takes: plain use, in Rust or TypeScript. An overlapping handler calls `ctx.destroy()`, waits, and then uses the state.
Promise: D116. This is a variant of old-handler-debits-successor.
Cause: `Tasks::commit_life` in crates/kernel/src/tasks.rs marks only the tasks in the table, and the running one is not there.
Control: another delivery destroys the till while the same handler waits. The successor keeps its 500.
