# One token stores rows in its own actor until the node is short of memory

**Open.** An independent check of the guards found it, and no fix has landed. [Its reproduction](../../checks/known-bugs/tests/guards/k40-one-token-stops-all-growth.py) is expected to fail.

K40. One token stores rows in its own actor until the node is short of memory. The exchange, in another app, can then open no contract on any kernel.
Promise: D105. Takes: a method that stores what it is asked to, and one token, within its limits.
Cause: `refusal_for_memory` in crates/kernel/src/crank/admit/memory.rs knows no principal, and stored state has no quota.

## What was considered

To refuse only whoever has grown most, a kernel must keep each principal's growth in its hashed state, at a cost to every write. A kernel that the token never called would still see only others' growth,
so the node must also name the principal in its batches. That was not built.
