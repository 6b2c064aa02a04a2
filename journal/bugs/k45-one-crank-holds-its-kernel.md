# One call, within its fuel, holds its whole kernel for many seconds. docs/limits.md says "about 100 ms"

**Open.** An independent check of the guards found it, and no fix has landed. [Its reproduction](../../checks/known-bugs/tests/guards/k45-one-crank-holds-its-kernel.py) is expected to fail.

K45. One call, within its fuel, holds its whole kernel for many seconds. docs/limits.md says "about 100 ms".
Promises: N217, B14. Takes: a handler that follows pointers through 32 MiB. The control does the same steps in 16 KiB.
Cause: fuel counts a load the same whether it hits a cache or not (crates/sandbox/src/rules.rs).

## What was considered

A limit on time would give different results on different replicas. To price every load as a cache miss would cut what ordinary handlers can do about a hundredfold.
A price that grows with the guest's memory could bound it, under new rules and with every module compiled again. That was not built.
