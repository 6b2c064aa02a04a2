"""An earlier close cannot be written out once most of one kernel's replicas have moved to other nodes. In a healthy cluster,
`crank snapshot DEST --id ID` exits with 1 and writes no tables: "is taken, but not written; run this again with --id ..: no
majority of kernel 0 has signed it". Running it again gives the same. The close is still listed and can be read, and
`crank history export --snapshot ID` still gives an export, though an unsigned one.

Promise: N179 (an earlier snapshot can be written out by its id), N176 and D70.
It takes: no fault. A close, and then two of a kernel's three replicas move, as when two machines are replaced. To grow a cluster
from three nodes to six is enough too, since it rebalances by itself.
Cause: `Source::endorsements` in crates/audit/src/source.rs asks only today's replicas for signatures, while `export_until` in
crates/audit/src/export.rs demands a majority of those that the kernel had at the snapshot's batch. A node that has left a kernel
has deleted its history, so it cannot sign. `Options::write` in crates/cli/src/snapshot.rs then gives up.
"""

from kit import *

c = Live("close-unwritable-after-moves", APP, nodes=3, kernels=1)
c.must("firm/ada/open", {"cash": 100})
closed = until(
    lambda: (r := c.req("POST", "/v1/snapshots", {"close": True}))[0] == 200 and r[1], 30
)
id = closed["id"]
c.must("firm/bob/open", {"cash": 7})


def replace(old, new):
    c.start(new)
    assert c.ready()
    number = next(
        it["id"] for it in c.req("GET", "/v1/cluster")[1]["nodes"] if it["url"] == c.url(old)
    )
    r = c.crank("nodes", "remove", str(number))
    assert r[0] == 0, r
    c.stop(old)
    assert c.ready() and until(
        lambda: [it["state"] for it in c.kernel()["replicas"]] == ["serving"] * 3, 60
    )


def written(name):
    for _ in range(3):
        r = c.crank("snapshot", f"{c.dir}/{name}", "--id", id)
        if r[0] == 0:
            break
        time.sleep(4)
    export, read = (
        c.crank("history", "export", f"{c.dir}/{name}-export", "--snapshot", id),
        c.crank("read", "firm/ada", "cash", "--snapshot", id),
    )
    print(
        f"{name}:\n  snapshot: {r}\n  export: {export[0], export[1][-200:]}\n  read: {read}",
        flush=True,
    )
    return r[0] == 0 and export[0] == 0 and os.path.isdir(f"{c.dir}/{name}/balances")


if not written("no-move"):
    end(2, "the control failed")
replace(3, 4)
if not written("one-replaced"):
    end(1, "the close cannot be written out after one machine was replaced")
replace(2, 5)
end(0, "the close was written out") if written("two-replaced") else end(
    1, "a listed close cannot be written out after two machines were replaced, one at a time"
)
