"""A handler of a destroyed firm takes 100 from the next firm of that name: it was opened with 5,000, and has 4,900.

The handler waits for approval, checks `ctx.exists()`, and applies a fee. Meanwhile its firm is destroyed, and another is opened under its name.
At a former branch that was mended (journal/bugs/former-branch-changes-destroyed-actor.md), which is the control. But it still happens
at such a branch once the successor has split too, and always at a firm that has never split.

Promise: D116 ("An actor that is destroyed leaves nothing that can act on its successor"), and D115.
Takes: plain use.
Cause: crates/kernel/src/crank/writer.rs, `destroy`, leaves the actor's tasks, and a task does not record which actor of that name it belongs to.
`Part::change` in crank/parts/asks.rs goes by the part's present status.
"""

from _money import *

c = Money("old-handler-debits-successor")


def attempt(t, splits, successor_splits):
    firm, deal = c.on("firm", 0, f"f{t}-"), c.on("deal", 1, f"d{t}-")

    def begin(cash, splits):
        c.must(f"firm/{firm}/open", {"cash": cash})
        if splits:
            c.must(f"firm/{firm}/split")
        assert c.cash(firm) == cash
        time.sleep(1)

    begin(0, splits)
    request = c.begin(f"deal/{deal}/fee", firm, None)
    assert until(
        lambda: any(
            it["method"] == "fee" and it["actor"] == f"firm/{firm}" + "@branch-1" * splits
            for it in c.req("GET", "/v1/tasks")[1]["tasks"]
        ),
        20,
    )
    if splits:
        c.must(f"firm/{firm}/merge")
    closed = c.call(f"firm/{firm}/close")
    assert closed[0] in (200, 409, 422), closed
    if closed[0] != 200:
        print("the destroy was refused:", closed)
        return 5000
    begin(5000, successor_splits)
    c.must(f"deal/{deal}/decide", True)
    outcome = c.outcome(request)
    print(
        f"split={splits}, the successor is split={successor_splits}: {outcome}; the successor has {c.cash(firm)}"
    )
    return c.cash(firm)


if attempt("0", True, False) != 5000:
    end(2, "the control failed")
seen = [attempt("1", False, False), attempt("2", True, True)]
end(0, "no successor was changed") if seen == [5000, 5000] else end(
    1, f"two firms were opened with 5000, and their predecessors' handlers left them {seen}"
)
