#!/usr/bin/env python3
"""Copies that the live nodes have answered through the store write there all the same, and its export has their calls instead of the confirmed ones.

Takes: snapshots of all disks start at other addresses, where they reach only each other and the store. For their first second or so, the
bucket is slow. The manual warns against such copies, and the store's witness is its guard.
Promise: journal/bugs/k7-copy-counts-as-a-move.md: "copies on another network no longer write there beside the live cluster".
Cause: a look that outlasts `LOOK_PATIENCE` lets a mover start. When `keep_looking` is answered a moment later, it only logs an error,
though the process has confirmed nothing yet, and its uploader goes on.
Control: the bucket is prompt, and the copies are refused.
"""

import shutil
import signal
import time

from _bucket import Bucket
from _movers import add, site
from _nodes import NEW, Nodes, end, passes, place
from lib import PROBE

bucket = Bucket()
NO_ROUTE = ",".join(f"127.0.0.1:1811{n}=127.0.0.1:1841{n}" for n in (1, 2, 3))


def restored_count(name: str, delay: float) -> int:
    store, export = f"s3://b/{name}", place(f"{name}-export")
    live, copies = site(f"{name}-live", 18100, store), site(f"{name}-copies", 18200, store)
    copies.extra += ["--insecure", f"--via={NO_ROUTE}"]
    add(live.up(PROBE), 10)
    time.sleep(3)
    for n, node in live.p.items():
        node.send_signal(signal.SIGSTOP)
        shutil.copytree(f"{live.dir}/n{n}", f"{copies.dir}/n{n}")
        node.send_signal(signal.SIGCONT)
    bucket.fault = lambda method, path: time.sleep(delay)
    copies.start()
    time.sleep(1.5)
    bucket.fault = lambda method, path: None
    time.sleep(10)
    print(copies.log(1, 1))
    if copies.serves(3):
        add(copies, 200)
        time.sleep(7)
    copies.stop()
    assert add(live, 40) == 50
    time.sleep(15)
    live.stop()
    print(passes(NEW, "history", "export", export, "--from", store))
    restored = Nodes(f"{name}-restored", extra=["--restore", export]).up()
    print(f"{name}: 50 were confirmed, and the restore counts {(count := add(restored, 1) - 1)}")
    restored.stop()
    return count


assert restored_count("control", delay=0) == 50
if restored_count("slow", delay=1.2) != 50:
    end(1, "the store's export passes, with the copies' calls in place of the confirmed ones")
end(0, "the store has the live cluster's history")
