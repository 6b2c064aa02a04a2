"""One firm that lists contracts, and does not read the answers, makes a node take 3 GB. Under a cap on memory the node aborts. No request is refused.

Promises: D105 and docs/operations/security.md (a principal may have "64 MiB of unread answers", and "a request that is not for an actor" counts
as a hundredth of its rate), D34.
Takes: Tidewater, default limits, the manual's own token (`firm/f1/*` and `contract/*/settle`), 10,000 contracts with UUIDs as ids, and two HTTP/2
connections. No fault.
Cause: crates/server/src/http/lists/actors.rs. The route has `Need::Read`, so `Allowance::admit` counts it as one small request, and a principal may have
5,000 open. `list` returns its JSON directly, and not through `actors::respond`, so `hold_unread` never sees the 400 KB (up to 2.5 MB) of a page."""

from _secure import *
import uuid

ROOM = 1536
c = Secure("unread-lists", APP, nodes=1, kernels=4)
c.guard_memory(4000)
c.must("firm/f1/open", {"cash": 1, "holdings": {str(uuid.uuid4()): 5 for _ in range(10_000)}})
c.all_of(
    {
        "type": "contract",
        "id": str(uuid.uuid4()),
        "method": "open",
        "args": {"buyer": "f1", "seller": "f2", "symbol": "ACME"},
    }
    for _ in range(10_000)
)
token = c.token("firm/f1", "firm/f1/*", "contract/*/settle")
resource.prlimit(c.p[1].pid, resource.RLIMIT_DATA, ((c.mib(field="VmData") + ROOM) << 20,) * 2)


def unread(path):
    status, answer = until(lambda: (r := c.req("GET", path, token=token))[0] == 200 and r, 20)
    size = len(json.dumps(answer)) >> 10
    assert size > 300
    before, peak, sent, links = c.mib(), 0, 0, [Http2(c, token, window=0) for _ in range(2)]
    try:
        while sent < 4800 and c.alive():
            for link in links:
                link.get(path, 100)
                sent += 100
            time.sleep(1.2)
            peak = max(peak, c.mib() - before)
    except OSError:
        time.sleep(2)
    print(
        f"{sent} times {path}, of {size} KiB, unread: the node grew by {peak} MiB"
        + ("" if c.alive() else f", and died: {c.last_words()}"),
        flush=True,
    )
    for link in links:
        link.input.close()
        link.socket.close()
    return peak


if unread("/v1/actors/firm/f1/balance") > 512 or not c.alive():
    end(2, "the control failed")
peak = unread("/v1/actors/contract?limit=10000")
if not c.alive():
    end(1, f"one firm's unread lists killed a node that had {ROOM} MiB to spare")
end(int(peak > 700), f"one firm's unread lists made the node grow by {peak} MiB")
