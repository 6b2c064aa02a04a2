"""K23. A request debits with an undo, credits without one, and fails. It stalls with the debit refunded, so 100 in cash is 200 until an operator acts.

Promise: issue 38 asked for "never wrong money". D4 holds: the request is `stalled`, and listed. Takes: plain use.
Cause: crates/kernel/src/crank/unwind.rs, `unwind`. A marked task still sends its undos.
"""

from _money import *

c = Money("k23")


def attempt(t, has_undo):
    a, b = "a" + t, "b" + t
    c.must(f"firm/{a}/open", {"cash": 100})
    c.must(f"firm/{b}/open", {})
    r = c.call(f"deal/{t}/pay_and_fail", [a, b, has_undo])
    seen = r[1].get("outcome"), c.cash(a), c.cash(b)
    print(
        f"the credit has an undo={has_undo}: outcome, payer, payee = {seen}; {c.incidents()} incidents"
    )
    assert seen[0] in ("failed", "stalled")
    return seen


if attempt("0", True) != ("failed", 100, 0):
    end(2, "the control failed")
seen = attempt("1", False)
end(0, "the books add up") if seen[1] + seen[2] == 100 else end(
    1, f"the request is {seen[0]}, and 100 in cash has become {seen[1] + seen[2]}"
)
