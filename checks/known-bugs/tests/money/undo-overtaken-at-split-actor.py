"""A request that fails cleanly on a whole firm stalls on a split one, and leaves it 100 in cash that it never had.

One request makes three calls to `nearest` firm, each an `apply_undoable`: cash +100; cash -100 and gold +1; a fee of 1, which is refused.
Newest first, the two undos always fit. But on a split firm the newer one waits for a recall of the gold, the older one
overtakes it, finds no cash, and is refused. Nobody else uses the firm, and nothing is at fault.

Promise: D115 ("Splitting changes nothing that a client sees"), D22 and rule 3 of docs/guide/sdk.md (newest first), and N39.
Takes: plain use. A split actor, and a request that spends what an earlier step of it has brought.
Cause: crates/kernel/src/crank/unwind.rs, `before_last_wave`. Only a transfer's undo goes out alone. But a `Revert` can wait too
(`Part::revert` and `decide` in crank/parts/delivery.rs), and the next one of its wave is then decided before it. f791e81e mended this only for transfers.
"""

from _money import *

c = Money("undo-overtaken-at-split-actor")


def attempt(t, splits):
    firm, deal = c.on("firm", 0, f"f{t}-"), c.on("deal", 1, f"d{t}-")
    c.must(f"firm/{firm}/open", {})
    if splits:
        c.must(f"firm/{firm}/split")
        c.read(f"firm/{firm}/assets")
        time.sleep(1)
    r = c.call(
        f"deal/{deal}/change",
        [[firm, {"cash": 100}], [firm, {"cash": -100, "gold": 1}], [firm, {"cash": -1}]],
    )
    seen = r[1].get("outcome"), c.read(f"firm/{firm}/assets")
    assert seen[0] in ("failed", "stalled"), r
    print(f"split={splits}: {r[0]} {seen[0]} ({r[1].get('detail')}); the firm has {seen[1]}")
    return seen


if any(attempt(f"w{i}", False) != ("failed", {}) for i in range(3)):
    end(2, "the control failed")
bad = [it for it in (attempt(f"s{i}", True) for i in range(5)) if it != ("failed", {})]
end(
    1, f"{len(bad)} of 5 requests on a split firm ended as {bad[0][0]}, and left it {bad[0][1]}"
) if bad else end(0, "a split firm is undone like a whole one")
