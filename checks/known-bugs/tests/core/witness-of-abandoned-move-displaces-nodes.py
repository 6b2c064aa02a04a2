#!/usr/bin/env python3
"""A node that starts late makes all three running replicas of a kernel exit and ask to be emptied, for copies that were deleted.

Promise: N141; a left-over or copied folder never displaces a running node.
Takes: while the cluster is stopped but for node 3, copies of nodes 4, 5 and 6 are tried at new addresses, one at a time, and deleted.
The cluster goes on with the originals and confirms calls. Node 3 starts last.
Cause (by reading): only `Incarnations::meet` applies `was_left_for`. `learn` takes the same outdated move when a member passes it on.
Control: node 3 is down while the copies are tried.
"""

import shutil
import signal
import subprocess
import time

from kit import Live, end, until
from lib import APP

HOSTS = [4, 5, 6]


def displaced(has_witness: bool) -> list[int]:
    c = Live("witness", APP, nodes=6, kernels=2)
    firm = c.on("firm", next(k for k in (0, 1) if sorted(c.kernel(k)["wanted"]) == HOSTS), "f")
    time.sleep(2)
    c.stop(1, 2, *HOSTS, *([] if has_witness else [3]))
    for n in HOSTS:
        subprocess.run(["cp", "-a", f"{c.dir}/n{n}", f"{c.dir}/n{n + 20}"], check=True)
        c.start(n + 20)
        time.sleep(3)
        c.stop(n + 20)
        shutil.rmtree(f"{c.dir}/n{n + 20}")
    c.stop(3, sig=signal.SIGTERM)
    c.start(1, 2, *HOSTS)
    order, key = {"cash": 100, "holdings": {}}, {"Idempotency-Key": "open"}
    assert until(lambda: c.call(f"firm/{firm}/open", order, headers=key)[0] == 200, 40)
    time.sleep(2)
    c.start(3)
    time.sleep(10)
    exited = [n for n in HOSTS if c.p[n].poll() is not None]
    for n in exited:
        with open(f"{c.dir}/n{n}.log") as log:
            print(log.readlines()[-1])
    c.stop()
    return exited


if displaced(False):
    end(2, "nodes were displaced without a witness too")
nodes = displaced(True)
end(1, f"the running nodes {nodes} were displaced") if nodes else end(0, "all nodes run on")
