"""Copies of the data folders that start with the live nodes' own `--advertise` shut every kernel of the live cluster, until a forced recovery.

Clones of the three machines boot with their settings unchanged, as in a drill with disk snapshots. The live nodes run and answer, so the copies should refuse to start. They do not.
The operator stops the clones and restarts the live nodes, on their intact disks. Every kernel, the control plane too, then says "shut: the disks of nodes 1, 2, 3 are blank or damaged".

Promise: N141, "A copy of a data folder refuses to start while its node still runs" (CHANGELOG.md). docs/operations/backups.md does warn against starting copies.
Takes: copies started where they can reach the cluster, with the same --advertise. No node is down or out of reach.
Cause: `find_original` in crates/server/src/cluster/join/original.rs asks nobody if the address is the listed one, and `Membership::establish` skips `is_taken` likewise.
Each live node then hears of a later start at its own address, starts itself again, and `complete_comeback` in comeback.rs marks its logs as damaged."""

from kit import *
from _app import RUST

APP = built("corereg", RUST)


def run(same):
    c = Live("clones", APP, nodes=3, kernels=1)
    c.must("reg/a/add", 1)
    c.stop(1, 2, 3, sig=signal.SIGTERM)
    for n in (1, 2, 3):
        subprocess.run(["cp", "-a", f"{c.dir}/n{n}", f"{c.dir}/copy{n}"], check=True)
    c.start()
    assert c.ready()
    c.must("reg/a/add", 1)
    peer = lambda n: f"127.0.0.1:{c.base + 10 + n}"
    for n in (1, 2, 3):
        c.p[n + 20] = subprocess.Popen(
            [
                BIN,
                "node",
                "--seeds",
                ",".join(map(peer, (1, 2, 3))),
                "--kernels",
                "1",
                "--data-dir",
                f"{c.dir}/copy{n}",
                "--http",
                f"127.0.0.1:{c.port(n + 20)}",
                "--peer-listen",
                peer(n + 20),
                "--advertise",
                peer(n if same else n + 20),
            ],
            stderr=open(f"{c.dir}/copy{n}.log", "a"),
        )
    time.sleep(8)
    exits = lambda nodes: [c.p[n].poll() for n in nodes]
    live, copies = exits((1, 2, 3)), exits((21, 22, 23))
    c.stop()
    c.start()
    serves = c.ready(40) and c.read("reg/a/n") == 2
    print(
        f"{'the same' if same else 'another'} --advertise: the copies exit with {copies}, the live nodes with {live}; with the copies gone and all nodes restarted, it serves: {serves}",
        flush=True,
    )
    if not serves:
        print(" ", brief(c.req("GET", "/readyz")))
    c.stop()
    return sum(it is not None for it in live), serves


if run(False) != (0, True):
    end(2, "copies at other addresses did harm too")
stopped, serves = run(True)
if not serves:
    end(1, "the copies started beside their running nodes, and the live cluster no longer serves")
if stopped:
    end(1, f"the copies stopped {stopped} running nodes")
end(0, "the running nodes kept their places")
