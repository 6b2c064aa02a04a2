# A Python client that hundreds of threads share gives up healthy calls

**Open.** An independent check of the clients found it, and no fix has landed. [Its reproduction](../../checks/known-bugs/tests/clients/python-threads-give-up.py) is expected to fail.

600 threads share a Python client that has no timeout, and each makes one call that waits for a minute. The cluster is healthy and nearly idle. After 30 s,
many fail with `refused (unreachable): all 128 connections are in use`, and others with `unknown (running)`, though a call with no timeout is to be awaited to its end.
Promise: N95, N103 (threads may share it). The README names no such limit.
Takes: plain use: some 400 threads that wait for long calls, as in a threaded server whose requests wait for approval.
Cause: clients/python/src/crankworks/_connections.py, `exchange`. A waiting call holds one of 128 turns for ten seconds at a time. The time that others wait for
a turn counts against their 30 s without word, in `Effort.pause_s`. The TypeScript client was mended for this (journal/running-calls.md).
