# A request that ends by itself in 3 s never ends once a client has tried to cancel it: it is neither cancelled nor finished, in a healthy cluster

**Fixed.** An independent check of earlier leads found it.

A request that ends by itself in 3 s never ends once a client has tried to cancel it: it is neither cancelled nor finished, in a healthy cluster.

It joins a job that sleeps 3 s with two callees that poll that job. The cancel is never decided (K64), and the job, which has agreed, never gets its wake.

Promise: N55, N58, D23 (a sleep fires). Takes: plain use, one cancel.
Cause: crates/kernel/src/crank/cancel/task.rs: `kept_back` wakes are given back only by a decision or a release, and an undecided poll has no time limit.

**Fix.** Under rules 3, a task that is asked and has made over 16 calls stops at its next replies, and so comes to agree. The cancel is thus decided, and its siblings end or go on. See [the design](../cancelling.md#tasks-that-never-rest).

**Test.** `handlers_that_call_on_and_on_are_cancelled_side_by_side_or_after_a_forward`.
