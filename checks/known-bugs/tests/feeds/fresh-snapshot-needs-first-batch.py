"""While the shared store is away, the close that was taken a second ago cannot be read, nor a call of a second ago traced: 503, "cannot
read batch 1 of kernel 0 from the shared store". The checkpoint and all batches that they need are on every node's disk.

Promises: N177, and docs/operations/backups.md: "Requests never wait for the store".
Takes: `--archive`, some pruned history, and an outage of the store.
Cause: crates/audit/src/live.rs, `survey`, lists every segment back to batch 1 before anything is replayed. The index's backfill does the same.
Control: the store is there."""

import sys, os

sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)))
from _acct import *

store = os.path.abspath("target/bugs/fresh-store")
shutil.rmtree(store, True)
shutil.rmtree(store + ".away", True)
os.makedirs(store)
c = Live(
    "fresh",
    app(),
    nodes=3,
    kernels=1,
    extra=[
        "--archive",
        store,
        "--local-batches",
        "100",
        "--checkpoint-bytes",
        "50000",
        *FEW_THREADS,
    ],
)


def work(count):
    return [
        run(c, "ada", [O("deposit", n=1), O("put", to="note", s=os.urandom(1000).hex())])
        for _ in range(count)
    ][-1][1]["request"]


first = lambda n: min(
    int(it.split("-")[0]) for it in os.listdir(f"{c.dir}/n{n}/kernels/0/history") if it[0].isdigit()
)
work(500)
assert until(lambda: work(1) and all(first(n) > 1 for n in (1, 2, 3)), 90), "nothing was pruned"


def story(name):
    work(100)
    time.sleep(2)
    request = run(c, "ada", [O("deposit", n=1)])[1]["request"]
    snapshot = close(c)[1]["id"]
    seen = (
        c.req("GET", f"/v1/actors/acct/ada/cash?snapshot={snapshot}"),
        c.req("GET", f"/v1/history/traces/{request}", timeout=40),
    )
    print(name, [(status, body.get("detail", "")[:110]) for status, body in seen])
    return [status for status, _ in seen]


if story("control") != [200, 200]:
    end(2, "the control failed")
os.rename(store, store + ".away")
seen = story("store away")
end(0, "both were answered") if seen == [200, 200] else end(
    1, f"a read of the latest close and a trace of the latest call got {seen}"
)
