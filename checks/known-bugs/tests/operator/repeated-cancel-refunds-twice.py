#!/usr/bin/env python3
"""After a forced recovery has lost a cancel, the client cancels again, and the escrow is refunded twice. No operator's repair is needed.

A deal on kernel 0 has a firm on kernel 1 take 5 with `applyUndoable`, and sleeps. It is cancelled, and the firm has its 100 again. Kernel 0 loses that cancel, so the deal goes on, as docs/limits.md says.
Its client sees that, and repeats the cancel. That gets 200, the request is `failed`, and the firm has 105. In the control the undo is the app's own, and its repeat is recognised.

Promises: D21, B3 and N144. Takes: a forced recovery that loses a cancel, and a second cancel or a later failure.
Cause: crates/kernel/src/recovery/lost_work.rs, `first_run_of`, matches a message of the escrow only if it is a `Change`. An undo is a `Revert`.
"""

from _clusters import *

SOURCE = """
import { actor, ctx, internal, method, overlapping, view, type u64 } from "crankworks";
@actor({ split: true }) export class Firm {
  n = 100;
  @method static open(cash: u64): Firm { ctx.escrow.deposit({ cash }); return new Firm(); }
  @internal @overlapping async take(): Promise<void> { await ctx.escrow.applyUndoable({ cash: -5 }); }
  @internal charge(): void { ctx.undoBy(ctx.me(Firm).refund(), () => { this.n -= 5; }); }
  @internal refund(): void { this.n += 5; }
  @view escrowed(): u64 { return ctx.escrow.total("cash"); }
  @view control(): number { return this.n; }
}
@actor export class Deal {
  @method @overlapping async run([firm, isEscrowed]: [string, boolean]): Promise<void> {
    if (isEscrowed) await ctx.actor(Firm, firm).take(); else await ctx.actor(Firm, firm).charge();
    await ctx.sleep(600_000);
  }
}
"""
c = Nodes("cancel", nodes=6, kernels=2, extra=["--replicas", "3"]).up(
    built("cancel", SOURCE, "typescript")
)
firms, requests = {name: c.on("firm", 1, name) for name in ("control", "escrowed")}, {}
cash = lambda name: c.read(f"firm/{firms[name]}/{name}")
cancel = lambda name: c.req("POST", f"/v1/requests/{requests[name]}/cancel")[0]
for name, firm in firms.items():
    c.must(f"firm/{firm}/open", 100)
    requests[name] = c.call(
        f"deal/{c.on('deal', 0, name)}/run",
        [firm, name == "escrowed"],
        headers={"Prefer": "respond-async"},
    )[1]["request"]
    assert until(lambda: cash(name) == 95, 10)


def work():
    assert [(cancel(name), cash(name)) for name in firms] == [(200, 100)] * 2


lose_batches(c, work)
assert until(lambda: len(c.req("GET", "/v1/kernels/1/stalled")[1]["stalled"]) >= 2, 40)
time.sleep(8)


def again(name):
    status = cancel(name)
    assert status in (200, 409, 500), status
    print(f"{name}: the second cancel got {status}, and the firm has {cash(name)}")
    return cash(name)


if again("control") != 100:
    end(2, "the control was refunded twice")
end(0, "the firm has its 100") if again("escrowed") == 100 else end(
    1, f"a cancelled request has left its firm with {cash('escrowed')}, where it had 100"
)
