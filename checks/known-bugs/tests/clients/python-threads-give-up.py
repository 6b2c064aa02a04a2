#!/usr/bin/env python3
"""600 threads share a Python client that has no timeout, and each makes one call that waits for a minute. The cluster is healthy and nearly idle. After 30 s,
many fail with `refused (unreachable): all 128 connections are in use`, and others with `unknown (running)`, though a call with no timeout is to be awaited to its end.
Promise: N95, N103 (threads may share it). The README names no such limit.
Takes: plain use: some 400 threads that wait for long calls, as in a threaded server whose requests wait for approval.
Cause: clients/python/src/crankworks/_connections.py, `exchange`. A waiting call holds one of 128 turns for ten seconds at a time. The time that others wait for
a turn counts against their 30 s without word, in `Effort.pause_s`. The TypeScript client was mended for this (journal/running-calls.md)."""

from _clients import *
import collections

c = Live("threads-give-up", counter(), nodes=3, kernels=2)


def run(count):
    client, ends = crankworks.Client([c.url(n) for n in (1, 2, 3)]), []

    def call():
        try:
            client.call("counter", str(count), "nap", {"ms": 60_000, "fail": False})
            ends.append("answered")
        except crankworks.Error as error:
            ends.append(f"{error.outcome} ({error.code})")

    return ends, [spawn(call) for _ in range(count)]


(control, few), (ends, many), limit = run(100), run(600), time.time() + 160
for thread in few + many:
    thread.join(max(0, limit - time.time()))
print("100 threads:", dict(collections.Counter(control)))
print("600 threads:", dict(collections.Counter(ends)))
if control != ["answered"] * 100 or len(ends) < 600:
    end(2, "the control failed, or some calls have not ended")
lost = 600 - ends.count("answered")
end(1, f"{lost} of 600 calls with no timeout were given up on a healthy cluster") if lost else end(
    0, "each call was awaited to its end"
)
