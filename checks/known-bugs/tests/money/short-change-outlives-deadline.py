"""A transfer that is short of one asset takes no place in its line and outlives its deadline, while a branch holds rights to another asset.

A younger transfer gets the bonds that the older one lacked. The older one is not refused at its deadline, and is made after it.

Promise: docs/guide/transfers.md, the rules for waiting, 1, 2 and 4: "If it is short at the deadline, it is refused as `Short`".
Takes: a split payer, a transfer of two of its assets, and a branch that is paused. The control's branch runs.
Cause: `attempt_or_reserve` in crates/kernel/src/escrow/side.rs returns `Wait` for the second asset, and so drops its finding that the first is short.
"""

import time

from _money import Money
from kit import end

c = Money("short-change-outlives-deadline")


def attempt(tag: str, pauses: bool) -> tuple[int, str, str]:
    payer, payee = c.on("firm", 0, f"a{tag}"), c.on("firm", 0, f"b{tag}")
    deal, far = c.on("deal", 0, f"d{tag}"), c.on("deal", 1, f"far{tag}")
    c.must(f"firm/{payer}/open", {"cash": 1000})
    c.must(f"firm/{payee}/open", {})
    c.must(f"firm/{payer}/split")
    c.must(f"deal/{far}/decide", True)
    for _ in range(10):
        c.must(f"deal/{far}/change", [[payer, {"cash": -1}]])
        time.sleep(0.1)
    branch = f"firm/{payer}@branch-1"
    # An earlier wait for bonds has brought all rights to them home.
    first = c.begin(f"deal/{deal}/transfer", [[[payer, payee, "bonds", 1]], 60_000], "funds")
    assert not pauses or c.crank("vat", "pause", branch)[0] == 0
    bonds, cash = [payer, payee, "bonds", 10], [payer, payee, "cash", 990]
    older = c.begin(f"deal/{deal}/transfer", [[bonds, cash], 4000], None)
    time.sleep(1)
    c.must(f"firm/{payer}/deposit", {"bonds": 6})
    assert c.outcome(first)[0] == "ok"
    younger = c.call(f"deal/{deal}/transfer", [[[payer, payee, "bonds", 5]], 500])[1].get(
        "outcome", "ok"
    )
    time.sleep(10)
    status = c.req("GET", f"/v1/requests/{older}")[0]
    c.must(f"firm/{payer}/deposit", {"bonds": 10})
    assert not pauses or c.crank("vat", "resume", branch)[0] == 0
    seen = status, c.outcome(older)[0], younger
    print(f"paused: {pauses}; the older one 7 s after its deadline, its end, the younger's: {seen}")
    return seen


if attempt("0", False)[1:] != ("failed", "failed"):
    end(2, "the control failed")
status, older, younger = attempt("1", True)
if status == 202 or "ok" in (older, younger):
    end(1, f"after its deadline it got {status}, and ended as {older}; the younger is {younger}")
end(0, "it kept its place, and was refused at its deadline")
