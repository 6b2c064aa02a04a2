"""One firm that reads many things at the day's close at once has every other firm's read of that close refused with 429.

Promise: D105 (if a principal has filled a queue, only it is refused).
Takes: Tidewater, default limits, and one firm with 2,000 reads of a snapshot open, at about half of its rate. No fault.
Cause: crates/server/src/past_reads/parent.rs. `PastReads::read` has one queue of 256 places for the node, which knows no principal, and a principal may
have 5,000 requests open. One child serves that queue in order, so costly views also make everybody wait behind them."""

from _secure import *

c = Secure("snapshot-reads", APP, nodes=1, kernels=2)
c.must("firm/f1/open", {"cash": 5, "holdings": {f"SYM{n}": 5 for n in range(15_000)}})
c.must("firm/f2/open", {"cash": 7})
close = c.req("POST", "/v1/snapshots", {"close": True})[1]["id"]
busy, other = (c.token(f"firm/{it}", f"firm/{it}/*") for it in ("f1", "f2"))


def read():
    time.sleep(0.1)
    return c.req("GET", f"/v1/actors/firm/f2/cash?snapshot={close}", token=other)


assert until(lambda: read()[0] == 200, 60)


def beside(count):
    asker = Asker(c, busy, f"/v1/actors/firm/f1/balance?snapshot={close}", count, rate=5000)
    time.sleep(1)
    refused = [it for it in [read() for _ in range(50)] if it[0] != 200]
    asker.goes_on = False
    asker.join(30)
    assert asker.link.statuses.get(200)
    print(
        f"f1 keeps {count} open {asker.link.statuses}: {len(refused)} of f2's 50 reads were refused {refused[0][1].get('detail') if refused else ''}",
        flush=True,
    )
    return len(refused)


if beside(10):
    end(2, "the control failed")
refused = beside(2000)
end(int(refused > 2), f"{refused} of 50 reads of one firm were refused for another's")
