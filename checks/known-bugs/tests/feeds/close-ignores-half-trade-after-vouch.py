"""After a forced recovery has cut a transfer in two, `crank snapshot --close` succeeds and says "No trade was open", while the
incident of that transfer is still listed and the `balances` table holds 300 more cash than there ever was.

Promises: D139 (at a close every asset adds up, or the close fails), N173 (a trade is open until its incidents have ended), and
docs/guide/transfers.md (a close never sees one escrow before a transfer and another after it).
Takes: one `ctx.transfer` between two kernels, and a forced recovery that loses it on one of them. The same goes for a handler that
calls one actor to debit and another to credit, if the first of those calls is the one that crosses to the other kernel.
Cause: crates/kernel/src/recovery/lost_work.rs, `incident_of`. It makes the incident from a new task, which has changed nothing, and
then sets `has_delivery: true`. That switches off the guard in `Incident::may_have_changed_escrow` (admin/incident.rs, "Nobody knows
what lost batches have done"), so inspect/in_flight.rs does not count it. The reply's `has_changed_escrow` is never looked at.
Control: the same recovery, with the transfer made before the lost batches."""

import sys, os

sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)))
from _acct import *


def story(name, trade, is_lost):
    c = Live(name, app(), nodes=6, kernels=2, extra=["--replicas", "3", *FEW_THREADS])
    assert [sorted(c.kernel(k)["wanted"]) for k in (0, 1)] == [[1, 2, 3], [4, 5, 6]]
    ada, deal, bob = c.on("acct", 0, "ada"), c.on("acct", 0, "deal"), c.on("acct", 1, "bob")
    for id in ada, bob:
        assert run(c, id, [O("deposit", n=1000), O("add", n=1)])[0] == 200

    def make():
        r = run(c, deal, trade(ada, bob), n=4)
        assert r[0] == 200, r
        time.sleep(1)

    if not is_lost:
        make()
    assert closed(c, "monday")[1] == 2000
    control = c.req("GET", "/v1/cluster")[1]["control"]["wanted"]
    behind = next((n for n in (1, 2, 3) if n in control), 3)
    others = [n for n in (1, 2, 3) if n != behind]
    time.sleep(3)
    c.stop(behind, sig=signal.SIGTERM)
    time.sleep(2)
    if is_lost:
        make()
    else:
        assert run(c, ada, [O("add", n=1)], n=4)[0] == 200
    c.stop(*others)
    for n in others:
        shutil.rmtree(f"{c.dir}/n{n}")
    c.start(1, 2, 3)
    time.sleep(6)
    if len(set(control) & set(others)) * 2 > len(control):
        assert until(lambda: c.crank("vouch", "--kernel", "2", "--accept-loss")[0] == 0, 40)
    assert (
        until(lambda: c.crank("vouch", "--kernel", "0", "--accept-loss")[0] == 0, 40) and c.ready()
    )
    time.sleep(3)
    listed = c.incidents()
    print(f"{name}: {listed} incidents")
    listed and print(c.crank("incidents", "list")[1][:700])
    said, cash = closed(c, "tuesday")
    print(said[:300], f"\n  cash in its balances: {cash}; on Monday: 2000", flush=True)
    live = sum(c.read(f"acct/{id}/cash", n=4) for id in (ada, bob))
    c.stop()
    return cash, live, listed


transfer = lambda ada, bob: [O("transfer", ids=[ada, bob], n=300)]
calls = lambda ada, bob: [
    O("call", to=bob, sub=[O("undoable", n=-300)]),
    O("call", to=ada, sub=[O("undoable", n=300)]),
]
if story("control", transfer, False)[:2] != (2000, 2000):
    end(2, "the control's close is off")
seen = {
    name: story(name, trade, True) for name, trade in (("transfer", transfer), ("calls", calls))
}
off = {name: cash for name, (cash, _, _) in seen.items() if cash not in (None, 2000)}
if off:
    end(
        1,
        f"a close succeeded with other cash than 2000, while the half trade's incident was listed: {off}",
    )
if all(live == 2000 and not listed for _, live, listed in seen.values()):
    end(2, "the recovery cut no trade in two")
end(0, "no close was given while half a trade stood")
