# Python and TypeScript say `refused` of a call that took effect, if a proxy repeats it at a node that has no cluster yet (D18, D2, N98)

**Open.** An independent check found it. [Its reproduction](../../checks/known-bugs/tests/clients/proxy-retry-at-waiting-node.py) is expected to fail.

Python and TypeScript say `refused` of a call that took effect, if a proxy repeats it at a node that has no cluster yet (D18, D2, N98).

Takes: nginx with `proxy_next_upstream error timeout non_idempotent`, a node that dies as its answer leaves, and a new or
wiped node behind the same proxy, which waits for its seeds and says 503 `no_cluster`.
Cause: `has_passed_a_proxy` in each client needs a `Crank-Cluster` header, and crates/server/src/http/waiting.rs sends
neither that nor `crank-direct`. It is what proxy-retry-called-refused left open. Control: the proxy does not repeat calls.
