#!/usr/bin/env python3
"""Stale copies that were taken while the nodes ran still bar the only folders that have the confirmed calls, if any kernel was quiet.

Takes: two kernels, snapshots of the running nodes' disks, and more calls to one kernel. While the cluster is down, machines boot from the
snapshots at other addresses. They are shut, never ready and never called, and are stopped. Each true folder is then refused, with the
advice to "copy the folder that it has there".
Promise: B2, and journal/the-store-as-witness.md: "A copy that stays shut ... bars nobody".
Cause: `StoreWatch::before_effects` and `keep_looking` take a process to serve once any one kernel has a leader, though another is shut
because the store proves this very folder stale.
Control: both kernels get calls after the snapshots.
"""

import shutil
import signal
import time

from _movers import site
from _nodes import end, place
from lib import PROBE


def starts_again(name: str, busy_kernels: int) -> bool:
    store = place(f"{name}-store")
    live, copies = site(f"{name}-live", 18100, store), site(f"{name}-copies", 18200, store)
    live.k = copies.k = 2
    live.up(PROBE)
    paths = [f"puppet/{live.on('puppet', kernel, 'p')}/perform" for kernel in (0, 1)]
    for path in paths:
        live.must(path, [{"Add": 1}])
    time.sleep(3)
    for n, node in live.p.items():
        node.send_signal(signal.SIGSTOP)
        shutil.copytree(f"{live.dir}/n{n}", f"{copies.dir}/n{n}")
        node.send_signal(signal.SIGCONT)
    assert live.serves()
    for path in paths[:busy_kernels] * 40:
        live.must(path, [{"Add": 1}])
    time.sleep(7)
    live.stop()
    assert not copies.start().serves(15)
    print(copies.crank("status")[1])
    copies.stop()
    serves = live.start().serves()
    print(f"{name}: {live.log(1, 1)}", flush=True)
    live.stop()
    return serves


serves = starts_again("quiet", busy_kernels=1)
assert starts_again("control", busy_kernels=2)
if not serves:
    end(1, "the folders with 41 confirmed calls are refused in favour of snapshots that have 1")
end(0, "the true folders serve again")
