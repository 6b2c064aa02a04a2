#!/usr/bin/env python3
"""Stale copies that were taken while the nodes ran bar the only folders that have the confirmed calls.

Takes: snapshots of the running nodes' disks, and more calls. While the cluster is down, machines boot from the snapshots at other addresses.
Their kernel stays shut, and they are stopped. Each true folder is then refused, with the advice to "copy the folder that it has there".
Promise: journal/bugs/stale-copies-bar-live-folders.md: only a move of the latest folder is recorded.
Cause: `Residence::take` judges a folder by its last start, which a snapshot shares with the node that runs on.
Control: the copies do not boot.
"""

import shutil
import signal
import time

from _movers import add, site
from _nodes import end, place
from lib import PROBE


def starts_again(name: str, copies_boot: bool) -> bool:
    store = place(f"{name}-store")
    live, copies = site(f"{name}-live", 18100, store), site(f"{name}-copies", 18200, store)
    add(live.up(PROBE), 10)
    time.sleep(3)
    for n, node in live.p.items():
        node.send_signal(signal.SIGSTOP)
        shutil.copytree(f"{live.dir}/n{n}", f"{copies.dir}/n{n}")
        node.send_signal(signal.SIGCONT)
    assert live.serves() and add(live, 40) == 50
    time.sleep(7)
    live.stop()
    if copies_boot:
        assert not copies.start().serves(12)
        copies.stop()
    serves = live.start().serves() and add(live, 1) == 51
    print(f"{name}: {live.log(1, 1)}", flush=True)
    live.stop()
    return serves


assert starts_again("control", copies_boot=False)
if not starts_again("copies", copies_boot=True):
    end(1, "the folders with 50 confirmed calls are refused in favour of snapshots that have 10")
end(0, "the true folders serve again")
