# A Python client that hundreds of threads share gives up healthy calls

**Fixed.** An independent check of the clients found it.

600 threads share a Python client that has no timeout, and each makes one call that waits for a minute. The cluster is healthy and nearly idle. After 30 s,
many fail with `refused (unreachable): all 128 connections are in use`, and others with `unknown (running)`, though a call with no timeout is to be awaited to its end.
Promise: N95, N103 (threads may share it). The README names no such limit.
Takes: plain use: some 400 threads that wait for long calls, as in a threaded server whose requests wait for approval.
Cause: clients/python/src/crankworks/_connections.py, `exchange`. A waiting call holds one of 128 turns for ten seconds at a time. The time that others wait for
a turn counts against their 30 s without word, in `Effort.pause_s`. The TypeScript client was mended for this (journal/running-calls.md).

## Fix

Once half the connections are in use, a further call waits at its node for 2 s at most, and is then polled, which takes a connection only for a moment. Without a timeout, the wait for a connection does not count while other requests are answered, and it blames no node.

## Test

`test_calls_that_run_long_leave_connections_for_others` in `clients/python/tests/test_neighbours.py`.

## Cost

A call that is polled hears of its end up to 4 s late.
