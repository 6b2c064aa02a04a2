# With addresses of two clusters, a call lands in the quicker one

**Open.** An independent check of the clients found it, and no fix has landed. [Its reproduction](../../checks/known-bugs/tests/clients/k5-call-lands-in-quicker-cluster.py) is expected to fail.

K5. A list of two addresses leads to two clusters, and the first of them answers 400 ms later. `crank call` and both other clients confirm a call in the quicker cluster, with no error.
Promise: N97 (a client fails with `mixed_clusters` if its addresses lead to different clusters).
Takes: a wrong address in the list, and a distant or busy cluster.
Cause: `STRAGGLER_LIMIT` in crates/client/src/probe.rs, `Probe::all`, and its twins in _probe.py and probe.ts.
