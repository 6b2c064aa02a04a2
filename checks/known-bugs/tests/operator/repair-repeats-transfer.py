#!/usr/bin/env python3
"""After a forced recovery, the manual's first repair of a lost call makes its transfer a second time, and is not refused.

A desk on kernel 1 calls a deal on kernel 0, which moves 5 between two firms on kernel 1. Kernel 0 loses those batches. The operator finds the incident "what it did there is gone", and
makes that exact call again. docs/operations/recovery.md says: "On that first attempt, what it had already passed on is not run twice". But the payer has now paid 10.
In the control the deal moves the 5 by two ordinary calls, and they are recognised.

Promises: N145 and N147. Takes: a forced recovery, and an app that uses `ctx.transfer`.
Cause: crates/kernel/src/recovery/lost_work.rs, `list_orphaned`, keeps no lineage for a message of the escrow, and a transfer's sides are such messages. So they are never recognised.
`may_repeat` in commands/remedy.rs still takes the repair for one that will be.
"""

from _clusters import *

SOURCE = """
import { actor, ctx, internal, method, overlapping, view, type u64 } from "crankworks";
@actor({ split: true, movedBy: ["deal"] }) export class Firm {
  @method static open(cash: u64): Firm { ctx.escrow.deposit({ cash }); return new Firm(); }
  @internal @overlapping async change(cash: number): Promise<void> { await ctx.escrow.applyUndoable({ cash }); }
  @view cash(): u64 { return ctx.escrow.total("cash"); }
}
@actor export class Deal {
  @internal @overlapping async settle([from, to, byTransfer]: [string, string, boolean]): Promise<void> {
    if (byTransfer) return await ctx.transfer([{ type: Firm, from, to, asset: "cash", amount: 5 }]);
    await ctx.me(Deal).leg([from, -5]);
    await ctx.me(Deal).leg([to, 5]);
  }
  @internal @overlapping async leg([firm, cash]: [string, number]): Promise<void> { await ctx.actor(Firm, firm).change(cash); }
}
@actor export class Desk {
  @method @overlapping async order([deal, terms]: [string, [string, string, boolean]]): Promise<void> { await ctx.actor(Deal, deal).settle(terms); }
}
"""
c = Nodes("transfer", nodes=6, kernels=2, extra=["--replicas", "3"]).up(
    built("transfer", SOURCE, "typescript")
)
cases = {
    name: (
        c.on("deal", 0, name),
        [c.on("firm", 1, name + "-payer"), c.on("firm", 1, name + "-payee"), name == "transfer"],
    )
    for name in ("control", "transfer")
}
cash = lambda name: [c.read(f"firm/{firm}/cash") for firm in cases[name][1][:2]]
for _, (payer, payee, _) in cases.values():
    c.must(f"firm/{payer}/open", 100)
    c.must(f"firm/{payee}/open", 0)


def work():
    for name in cases:
        c.must(f"desk/{c.on('desk', 1, name)}/order", cases[name])
        assert cash(name) == [95, 5]


lose_batches(c, work)


def repair(name):
    deal, terms = cases[name]
    it = until(
        lambda: [
            it
            for it in c.req("GET", "/v1/kernels/1/stalled")[1]["stalled"]
            if (it["invocation"]["id"], it["invocation"]["method"]) == (deal, "settle")
        ],
        60,
    )[0]
    assert cash(name) == [95, 5]
    code, said = c.crank(
        "incidents", "call", f"1:{it['number']}", f"deal/{deal}", "settle", json.dumps(terms)
    )
    time.sleep(3)
    assert code == 0 or "repeat" in said, said
    print(
        f"{name}: the incident says `{it['detail']}`; the repair said `{said[:100]}`; the firms have {cash(name)}"
    )
    return cash(name)


if repair("control") != [95, 5]:
    end(2, "the control paid twice")
end(0, "the transfer was made once") if repair("transfer") == [95, 5] else end(
    1,
    f"the first repair made a transfer of 5 again: the firms have {cash('transfer')}, not [95, 5]",
)
