#!/usr/bin/env python3
"""K6. A cluster seems dead, since its machines are frozen, and is restored from its shared store. It then wakes. Both clusters confirm a sale of the same 100 shares.
So whatever the old one confirms is not in the cluster that goes on. In the control the old nodes are killed.
Promise: B2 and B4. Takes: a restore while the old nodes are only paused or cut off. docs/operations/backups.md warns of it.
Cause: crates/server/src/restoring.rs leaves no fence, such as a mark in the old store, which the old nodes read at every upload."""

from _clusters import *


def confirmed_by_old(name, sig):
    store, export = place(name + "-store"), place(name + "-export")
    old = Nodes(name, extra=["--archive", store]).up(PROBE)
    old.must("puppet/shares/perform", [{"Add": 100}])
    time.sleep(8)
    for p in old.p.values():
        p.send_signal(sig)
    passes(NEW, "history", "export", export, "--from", store)
    new = Nodes(
        name + "-new", base=18200, extra=["--restore", export, "--archive", store + "-2"]
    ).up()
    sell = lambda c: c.call("puppet/shares/perform", [{"Add": -100}, "Count"])
    assert sell(new)[1]["result"][-1] == "0"
    for p in old.p.values():
        p.send_signal(signal.SIGCONT)
    time.sleep(20)
    answer = sell(old)
    print(f"{name}: 20 s later the old cluster answers {brief(answer)}")
    old.stop()
    new.stop()
    return answer[0] == 200


if confirmed_by_old("control", signal.SIGKILL):
    end(2, "a dead cluster answered")
end(
    1, "the old cluster and its successor both confirmed the sale of the same 100 shares"
) if confirmed_by_old("frozen", signal.SIGSTOP) else end(0, "the old cluster is fenced")
