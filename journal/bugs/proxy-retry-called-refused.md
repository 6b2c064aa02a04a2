# A call that took effect is called refused if a proxy has repeated it

**Open.** An independent check of the clients found it, and no fix has landed. [Its reproduction](../../checks/known-bugs/tests/clients/proxy-retry-called-refused.py) is expected to fail.

A client's one address is a load balancer that tries the next node when a node dies. A call is committed, and two of three nodes die before its answer is out.
The balancer sends it on to the third, which says 503 `refused`. The client reports `refused`: "No attempt had any effect, or ever will". The call has taken effect,
so whoever makes it anew pays twice.
Promise: D18 and D2, with N98 (every client works through a proxy). docs/guide/http.md lists what a proxy must do, and does not forbid it to retry.
Takes: nginx with `proxy_next_upstream error timeout non_idempotent`, which calls with keys invite, and a kernel that loses its majority for the client's timeout.
Cause: `Effort.pause_s` in clients/python/src/crankworks/_effort.py, and `Effort.after` in clients/typescript/src/effort.ts, take a node's refusal for the word on the whole
exchange, though it speaks only for the copy that this node got. Needs nginx.
