#!/usr/bin/env python3
"""The close that a cluster was restored to fails its check, if that cluster writes it out.

Takes: a secure cluster, `crank snapshot monday --close`, a restore from `monday`, and `crank snapshot again --id ID`.
`crank snapshot again --check --keys FILE` then says that it "names batches of another time than its own".
Promise: docs/operations/closing.md, "Using a snapshot".
Cause: the restored replicas sign as `next_by` the time of the restore's first batch, which only repeats that of the batch before.
`check_time` in crates/audit/src/snapshot/mod.rs takes that as the latest time of the close.
Control: an earlier close, written out by the same restored cluster.
"""

import json
import time

from _nodes import NEW, Nodes, end, passes, place
from lib import APP

authority, keys = place("authority"), place("keys.json")
passes(NEW, "authority", "new", authority)
cluster = Nodes("old", keys=authority, kernels=2).up(APP)
cluster.do("history", "keys", keys)
for day in "sunday", "monday":
    cluster.open_firm(day)
    time.sleep(1)
    cluster.do("snapshot", place(day), "--close")
    cluster.do("snapshot", place(day), "--check", "--keys", keys)
cluster.stop()
cluster = cluster.successor("new", ["--restore", place("monday")]).up()
time.sleep(2)
cluster.admin = cluster.token("admin")
cluster.do("history", "keys", keys)


def checked_again(day: str) -> tuple[int, str]:
    with open(place(f"{day}/snapshot.json")) as file:
        cluster.do("snapshot", place(f"{day}-again"), "--id", json.load(file)["id"])
    return cluster.crank("snapshot", place(f"{day}-again"), "--check", "--keys", keys)


control = checked_again("sunday")
assert control[0] == 0, control
status, said = checked_again("monday")
if status:
    end(1, f"a true close fails its check: {said}")
end(0, "both closes pass their checks")
