# One firm that asks for its own list of tasks, which is empty, stops a kernel for everybody

**Open.** An independent check of the guards found it, and no fix has landed. [Its reproduction](../../checks/known-bugs/tests/guards/listing-tasks-stops-a-kernel.py) is expected to fail.

One firm that asks for its own list of tasks, which is empty, stops a kernel for everybody. Others' calls take ten seconds or get 503 and 504, and
one leader after another steps down as stuck. The kernel stays down for a while after the firm has stopped.

Promises: D105 (a principal gets no more than its allowance, and only it is refused), B14, and docs/operations/security.md ("Kernels serve principals in turn").
Takes: Tidewater, default limits, any token, and 100,000 waiting handlers of anybody on the kernel (sleeps here, or orders that wait for funds or approval).
The firm stays within its 100 such requests a second at each of three nodes. No fault.
Cause: `Sender::of_view` (crates/node/src/replica/leader/sender.rs) knows `Query::Actors`, but not `Query::Tasks` or `Query::Callees`. So `views::answer` runs
all of them at once on the kernel's thread, with no turn and no fuel, even after their askers have timed out. `list_tasks`
(crates/kernel/src/inspect/task_list.rs) decodes every task of the kernel for each, which takes about 60 ms.
