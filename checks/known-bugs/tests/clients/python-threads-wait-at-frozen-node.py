"""When one node of three freezes, some of 400 threads that share a Python client give up with `unknown`, though the other two nodes serve.

Promise: a call's result does not depend on the calls beside it. It is a variant of `python-threads-give-up`.
Takes: the client's defaults, more threads than its 128 connections, and a frozen node. The control has 40 threads.
Cause, by reading: `Nodes.attempt` picks its node before it waits for a turn. It may wait nearly 15 s, and then spends
15 s more on the node that the client has already left.
"""

import signal
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from kit import Live, end
from lib import APP

sys.path.insert(0, "clients/python/src")
from crankworks import Client, Error

c = Live("python-threads-wait-at-frozen-node", APP, nodes=3, kernels=3)
urls = [c.url(node) for node in (1, 2, 3)]


def nap(client: Client, name: str) -> str:
    try:
        client.call("drill", name, "nap", {"ms": 14_000})
    except Error as error:
        return f"{error.outcome} ({error.code})"
    return "ok"


def attempt(threads: int) -> int:
    with Client(urls) as client, ThreadPoolExecutor(threads) as pool:
        client.kernels()
        calls = [pool.submit(nap, client, f"d{threads}-{it}") for it in range(threads)]
        time.sleep(7)
        node = c.p[urls.index(client.node) + 1]
        node.send_signal(signal.SIGSTOP)
        ends = Counter(call.result() for call in calls)
    node.send_signal(signal.SIGCONT)
    assert c.ready()
    print(f"{threads} threads: {dict(ends)}")
    return threads - ends["ok"]


if attempt(40):
    end(2, "the control failed")
if lost := attempt(400):
    end(1, f"{lost} of 400 calls gave up")
end(0, "every call got its result")
