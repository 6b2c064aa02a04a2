"""A failed request stalls with two undos that no retry can make, though all three would succeed newest first.

A pays B, then B pays C, and then C pays B. The first payment's handler answers last, so it is undone first, and takes the cash that the others need.
The balances end as they began, but the incident lists two debts.

Promise: docs/guide/sdk.md, the rule for undo: "newest first". It is a variant of `joined-undos-in-wrong-order`.
Takes: plain use, with a join. In the control, the first payment's handler answers first.
Cause: crates/kernel/src/tasks/undo_order.rs orders transfers as their replies came. Trying again does not help once an older undo has succeeded too soon.
"""

from _rounds import Rounds
from kit import end

c = Rounds("oldest-undo-strands-the-others")


def attempt(delay_ms: int) -> tuple[str, int]:
    a, b, third = firms = [f"{name}{delay_ms}" for name in "abc"]
    for firm in firms:
        c.must(f"firm/{firm}/open", {"cash": 10} if firm == a else {})
    first = [0, [[a, b, "cash", 10]], delay_ms]
    others = [1000, [[b, third, "cash", 10], [third, b, "cash", 10]], 0]
    outcome, detail = c.outcome(c.begin("deal/d/pay_all_and_fail", [first, others], None))
    print(f"{outcome} ({detail}), with {[c.cash(firm) for firm in firms]}")
    assert detail.startswith("a later step has failed")
    return outcome, c.incidents()


if attempt(0) != ("failed", 0):
    end(2, "the control failed")
seen = attempt(4000)
if seen != ("failed", 0):
    end(1, f"the request is {seen[0]}, and has left {seen[1]} incident")
end(0, "all three transfers were taken back")
