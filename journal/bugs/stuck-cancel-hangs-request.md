# A request that ends by itself in 3 s never ends once a client has tried to cancel it: it is neither cancelled nor finished, in a healthy cluster

**Open.** An independent check of earlier leads found it, and no fix has landed. [Its reproduction](../../checks/known-bugs/tests/leads/stuck-cancel-hangs-request.py) is expected to fail.

A request that ends by itself in 3 s never ends once a client has tried to cancel it: it is neither cancelled nor finished, in a healthy cluster.

It joins a job that sleeps 3 s with two callees that poll that job. The cancel is never decided (K64), and the job, which has agreed, never gets its wake.

Promise: N55, N58, D23 (a sleep fires). Takes: plain use, one cancel.
Cause: crates/kernel/src/crank/cancel/task.rs: `kept_back` wakes are given back only by a decision or a release, and an undecided poll has no time limit.
