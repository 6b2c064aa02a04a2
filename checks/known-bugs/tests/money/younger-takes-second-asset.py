"""A younger transfer gets the shares that an older one lacks and waits for. The older one then expires, though all that it needed has come.

The older transfer needs 10 of each of two assets from a firm that has neither. A younger one needs 10 shares. The shares are paid in, and then the other asset.
If that other asset is named `usd`, the older one settles. If it is named `cash`, the younger one does, and the older is refused.
So who is paid depends on how the assets' names sort.

Promise: D133 and N49. docs/guide/transfers.md: "A change that lacks an asset takes a place in that asset's line", and "With deadlines, the older one gets them".
Takes: plain use. A transfer, `apply` or `hold` with a deadline, that lacks two assets of one escrow.
Cause: crates/kernel/src/crank/transfers/side.rs, `try_side`. It calls `join_line` only for the first asset that `Side::attempt` finds short.
"""

from _money import *

c = Money("younger-takes-second-asset")


def attempt(t, other):
    a, b = "a" + t, "b" + t
    for firm in (a, b):
        c.must(f"firm/{firm}/open", {})
    began = time.time()
    older = c.begin(
        f"deal/{t}/transfer", [[[a, b, "shares", 10], [a, b, other, 10]], 8000], "funds"
    )
    time.sleep(0.5)
    younger = c.begin(f"deal/{t}/transfer", [[[a, b, "shares", 10]], 8000], "funds")
    c.must(f"firm/{a}/deposit", {"shares": 10})
    time.sleep(0.5)
    c.must(f"firm/{a}/deposit", {other: 10})
    assert time.time() - began < 6, "too slow"
    seen = c.outcome(older), c.outcome(younger)
    print(f"shares and {other}: the older is {seen[0]}, and the younger {seen[1]}")
    return seen[0][0], seen[1][0]


if attempt("0", "usd") != ("ok", "failed"):
    end(2, "the control failed")
seen = attempt("1", "cash")
end(0, "the older transfer got the shares") if seen == ("ok", "failed") else end(
    1,
    f"the older transfer is {seen[0]}, and the younger one {seen[1]}: it took the shares that the older one waited for",
)
