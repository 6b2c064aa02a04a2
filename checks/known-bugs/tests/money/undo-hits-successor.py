"""An undo of a destroyed actor runs on the next actor of that name. It destroyed a wallet with 500 confirmed, and gave another one 100.

1. A request opens wallet w, whose constructor registers `close` as its undo (the form in docs/guide/typescript.md), and waits.
   w is closed. Somebody else opens w with 500, and gets 200. The first request is cancelled, with a 200. The new wallet is gone.
2. A request charges w 100, with `undo_by(add(100))`, and waits. w is closed, and opened anew with 500. After the cancel it has 600.
Both requests end as `failed`, and there is no incident. Timers and the escrow's undos are kept from a successor, but these are not.

Promise: D116 ("An actor that is destroyed leaves nothing that can act on its successor"), and B3 and D125.
Takes: plain use. A name is used again after `ctx.destroy()`, while a request that has an undo for it is still open.
Cause: crates/kernel/src/tasks/undo.rs. An `Undo` has only the actor's name, and `send_wave` in crank/unwind.rs sends it to whoever has that name.
"""

from _money import *

c = Money("undo-hits-successor")


def attempt(t, method, late):
    """The wallet is closed and opened again: after the cancel, or with `late` before it."""
    if method == "charge":
        c.must(f"wallet/{t}/open", 100)
    request = c.begin(f"deal/{t}/{method}", [t, 0] if method == "charge" else t)

    def finish():
        c.cancel(request)
        c.must(f"deal/{t}/decide", False)
        return c.outcome(request)[0]

    if not late:
        outcome = finish()
    closed = c.call(f"wallet/{t}/close")
    assert closed[0] in (200, 409, 422), closed
    if late and closed[0] != 200:
        print(f"{method}: the destroy was refused: {closed}")
        return 500
    c.must(f"wallet/{t}/open", 500)
    if late:
        outcome = finish()
    r = c.req("GET", f"/v1/actors/wallet/{t}/funds")
    assert r[0] == 200 or "does not exist" in str(r[1]), r
    has = r[1]["result"][0] if r[0] == 200 else "nothing: it does not exist"
    print(
        f"{method}, cancelled {'after' if late else 'before'} the new wallet was opened: {outcome}; that wallet has {has}; {c.incidents()} incidents"
    )
    return has


if [attempt("w0", "enrol", False), attempt("w1", "charge", False)] != [500, 500]:
    end(2, "the control failed")
seen = [attempt("w2", "enrol", True), attempt("w3", "charge", True)]
end(0, "both new wallets have their 500") if seen == [500, 500] else end(
    1, f"two new wallets were opened with 500. Their predecessors' undos left them with {seen}"
)
