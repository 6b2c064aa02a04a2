"""After a node has been moved to a new machine, the folder that was left on the old one displaces it, and confirmed calls can be gone in silence.

Nodes 4, 5 and 6 are moved as the manual says: stop, copy the folder, start at the new address, wait for /readyz. Later the old machines boot, and their service starts as it always did.
The live nodes run and answer, so the copies should refuse to start. Instead each live node exits with 2, and tells its operator to empty its folder. That happens every time.
The rest is a race. In 2 runs of 8 the kernel went on from the old copies: it said `serving`, the 40 calls since the move were gone, a spent key ran again, and there was no incident.
In 3 it was shut, and in 3 a copy caught up just before the last live node stopped. With one old machine, only a healthy node is lost.

Promise: N141, "A copy of a data folder refuses to start while its node still runs" (CHANGELOG.md); then B2 and D6.
Takes: a move by copying, and a boot of the old machines. No node is down or out of reach.
Cause: `find_original` in crates/server/src/cluster/join/original.rs asks nobody if the folder's own map lists its address. A folder that was left behind always has such a map."""

from kit import *
from _app import RUST

APP = built("corereg", RUST)


def run(old_address):
    c = Live("moved", APP, nodes=6, kernels=2)
    kernel = next(k for k in (0, 1) if sorted(c.kernel(k)["wanted"]) == [4, 5, 6])
    actor = "reg/" + c.on("reg", kernel, "a")

    def start(n, folder):
        c.p[n] = subprocess.Popen(
            [
                BIN,
                "node",
                "--seeds",
                ",".join(f"127.0.0.1:{c.base + 10 + i}" for i in (1, 2, 3)),
                "--kernels",
                "2",
                "--data-dir",
                f"{c.dir}/n{folder}",
                "--http",
                f"127.0.0.1:{c.port(n)}",
                "--advertise",
                f"127.0.0.1:{c.base + 10 + n}",
            ],
            stderr=open(f"{c.dir}/n{n}.log", "a"),
        )

    for _ in range(10):
        c.must(f"{actor}/add", 1)
    c.stop(4, 5, 6, sig=signal.SIGTERM)
    for n in (4, 5, 6):
        subprocess.run(["cp", "-a", f"{c.dir}/n{n}", f"{c.dir}/n{n + 20}"], check=True)
        start(n + 20, n + 20)
    assert c.ready()
    assert until(
        lambda: (
            [it["peer"][-2:] for it in c.req("GET", "/v1/nodes")[1]["nodes"]][3:]
            == ["34", "35", "36"]
        ),
        20,
    )
    add = lambda i: c.must(f"{actor}/add", 1, headers={"Idempotency-Key": f"k{i}"})
    assert [add(i) for i in range(40)][-1] == 50
    time.sleep(2)
    copies = [n if old_address else n + 40 for n in (4, 5, 6)]
    for n in copies:
        start(n, n % 20)
    time.sleep(10)
    exits = lambda nodes: [c.p[n].poll() for n in nodes]
    live = exits((24, 25, 26))
    if not until(lambda: c.req("GET", f"/v1/actors/{actor}/n")[0] == 200, 20):
        c.show(kernel)
        end(
            1 if old_address and any(live) else 2,
            f"the live nodes exit with {live}, and the kernel no longer answers",
        )
    count = c.read(f"{actor}/n")
    print(
        f"copies at {'their old' if old_address else 'other'} addresses: they exit with {exits(copies)}, the live nodes with {live}; the count is {count} of 50; key k39 gives {add(39)};",
        [it["state"] for it in c.kernel(kernel)["replicas"]],
        c.incidents(),
        "incidents",
        flush=True,
    )
    if any(live):
        print(" ", open(f"{c.dir}/n24.log").read().splitlines()[-1])
    c.stop()
    return sum(it is not None for it in live), 50 - count


if run(False) != (0, 0):
    end(2, "copies at other addresses did harm too")
stopped, lost = run(True)
end(
    1, f"left-over folders stopped {stopped} running nodes, and {lost} confirmed calls are gone"
) if stopped or lost else end(0, "the running nodes kept their places")
