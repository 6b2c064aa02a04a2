"""Two transfers in one `join` are undone oldest first, so the request stalls half undone though nobody else has touched the money.

a pays b 100, and b pays c 100, each with a deadline. b begins with nothing, so the second is certainly the newer: it waits for the first one's funds.
The handler then fails. The undo of a -> b is sent first, and is refused since b is empty. That of b -> c follows. b is left with a's 100.
Awaited one after the other, the same two transfers are undone cleanly.

Promise: D22 and rule 3 of docs/guide/sdk.md ("sends all its undos, newest first"), and D131 ("a failure takes all back").
Takes: plain use. Joined transfers or calls of which one spends what the other brings, where the older one's answer has further to go:
here a is on another kernel than b, c and the deal.
Cause: crates/kernel/src/tasks/undo.rs, `Undos::commit` and `receive_undos`. The list is in the order in which the task heard of the changes,
and `send_undos` in crank/unwind.rs never tries a refused undo again after the others.
"""

from _money import *

c = Money("joined-undos-in-wrong-order")


def attempt(t, joined):
    a, b, z, deal = (
        c.on("firm", 1, f"a{t}-"),
        c.on("firm", 0, f"b{t}-"),
        c.on("firm", 0, f"c{t}-"),
        c.on("deal", 0, f"d{t}-"),
    )
    for firm in (a, b, z):
        c.must(f"firm/{firm}/open", {"cash": 100 * (firm == a)})
    request = c.begin(f"deal/{deal}/both", [[a, b, "cash", 100], [b, z, "cash", 100], joined])
    assert c.cash(z) == 100
    c.must(f"deal/{deal}/decide", False)
    outcome, detail = c.outcome(request)
    seen = outcome, [c.cash(it) for it in (a, b, z)]
    print(f"joined={joined}: {outcome} ({detail}); a, b and c have {seen[1]}")
    return seen


RIGHT = ("failed", [100, 0, 0])
if any(attempt(f"s{i}", False) != RIGHT for i in range(3)):
    end(2, "the control failed")
bad = [it for it in (attempt(f"j{i}", True) for i in range(5)) if it != RIGHT]
end(
    1, f"{len(bad)} of 5 requests ended as {bad[0][0]}, with {bad[0][1]} in place of [100, 0, 0]"
) if bad else end(0, "both transfers were taken back")
