#!/usr/bin/env python3
"""A cluster that was restored from an export with an old gap never sends its latest batches to its new store, and its feeds never resume.

Calls confirmed 75 s before it dies are in no backup, and the export names only the old gap. A kernel's batches reach the store only with
its next checkpoint. Besides, a feed's cursor or a key from long after the gap gets 503 "ask again later" for good.

Promises: N163 (history is sent every five seconds), D117, D90.
Takes: one segment that the old store had lost, at any time.
Cause: `Deposits::add` in crates/audit/src/restore.rs stops at the gap, so the uploader's `reached()` stays before it, and `carry` sends
a tail only if that is the kept checkpoint. The index is likewise rebuilt only up to the gap.
Control: the same with no lost segment.
"""

import glob
import os
import time

from _nodes import NEW, Nodes, end, place, run, until
from lib import PROBE


def add(cluster: Nodes, first: int, last: int) -> None:
    for n in range(first, last):
        cluster.must("puppet/a/perform", [{"Add": 1}], key=f"k{n}")
        time.sleep(0.02)


def restored(name: str, base: int, has_gap: bool) -> tuple[Nodes, str]:
    """The new cluster, and a time long after the gap."""
    store, export = place(f"{name}-store"), place(f"{name}-export")
    tuning = ["--checkpoint-bytes", "2000", "--local-batches", "1"]
    old = Nodes(name, extra=["--archive", store, *tuning]).up(PROBE)
    add(old, 0, 120)
    folder = f"{store}/kernels/0/history"
    assert until(lambda: len(os.listdir(folder)) > 5, 20)
    lost = sorted(os.listdir(folder))[3]
    assert until(lambda: not glob.glob(f"{old.dir}/n*/kernels/0/history/{lost}"), 40)
    if has_gap:
        os.remove(f"{folder}/{lost}")
    time.sleep(1)
    since = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
    add(old, 120, 200)
    old.crank("history", "export", export)
    old.stop()
    flags = ["--restore", export, "--archive", place(f"{name}-new-store")]
    new = Nodes(f"{name}-new", base=base, extra=flags).up()
    add(new, 200, 240)
    return new, since


def outcome(cluster: Nodes, since: str) -> tuple[int, int, int]:
    """The statuses of a feed and a look-up, and how many additions the store restores."""
    feed = cluster.req("GET", f"/v1/feeds/puppet/a?follow=false&after={since}")
    key = cluster.req("GET", "/v1/keys/puppet/a/k190")
    cluster.stop()
    export = f"{cluster.dir}-last"
    print(feed, key, run(NEW, "history", "export", export, "--from", f"{cluster.dir}-store"))
    last = Nodes("last", extra=["--restore", export]).up()
    count = last.req("GET", "/v1/actors/puppet/a/peek?args=%5B%22Count%22%5D")[1]["result"][0]
    last.stop()
    return feed[0], key[0], int(count)


control, gap = restored("control", 18200, False), restored("gap", 18300, True)
time.sleep(75)
if outcome(*control) != (200, 200, 240):
    end(2, "the control failed")
seen = outcome(*gap)
if seen != (200, 200, 240):
    end(1, "the feed gets {}, the look-up {}, and the store restores {} of 240".format(*seen))
end(0, "the restored cluster is backed up, and serves its feeds")
