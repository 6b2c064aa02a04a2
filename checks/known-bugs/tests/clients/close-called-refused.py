#!/usr/bin/env python3
"""`take_snapshot(close=True)` in Python and `takeSnapshot` in TypeScript fail with the outcome `refused`, which means that no attempt had any effect, though the day
has been closed: the close is in the list. Whoever then closes again has two closes for one day. A call that meets the same fault is `unknown`.
Promise: D18, D2.
Takes: the connection breaks after the request has arrived, and the cluster stays out of reach until the client's timeout.
Cause: clients/python/src/crankworks/_client.py, `take_snapshot`, makes its `Effort` without `is_command`. In clients/typescript/src/client.ts, `takeSnapshot` gives
`#retry` an effort with no key. Such an effort takes its request for a read, which is never unknown."""

from _clients import *

c = Live("close-refused", counter(), nodes=3, kernels=2)
c.must("counter/a/add", 1)


class Tunnel(Relay):
    """It goes down for good as the answer to a POST comes back."""

    has_posted = is_down = False

    def passes(s, data, is_answer):
        s.is_down |= is_answer and s.has_posted
        s.has_posted |= data.startswith(b"POST")
        return not s.is_down


def in_python(url, call=False):
    client = crankworks.Client(url, timeout_s=3)
    try:
        client.call("counter", "a", "add", 1) if call else client.take_snapshot(close=True)
        return "done"
    except crankworks.Error as error:
        return error.outcome


def in_typescript(url, call=False):
    work = 'call("counter", "a", "add", 1)' if call else "takeSnapshot({ close: true })"
    return typescript(
        "const client = new Client({ urls: argv[0], timeoutMs: 3000 });"
        f'console.log(JSON.stringify(await client.{work}.then(() => "done", (error) => error.outcome))); client.close();',
        url,
    )


closes, ports, wrong = (
    lambda: time.sleep(0.5) or len(c.req("GET", "/v1/snapshots")[1]["snapshots"]),
    itertools.count(18140),
    [],
)
for way in in_python, in_typescript:
    if way(c.url()) != "done" or way(Tunnel(next(ports), c.port(1)).url, call=True) != "unknown":
        end(2, "a close with no fault, or a call with it, went wrong")
    before = closes()
    outcome = way(Tunnel(next(ports), c.port(1)).url)
    made = closes() - before
    print(
        f"{way.__name__}: the outcome is `{outcome}`, and the cluster has {made} more close",
        flush=True,
    )
    assert made == 1
    if outcome in ("refused", "failed"):
        wrong.append(way.__name__[3:])
end(1, f"a close that was made is reported as refused, by {' and '.join(wrong)}") if wrong else end(
    0, "the outcome was unknown"
)
