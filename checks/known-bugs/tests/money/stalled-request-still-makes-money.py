"""A stalled request still makes money in two cases that the kernel could see: 100 in escrows becomes 200, and a wallet is refunded twice.

Takes: plain use. In `callee` an escrow is credited with no undo, and then a second callee debits another with an undo, and fails.
In `forward` a callee forwards to the very call that is the charge's undo.
Promise: docs/guide/sdk.md, "A request that stalls leaves two kinds of undo to the operator". These are variants of K23 and K24.
Cause: crates/kernel/src/tasks/undo_order.rs judges only one task's mark and undos, and neither is passed down to a callee.
Controls: the caller fails, or makes the call itself.
"""

from kit import *

SOURCE = """
import { actor, ctx, ensure, type Forward, internal, method, overlapping, type u64, view } from "crankworks";
@actor({ split: true }) export class Firm {
  @method fund(): void { ctx.escrow.deposit({ cash: 100 }); }
  @view cash(): u64 { return ctx.escrow.total("cash"); }
  @internal @overlapping async credit(): Promise<void> { await ctx.escrow.apply({ cash: 100 }); }
  @internal @overlapping async debit(fails: boolean): Promise<void> {
    await ctx.escrow.applyUndoable({ cash: -100 });
    await ctx.sleep(1);
    ensure(!fails, "the payer's check failed");
  }
}
@actor export class Wallet {
  funds = 0;
  @method refund(cents: number): void { this.funds += cents; }
  @view cash(): number { return this.funds; }
  @internal charge(): void { ctx.undoBy(ctx.me(Wallet).refund(100), () => (this.funds -= 100)); }
}
@actor export class Deal {
  @method @overlapping async pay(who: string): Promise<void> {
    await ctx.actor(Firm, `${who}-payee`).credit();
    await ctx.actor(Firm, `${who}-payer`).debit(who === "callee");
    ensure(false, "the next step failed");
  }
  @internal payBack(id: string): Forward<void> { return ctx.actor(Wallet, id).refund(100).forward(); }
  @method @overlapping async regret(id: string): Promise<void> {
    await ctx.actor(Wallet, id).charge();
    if (id === "forward") await ctx.actor(Deal, "desk").payBack(id);
    else await ctx.actor(Wallet, id).refund(100);
    ensure(false, "the next step failed");
  }
}
"""
c = Live("stalled-money", built("deals", SOURCE, "typescript"), nodes=1)


def pay(who: str) -> int:
    c.must(f"firm/{who}-payer/fund")
    assert c.call("deal/d/pay", who)[1]["outcome"] == "stalled"
    return c.read(f"firm/{who}-payer/cash") + c.read(f"firm/{who}-payee/cash") - 100


def regret(way: str) -> int:
    return c.attempt(way, "deal/d/regret", way, 1000)[1]


assert pay("caller") == regret("call") == 0, "a control failed"
made = {"callee": pay("callee"), "forward": regret("forward")}
end(int(any(made.values())), f"the requests have made {made}")
