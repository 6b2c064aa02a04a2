# `take_snapshot(close=True)` in Python and `takeSnapshot` in TypeScript fail with the outcome `refused`, which means that no attempt had any effect, though the day has been closed: the close is in the list

**Open.** An independent check of the clients found it, and no fix has landed. [Its reproduction](../../checks/known-bugs/tests/clients/close-called-refused.py) is expected to fail.

`take_snapshot(close=True)` in Python and `takeSnapshot` in TypeScript fail with the outcome `refused`, which means that no attempt had any effect, though the day
has been closed: the close is in the list. Whoever then closes again has two closes for one day. A call that meets the same fault is `unknown`.
Promise: D18, D2.
Takes: the connection breaks after the request has arrived, and the cluster stays out of reach until the client's timeout.
Cause: clients/python/src/crankworks/_client.py, `take_snapshot`, makes its `Effort` without `is_command`. In clients/typescript/src/client.ts, `takeSnapshot` gives
`#retry` an effort with no key. Such an effort takes its request for a read, which is never unknown.
