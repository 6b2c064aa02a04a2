"""Replacing disks one at a time, just as the manual says, loses every disk of the control plane. Nothing then heals, joins or moves, and no token can be revoked, until a forced recovery.

The manual says: "Before replacing the next, wait for /readyz, and for crank_index_missing_batches to reach 0". But /readyz is 200 while the node's replica of the control kernel is
still blank. On a node that holds no other kernel, it is 200 at once. Once that kernel is shut, /readyz stays 200, so the procedure goes on and wipes its last good disks too.

Promise: D72 (/readyz is 200 only while the node's replicas serve), D78, and docs/operations/recovery.md, "Replacing a node or a disk".
Takes: five nodes, of which two hold only the control kernel, and a script that goes on as soon as /readyz is 200.
Cause: `is_needed` in crates/server/src/http/probes.rs leaves the control kernel out of /readyz, and not only out of /readyz/traffic."""

from kit import *
from _app import RUST

APP = built("corereg", RUST)


def survives(pause):
    c = Live("readyz", APP, nodes=5, kernels=1)
    c.must("reg/a/add", 1)
    time.sleep(2)

    def is_ready(n):
        if c.req("GET", "/readyz", n=n)[0] != 200:
            return False
        return all(
            float(it.split()[-1]) == 0
            for it in c.req("GET", "/metrics", n=n)[1].splitlines()
            if it.startswith("crank_index_missing_batches")
        )

    for n in sorted(c.p, key=lambda n, holders=c.kernel()["wanted"]: n in holders):
        c.stop(n)
        shutil.rmtree(f"{c.dir}/n{n}")
        c.start(n)
        began = time.time()
        while not is_ready(n):
            time.sleep(0.01)
            assert time.time() < began + 40
        time.sleep(pause)
    control = lambda: c.req("GET", "/v1/cluster")[1]["control"]
    is_led = until(lambda: control()["leader"], 20)
    print(
        f"with a further {pause} s after each:",
        {it.get("reason") or it["state"] for it in control()["replicas"]},
        flush=True,
    )
    c.stop()
    return is_led


if not survives(2):
    end(2, "the control plane was lost in spite of the pauses")
end(0, "the control plane survived five times") if all(survives(0) for _ in range(5)) else end(
    1, "the control plane has lost its disks, though each replacement waited for /readyz"
)
