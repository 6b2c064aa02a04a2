# When one node of three freezes, some of 400 threads that share a Python client give up with `unknown`, though the other two nodes serve

**Open.** An independent check found it. [Its reproduction](../../checks/known-bugs/tests/clients/python-threads-wait-at-frozen-node.py) is expected to fail.

When one node of three freezes, some of 400 threads that share a Python client give up with `unknown`, though the other two nodes serve.

Promise: a call's result does not depend on the calls beside it. It is a variant of `python-threads-give-up`.
Takes: the client's defaults, more threads than its 128 connections, and a frozen node. The control has 40 threads.
Cause, by reading: `Nodes.attempt` picks its node before it waits for a turn. It may wait nearly 15 s, and then spends
15 s more on the node that the client has already left.
