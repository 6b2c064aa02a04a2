"""K63. One kernel is down. Two firms on the other kernel go on trading, but hear nothing of it: a feed that is followed stays silent or
ends with 503, and a new one gets 503. So do closes, deploys and a split firm's balance.

Promise: the brief asks only that messages *to* an unreachable kernel wait (B11). D137 for feeds.
Takes: one kernel without a majority, on which none of the actors lives.
Cause: crates/index/src/merge.rs, `advance`, gives out an event only when every kernel has passed its time.
Control: the same steps with all kernels up."""

import sys, os

sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)))
from _acct import *

c = Live(
    "k63",
    APP,
    nodes=6,
    kernels=2,
    extra=["--replicas", "3", "--request-timeout-ms", "4000", *FEW_THREADS],
)
assert [sorted(c.kernel(k)["wanted"]) for k in (0, 1)] == [[1, 2, 3], [4, 5, 6]]
ada, bob, big = (c.on("firm", 1, stem) for stem in ("ada", "bob", "big"))
for firm in ada, bob, big:
    c.must(f"firm/{firm}/open", {"cash": 1000, "holdings": {"ACME": 100}})
c.must(f"contract/{ada}:1/open", {"buyer": ada, "seller": bob, "symbol": "ACME"})
c.must(f"firm/{big}/split")
time.sleep(1)
heard = []


def follow():
    while True:
        try:
            h = http.client.HTTPConnection("127.0.0.1", c.port(4))
            h.request(
                "GET", f"/v1/feeds/firm/{ada}" + (f"?after={heard[-1]['cursor']}" if heard else "")
            )
            heard.extend(
                json.loads(line[6:])
                for line in h.getresponse()
                if line.startswith(b'data: {"cursor"')
            )
        except Exception:
            pass
        time.sleep(0.2)


threading.Thread(target=follow, daemon=True).start()


def story(name):
    before = len(heard)
    assert c.must(f"contract/{ada}:1/settle", {"qty": 1, "price": 1}, n=4) == {"status": "settled"}
    seen = {
        "follower": 200 if until(lambda: len(heard) > before, 15) else "silent for 15 s",
        "feed": c.req("GET", f"/v1/feeds/firm/{ada}?follow=false", n=4)[0],
        "split balance": c.req("GET", f"/v1/actors/firm/{big}/balance", n=4)[0],
        "close": close(c, n=4)[0],
        "deploy": c.req(
            "POST",
            "/v1/apps",
            open("target/apps/crier.wasm" if before else "target/apps/teller.wasm", "rb").read(),
            n=4,
            timeout=90,
        )[0],
    }
    print(name, seen, flush=True)
    return seen


if set(story("control").values()) != {200}:
    end(2, "the control failed")
control = c.req("GET", "/v1/cluster")[1]["control"]["wanted"]
c.stop(*sorted((1, 2, 3), key=lambda n: n in control)[:2])
time.sleep(3)
seen = story("kernel 0 has no majority")
end(0, "feeds went on") if seen["follower"] == 200 else end(
    1, f"a trade on the healthy kernel settled, but: {seen}"
)
