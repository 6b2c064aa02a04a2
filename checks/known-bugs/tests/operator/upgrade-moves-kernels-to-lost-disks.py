#!/usr/bin/env python3
"""`crank upgrade` reports success, but a kernel that had three sound replicas is in only one new folder, and stays shut.

Nine nodes in three zones have three replicas of each kernel. One node in each zone has lost its disk, and the cluster has healed, so every kernel has three sound replicas.
It is upgraded as the manual says, with `--lost` for those three. One machine is 25 s late in starting its copy. Every step exits with 0.
The new cluster then has a kernel that is shut until `crank vouch --accept-loss`. The others already serve, so the old folders are no way back.
By reading, a kernel whose replicas all move so is in no new folder at all.
In the control, `crank policy --balance false` comes first.

Promises: B2, D141 and N183. Takes: two or three lost disks, and copies that take over a few seconds to serve. The journal gives 9 s for Tidewater's population.
Cause: the old control plane runs in the copies, sees each stand-in as an empty healthy node, and rebalances replicas onto it. crates/cli/src/upgrade/old_cluster.rs, `serving`, waits for those moves to end.
`write_successor` in crates/server then writes a replica only where the checkpoint's members say, and a stand-in writes nothing. Nothing checks that a majority of each kernel is written.
If the moves begin only after `serving`, as while a hold is awaited, the upgrade fails instead with "the kernels do not come to rest", since it keeps asking the former replicas.
"""

from _clusters import *
import glob

Nodes.zones, lost, extra = 3, (7, 8, 9), ["--replicas", "3"]
old = Nodes("old", OLD, nodes=9, kernels=6, extra=extra).up(OLD_APP)
firms = [old.on("firm", k, "f") for k in range(old.k)]
for firm in firms:
    old.must(f"firm/{firm}/open", {"cash": 7, "holdings": {}})


def groups():
    seen = old.req("GET", "/v1/cluster")[1]
    return [*seen["kernels"], seen["control"]]


old.do("policy", "--heal-after-s", "2", "--outage-percent", "60", "--moves-percent", "100")
for n in lost:
    old.stop(n)
    assert until(
        lambda: all(n not in it["wanted"] and not it["joining"] + it["leaving"] for it in groups()),
        60,
    )
old.do(
    "policy",
    "--heal-after-s",
    "300",
    "--outage-percent",
    "25",
    "--moves-percent",
    "10",
    "--balance",
    "false",
)
time.sleep(3)
slow = min(set(old.p) - set(groups()[-1]["wanted"]))


def be_late(steps, exchange):
    while not glob.glob(f"{exchange}/attempts/*/{slow}"):
        time.sleep(0.005)
    steps[slow - 1].send_signal(signal.SIGSTOP)
    time.sleep(25)
    steps[slow - 1].send_signal(signal.SIGCONT)


def unreadable(name):
    """Gives how many new folders hold each kernel whose firm cannot be read after the upgrade."""
    old.stop(sig=signal.SIGTERM)
    new, code, said = old.upgrade(
        name, "--app", APP, "--timeout-ms", "40000", lost=lost, extra=extra, meanwhile=be_late
    )
    if name != "control" and "do not come to rest" in said and "no_replica" in said:
        end(
            1,
            "the copies moved replicas, and the upgrade waited for the former ones until it failed",
        )
    assert code == 0, said
    copies = {
        k: sum(bool(glob.glob(f"{new.dir}/n{n}/kernels/{k}/history/*")) for n in range(1, 10))
        for k in range(new.k)
    }
    new.start().serves(20)
    time.sleep(1)
    bad = {
        k: copies[k]
        for k, firm in enumerate(firms)
        if not until(lambda: new.req("GET", f"/v1/actors/firm/{firm}/cash")[0] == 200, 4)
    }
    print(
        f"{name}: all steps passed; new folders with each kernel: {copies}; kernels that do not serve: {list(bad)}",
        flush=True,
    )
    for k in bad:
        print(" ", new.crank("vouch", "--kernel", k)[1][-300:])
    new.stop()
    return bad


if unreadable("control"):
    end(2, "the control lost a kernel")
old.start(*range(1, 7))
assert old.serves()
old.do("policy", "--balance", "true")
bad = unreadable("balanced")
end(
    1,
    f"the upgrade passed, but these kernels are shut, with so many of their 3 replicas left: {bad}",
) if bad else end(0, "every kernel came through")
