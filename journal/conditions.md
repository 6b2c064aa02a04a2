# Waiting for a condition

**Problem.** An instruction that waits for two affirmations had to poll: sleep, read, and sleep again. That costs a crank for each waiter and interval, and adds half an interval to every answer.

**Chosen.** A wait is a sleep until its timeout, whose alarm rings early when a crank writes what the condition read. So checkpoints, quotas, upgrades and failures treat it as the sleep that it is.
The kernel records the reads and owns the deadline. Each SDK has only the loop.

The least that a wait can cost is one crank to begin and one to end, about 2 us each. The other options were weighed by reasoning, and not built.

| Option | Why not |
|---|---|
| Wake all of an actor's waiters at any write | 10,000 waiters on a row each would take 50 million looks, or over four minutes. By row they take 10,000 |
| Signals or promises that a writer must fire | A forgotten one is a lost wake-up, and one that fires before the wait needs state of its own |
| Run the conditions inside the writer's crank | No waiter would miss a passing state, but one write could hold its kernel for 50 ms |
| The end of a wait starts an isolated method's watch anew, as a monitor would | Two methods that found an invoice unpaid, and then waited for its approval, would both pay |
| Conditions on amounts | A split actor's amounts are on every kernel, so no crank can know them |

## What it costs

`bench-kernel waits`, as CPU time inside the kernel. This is one run of a quick build, on eight cores of its own of a busy machine. The figures are microseconds for each waiter.

| Waiters on one actor | To begin | To look again, after a write to the fields | To write its row, and end it | To cancel it | The longest batch |
|---|---|---|---|---|---|
| 10, with cold caches | 21 | 12 | 10 | 10 | 0.2 ms |
| 1,000 | 4.9 | 4.6 | 8.3 | 3.7 | 3.2 ms |
| 10,000 | 4.8 | 5.4 | 10.1 | 5.4 | 10 ms |

## What remains

- Every condition counts as reading the fields. So waiters times writes to the fields is the worst case. Three things bound it: 10,000 waiters an actor, one look for any number of writes
  before a waiter's turn, and the vat's share of its kernel.
- TypeScript stores its fields as a crank ends. So a handler that writes and then waits wakes itself once, which took 220,000 fuel.
- A trace cannot go by the alarm's time. It finds the last checkpoint that has the alarm by bisection, and replays from there.
