#!/usr/bin/env python3
"""Moving the shared store as the manual says, while the cluster serves, leaves a gap that no node can fill.

"To move a store, copy all its files." The copy is whole when it is made. Until their restart, nodes go on uploading to the old place,
and pruning what they have read back there. Those batches are then in neither the new store nor any data folder, so they go with the
old place. Every restart gets /readyz, and `crank status` shows nothing. The nodes do log a warning. No later export can be whole.

Promises: N166, D117.
Takes: more batches between the copy and the restarts than `--local-batches`, which is lowered here to save time.
Cause: a copy has the same `store-id`, so nothing tells the nodes to stop pruning (`compare_due` in crates/storage/src/uploader/mod.rs),
and `skip_gap` then passes over the hole. The manual asks for neither a stop nor a second copy.
Control: the same, with a second copy after the restarts.
"""

import itertools
import shutil
import signal
import subprocess
import time

from _nodes import APP, Nodes, end, place

TUNING = ["--checkpoint-bytes", "10000", "--local-batches", "20"]
numbers = itertools.count()


def work(cluster: Nodes, seconds: float) -> None:
    stop = time.time() + seconds
    while time.time() < stop:
        cluster.open_firm(f"f{next(numbers)}")
        time.sleep(0.005)


def move(name: str, copies_again: bool) -> tuple[int, str]:
    """How an export ends after the move."""
    old, new = place(f"{name}-old"), place(f"{name}-new")
    cluster = Nodes(name, extra=[*TUNING, "--archive", old]).up(APP)
    work(cluster, 3)
    time.sleep(2)
    shutil.copytree(old, new)
    work(cluster, 6)
    cluster.extra = [*TUNING, "--archive", new]
    for n in 1, 2, 3:
        cluster.stop(n, sig=signal.SIGTERM)
        assert cluster.start(n).serves()
    if copies_again:
        subprocess.run(["cp", "-a", f"{old}/.", new], check=True)
    work(cluster, 3)
    print(f"{name}: {cluster.do('status').splitlines()[-2:]}")
    shutil.rmtree(old)
    ended = cluster.crank("history", "export", place(f"{name}-export"))
    cluster.stop()
    print(f"{name}: {ended}")
    return ended


if move("control", True)[0]:
    end(2, "the export fails after a second copy too")
code, said = move("moved", False)
end(1, f"history is lost after the move: {said}") if code else end(0, "the history is whole")
