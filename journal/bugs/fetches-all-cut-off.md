# With over 128 calls open from one node to one healthy server, most stall

**Open.** An independent check of the clients found it, and no fix has landed. [Its reproduction](../../checks/known-bugs/tests/clients/fetches-all-cut-off.py) is expected to fail.

A healthy payment server answers every request after 1 s, however many come. An actor charges it as the guide shows, with a timeout of 3 s and a refund as its undo.
At 100 payments a second all succeed. At 160 a second, after some seconds, NONE does: the server carries out every charge, the node hangs up on each before its answer,
does the same to each refund, and thousands of requests end as `stalled`. It begins with under 400 calls open, where docs/limits.md allows about 1,000.
Promise: N219 and docs/limits.md ("About 1,000 small ones. Further ones wait, or are `unsent`"), N212 (overload gets a refusal), N133.
Takes: plain use, at over 128 calls under way from one node to one server. With the default timeout of 30 s it takes a slower server.
Cause: crates/server/src/outbound/attempts.rs, `Attempts::make`. A call waits in order for one of `ATTEMPTS_EACH_ORIGIN` turns until its deadline, and is then sent however little
time is left. So the line grows until every call gets its turn too late to be answered, and stays so. No page names that bound.
