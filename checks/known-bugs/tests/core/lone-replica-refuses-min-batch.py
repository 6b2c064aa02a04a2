"""When a kernel loses its majority, the replica that is left refuses `?min_batch=N` with 503, although it has long released batch N.

Only a follower of a kernel that was idle answers, which is the one case that the test has. The former leader never does, and nor does a follower of a kernel that was busy.
So in a real outage, or on the small side of a partition, nothing can be read. It lasts until the majority is back.

Promise: D36, "`?min_batch=N` lets any replica that has reached batch N answer" (docs/guide/http.md), and "a lone replica can answer it".
Takes: two of three nodes killed.
Cause: `Replica::can_read` in crates/node/src/replica/serve.rs. It needs `is_serving`, which is false for a leader that has stepped down (`leader_released` is None), and
`released >= committed`. Besides, a view runs on the last batch that was run, so `Gate::hold_answer` keeps it behind batches that can no longer be released."""

from kit import *
from _app import RUST

c = Live("lone", built("corereg", RUST), nodes=3, kernels=1)


def lone(leads, busy):
    time.sleep(3)
    leader = c.kernel()["leader"]
    left = leader if leads else leader % 3 + 1
    others = [n for n in (1, 2, 3) if n != left]
    batch = c.call("reg/a/add", 1)[1]["batch"]
    time.sleep(1)
    goes = True
    read = lambda: c.req("GET", f"/v1/actors/reg/a/n?min_batch={batch}", n=left)
    assert read()[0] == 200 and c.kernel()["leader"] == leader

    def load():
        while goes:
            c.call("reg/b/add", 1, n=leader, timeout=1)

    for _ in range(8 * busy):
        threading.Thread(target=load).start()
    time.sleep(0.5)
    [c.p[n].kill() for n in others]
    goes = False
    c.stop(*others)
    time.sleep(3)
    has = next(r["batch"] for r in c.kernel(n=left)["replicas"] if r["node"] == left)
    assert has >= batch
    r = read()
    print(
        f"{'busy' if busy else 'idle'} {'leader' if leads else 'follower'} at batch {has}, min_batch={batch}:",
        brief(r),
        flush=True,
    )
    c.start(*others)
    assert c.ready()
    return r[0] == 200


if not lone(False, False):
    end(2, "not even an idle follower answers")
refused = [
    name
    for name, case in {
        "an idle leader": (True, False),
        "a busy leader": (True, True),
        "a busy follower": (False, True),
    }.items()
    if not lone(*case)
]
end(
    1, "left alone, these refused a batch that they had: " + ", ".join(refused)
) if refused else end(0, "every lone replica answered")
