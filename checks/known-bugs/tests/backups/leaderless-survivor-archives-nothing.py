#!/usr/bin/env python3
"""A leader that outlives its followers never sends the history on its disk to the store, though a follower in its place does.

Takes: history collects while the store is down. Both followers are lost, and the store returns. The only copy of the confirmed calls
stays on that one disk. An export from the store passes, and its restore lacks them.
Promise: N163 (nodes catch up after the store's outage) and D117.
Cause: `carry_history` keeps only the replicas that answer. One that has stepped down or restarted does not, until it hears a leader.
Control: the survivor is a follower.
"""

import json
import os
import time

from _movers import add, site
from _nodes import NEW, Nodes, end, passes, place, until
from lib import PROBE


def restored_count(name: str, leader: int) -> int:
    store, export = place(f"{name}-store"), place(f"{name}-export")
    live = site(name, 18100, store)
    live.extra.append("--checkpoint-bytes=100000")
    add(live.up(PROBE), 10)
    time.sleep(10)
    os.rename(store, f"{store}-away")
    live.req("POST", "/v1/kernels/0/leader", json.dumps({"node": leader}))
    assert until(lambda: live.kernel()["leader"] == leader, 20)
    for _ in range(40):
        live.must("puppet/p/perform", [{"Add": 1}, {"Put": [0, os.urandom(30_000).hex()]}])
        time.sleep(0.1)
    time.sleep(2)
    live.stop(2, 3)
    time.sleep(5)
    os.rename(f"{store}-away", store)

    def segments(root: str) -> int:
        return sum(len(files) for _, _, files in os.walk(f"{root}/kernels/0/history"))

    until(lambda: segments(store) >= segments(f"{live.dir}/n1"), 35)
    print(f"{name}: {segments(f'{live.dir}/n1')} segments on the disk, {segments(store)} stored")
    print(live.kernel()["replicas"][0])
    live.stop()
    print(passes(NEW, "history", "export", export, "--from", store))
    restored = Nodes(f"{name}-restored", extra=["--restore", export]).up()
    print(f"{name}: 50 were confirmed, and the restore counts {(count := add(restored, 1) - 1)}")
    restored.stop()
    return count


count = restored_count("led", leader=1)
assert restored_count("control", leader=2) > 30
if count <= 30:
    end(1, f"the survivor sent nothing in 35 s, and the store has {count} of 50 confirmed calls")
end(0, "the survivor has sent its history")
