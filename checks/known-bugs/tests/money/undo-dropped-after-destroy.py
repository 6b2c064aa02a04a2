"""A request ends as `failed`, with no incident, and has made or lost money: 100 became 200 in one case, and 0 in the other.

A deal debits firm a and credits firm b, each with `apply_undoable`, and waits for approval.
1. b pays the 100 on to c and, being empty, is closed with `ctx.destroy()`. The deal fails. a is refunded, and c keeps its 100.
2. A deal has only debited a. a is empty, and is closed. The deal is cancelled, with a 200. The 100 are nowhere.
Without the destroy, the first request stalls and is listed, and the second gives a its 100 back. A transfer's undo stalls in both cases.

Promise: B3, D3, D4, D125, and N39 (docs/guide/splitting.md: "If the actor can no longer afford that, the request stalls").
Takes: plain use, and no fault. The guide asks only that an actor is merged and has no hold when it is destroyed.
Cause: crates/kernel/src/crank/parts/delivery.rs, `Part::revert`. It answers `Ruling::Done` if the actor was destroyed, so the
undo counts as made. `answer_for_transfer` gives an error in the same case.
"""

from _money import *

c = Money("undo-dropped-after-destroy")


def made(t, closes):
    a, b, z = (it + t for it in "abc")
    for firm in (a, b, z):
        c.must(f"firm/{firm}/open", {"cash": 100 * (firm == a)})
    listed, request = (
        c.incidents(),
        c.begin(f"deal/{t}/change", [[a, {"cash": -100}], [b, {"cash": 100}]]),
    )
    c.must(f"firm/{b}/pay", [z, 100])
    assert c.cash(b) == 0
    if closes:
        assert c.call(f"firm/{b}/close")[0] in (200, 409, 422)
    c.must(f"deal/{t}/decide", False)
    seen = c.outcome(request)[0], sum(map(c.cash, (a, b, z))), c.incidents() - listed
    print(f"credit spent, closed={closes}: outcome, all cash, incidents = {seen}")
    return seen


def lost(t, closes):
    a = "a" + t
    c.must(f"firm/{a}/open", {"cash": 100})
    listed, request = c.incidents(), c.begin(f"deal/{t}/change", [[a, {"cash": -100}]])
    assert c.cash(a) == 0
    if closes:
        assert c.call(f"firm/{a}/close")[0] in (200, 409, 422)
    status = c.cancel(request)[0]
    c.must(f"deal/{t}/decide", False)
    seen = c.outcome(request)[0], c.cash(a), c.incidents() - listed
    print(f"debit, closed={closes}: the cancel got {status}; outcome, all cash, incidents = {seen}")
    return seen


is_right = lambda it: it[:2] == ("failed", 100) or (it[0] == "stalled" and it[2] > 0)
if not (is_right(made("0", False)) and is_right(lost("1", False))):
    end(2, "the control failed")
one, two = made("2", True), lost("3", True)
if is_right(one) and is_right(two):
    end(0, "each request was undone, or stalled")
end(
    1,
    f"of 100 in cash, a `{one[0]}` request left {one[1]} with {one[2]} incidents, and a cancelled one (`{two[0]}`) left {two[1]} with {two[2]}",
)
