# One request whose handler adds rows step by step kills all three nodes, and kills them again after each restart

**Open.** An independent check of the guards found it, and no fix has landed. [Its reproduction](../../checks/known-bugs/tests/guards/k52-one-task-kills-every-replica.py) is expected to fail.

K52. One request whose handler adds rows step by step kills all three nodes, and kills them again after each restart.
Promises: N215, D34, D27. Takes: one long import, and a cap on memory. The control stores the same with one request for each step, and is refused in time.
Cause: `shortage_of_memory` in crates/kernel/src/crank/admit/memory.rs judges only a handler's first step.
