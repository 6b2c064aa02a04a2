"""A read at a confirmed close gets 409 `conflict`: "the history of kernel 0 does not hold snapshot ..: it ends before that, is
another cluster's, or has given those batches up". Nothing was lost, and the same read gets 200 once the nodes are back.
A 409 is final, so clients do not try again, as they would after a 503.

Promise: N177 (a view can be read as it was at a snapshot), D15, and "killing or cutting off a node may cost time, but never a
right answer".
It takes: the only replica that the asked node can reach is behind the close. Here one replica is down during the close, and
returns while the other two are down. A node whose links to those two are cut, in a kernel that is well, says the same.
Cause: `Source::survey` in crates/audit/src/source.rs passes over replicas that do not answer. `Auditor::kernel_at` in
crates/audit/src/snapshot/mod.rs calls a history that merely ends too early `Absent`, like one with another hash, and `work` in
crates/server/src/past_reads/parent.rs makes that a 409.
"""

from kit import *

c = Live("close-called-given-up", APP, nodes=5, kernels=1, extra=["--explain-niceness", "0"])
c.must("firm/ada/open", {"cash": 100})
status = c.req("GET", "/v1/cluster")[1]
process = {it["id"]: int(it["url"].rsplit(":", 1)[1]) - c.base for it in status["nodes"]}
*others, laggard = [process[it] for it in status["kernels"][0]["wanted"]]
door = next(n for n in c.p if n not in (*others, laggard))


def read(id, limit):
    """The first answer that a client would not retry, if one comes."""
    return until(
        lambda: (
            (r := c.req("GET", f"/v1/actors/firm/ada/cash?snapshot={id}", n=door, timeout=30))[0]
            not in (0, 429, 503)
            and r
        ),
        limit,
    )


def attempt(lags):
    assert c.ready()
    time.sleep(3)
    if lags:
        c.stop(laggard)
    closed = until(
        lambda: (r := c.req("POST", "/v1/snapshots", {"close": True}, n=door))[0] == 200 and r[1],
        30,
    )
    time.sleep(1)
    c.stop(*others)
    if lags:
        c.start(laggard)
        assert until(lambda: c.req("GET", "/healthz", n=laggard)[0] == 200, 30)
    during = read(closed["id"], 15)
    c.start(*others)
    assert c.ready()
    later = read(closed["id"], 60)
    assert later and later[0] == 200 and later[1]["result"] == 100, later
    print(
        "the replica that is left",
        "missed the close:" if lags else "has the close:",
        during and (during[0], during[1].get("detail", during[1].get("result"))),
        flush=True,
    )
    return not during or during[0] == 200 and during[1]["result"] == 100


if not attempt(False):
    end(2, "the control failed")
end(0, "the read was answered, or refused for now") if attempt(True) else end(
    1,
    "a read was told for good that the history does not hold a confirmed close, and later got 200",
)
