"""K126 on real processes: a kernel goes on without confirmed batches, in silence, although the shared store and another kernel both know of them.

Kernel 0's three disks come back as two old copies and an empty one. Kernel 1, on other nodes, runs throughout. Kernel 0 then says `serving`, 40 confirmed calls are gone,
and their batch numbers are used again. Worse, the stream to kernel 1 stays broken: its next messages reuse numbers, and so are taken for repeats. Those are messages of calls that were
confirmed after the loss, and no incident names them.

Promise: D82, B6 (docs/operations/recovery.md calls the loss undetectable). Takes: most of one kernel's disks put back from a backup.
Cause: `of_all` in crates/node/src/rejoin/verdict.rs hears only the members. `Streams::admit` in crates/node/src/replica/streams.rs sees an ack beyond what was sent, and only drops it."""

from kit import *
from _app import RUST

APP = built("corereg", RUST)


def run(restores):
    store = os.path.abspath("target/bugs/k126-store")
    shutil.rmtree(store, True)
    os.makedirs(store)
    c = Live(
        "k126", APP, nodes=6, kernels=2, extra=["--archive", store, "--checkpoint-bytes", "20000"]
    )
    mine, others = [[r["node"] for r in c.kernel(k)["replicas"]] for k in (0, 1)]
    assert not set(mine) & set(others)
    door = others[0]
    a, b = c.on("reg", 0, "a"), c.on("reg", 1, "b")
    put = lambda: c.call(f"reg/{a}/put", {"id": "x", "to": b}, n=door)[0]
    assert [put() for _ in range(10)] == [200] * 10
    time.sleep(1)
    c.stop(*mine)
    for n in mine[:2]:
        subprocess.run(["cp", "-a", f"{c.dir}/n{n}", f"{c.dir}/old{n}"], check=True)
    c.start(*mine)
    assert c.ready() and [put() for _ in range(40)] == [200] * 40
    time.sleep(8)
    c.stop(*mine)
    for n in mine * restores:
        shutil.rmtree(f"{c.dir}/n{n}")
        if n in mine[:2]:
            os.rename(f"{c.dir}/old{n}", f"{c.dir}/n{n}")
    c.start(*mine)

    def is_ready():
        for n in mine:
            if c.p[n].poll() == 1:
                c.start(n)
        return c.ready(1)

    if not until(is_ready, 30):
        reasons = [r.get("reason") or "" for r in c.kernel(0, door)["replicas"]]
        assert any("shut" in it for it in reasons), reasons
        c.stop()
        return None
    kept = c.read(f"reg/{a}/n", n=door)
    later = [put() for _ in range(60)].count(200)
    time.sleep(5)
    arrived = dict(c.read(f"reg/{b}/mail", n=door)[2])[a] - 50
    incidents = c.incidents()
    print(
        f"{kept} of 50 confirmed calls are there; of {later} later messages {arrived} arrived; {incidents} incidents",
        flush=True,
    )
    c.stop()
    return 50 - kept, later - arrived


if run(False) != (0, 0):
    end(2, "the control lost something")
lost = run(True)
end(
    1,
    f"{lost[0]} confirmed calls are gone, and so are {lost[1]} messages sent afterwards, with no word of it",
) if lost and any(lost) else end(0, "the kernel stayed shut, or lost nothing")
