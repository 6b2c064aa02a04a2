"""K60. The books balance and no amount is on its way, yet every close fails with `trades_open`, also after a restart.

Promise: D139 and N172 (the day can be closed).
Takes: no fault. One handler makes a transfer, and then sets a timer that moves nothing: a reminder in 30 days.
`crank tasks` and `crank incidents`, to which the error points, list nothing. A cancel gives `already_ended`.
Cause: crates/kernel/src/inspect/in_flight.rs counts all that follows a change as an open trade, even after a transfer, whose legs add up to 0.
Control: the timer is set before the transfer."""

import sys, os

sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)))
from _acct import *


def story(name, order):
    c = Live("k60", app(), nodes=3, kernels=2, extra=FEW_THREADS)
    ada, bob = c.on("acct", 0, "ada"), c.on("acct", 1, "bob")
    for id in ada, bob:
        assert run(c, id, [O("deposit", n=1000), O("add", n=1)])[0] == 200
    r = run(
        c,
        "deal",
        [
            O("transfer", ids=[ada, bob], n=100),
            O("timer", ms=30 * 86400000, sub=[O("emit", s="reminder")]),
        ][::order],
    )
    assert r[0] == 200, r
    assert [c.read(f"acct/{id}/cash") for id in (ada, bob)] == [900, 1100]
    tries = [close(c) for _ in range(5)]
    c.stop()
    c.start()
    assert c.ready()
    tries += [close(c) for _ in range(5)]
    print(
        f"{name}: {[it[0] for it in tries]}; {c.crank('tasks')[1]}; {c.incidents()} incidents; a cancel gives",
        c.req("POST", f"/v1/requests/{r[1]['request']}/cancel", {})[1].get("code"),
    )
    c.stop()
    return [it[0] for it in tries]


if 200 not in story("control", -1):
    end(2, "the control cannot close")
seen = story("timer after the transfer", 1)
if 200 in seen:
    end(0, "the day was closed")
end(
    1,
    f"{seen.count(409)} closes of 10 failed with trades_open, for a reminder that is due in 30 days",
) if 409 in seen else end(2, seen)
