"""K21. A handler passes `point_of_no_return`, makes a transfer, and fails in the crank that hears of it. The request is `stalled`, yet the transfer is taken back.

Promise: N26 (docs/guide/sdk.md: it "drops its undos, including later ones"). docs/guide/transfers.md has a qualifier. Takes: plain use.
Cause: crates/kernel/src/tasks/undo.rs, `Undos::commit` and `receive_undos`. A final task keeps the undo of a change that no committed crank has heard of.
"""

from _money import *

c = Money("k21")


def attempt(when):
    a, b = "a" + when, "b" + when
    c.must(f"firm/{a}/open", {"cash": 100})
    c.must(f"firm/{b}/open", {})
    r = c.call(f"deal/{when}/final_transfer", [[a, b, "cash", 100], when])
    seen = r[1].get("outcome"), c.cash(a), c.cash(b)
    print(f"{when}: outcome, payer, payee = {seen}")
    assert seen[0] in ("failed", "stalled")
    return seen


if attempt("yield") != ("stalled", 0, 100):
    end(2, "the control failed")
attempt("same-crank")
seen = attempt("before")
end(0, "the transfer stands") if seen == ("stalled", 0, 100) else end(
    1, f"after the point of no return the request is {seen[0]}, and the payer has {seen[1]} again"
)
