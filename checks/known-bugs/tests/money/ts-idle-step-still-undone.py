"""A `failed` request makes money: a TypeScript wallet of 30 has 130 after a step that left it as it was. There is no incident.

Takes: plain use. In `noted`, the step debits, emits a kept event since that overdraws, and takes the debit back.
In `reordered` and `row`, it writes a record back with equal members in another order.
Promise: N24, B3, D3. These are variants of ts-idle-step-is-undone.
Cause: crates/typescript/sdk/undo.ts. `keepOnFailure` sets `hasChangedFields` for good, even if it touches no field. And values are compared
by their bytes, which follow a record's order of insertion.
Control: `noted` without its event.
"""

from kit import *

SOURCE = """
import { actor, ctx, ensure, internal, method, overlapping, Table, view } from "crankworks";

@actor
export class Wallet {
  funds = 30;
  limits: Record<string, number> = { day: 1, week: 2 };
  plans = new Table<string, Record<string, number>>();
  @method plan(): void { this.plans.set("main", { day: 1, week: 2 }); }
  @internal refund(): void { this.funds += 100; }
  @internal charge(how: string): void {
    ctx.undoBy(ctx.me(Wallet).refund(), () => {
      this.funds -= 100;
      if (this.funds >= 0) return;
      if (how === "noted") ctx.keepOnFailure(() => ctx.emit("declined", 100));
      if (how === "reordered") this.limits = { week: 2, day: 1 };
      if (how === "row") this.plans.set("main", { week: 2, day: 1 });
      this.funds += 100;
    });
  }
  @method @overlapping async bill(how: string): Promise<void> {
    await ctx.actor(Wallet, how).charge(how);
    ensure(false, "it cannot pay");
  }
  @view cash(): number { return this.funds; }
}
"""
c = Live("idle-step", built("wallets", SOURCE, "typescript"), nodes=1)


def attempt(how: str) -> int:
    c.must(f"wallet/{how}/plan")
    assert c.call("wallet/shop/bill", how)[1]["outcome"] == "failed"
    return c.read(f"wallet/{how}/cash")


assert attempt("plain") == 30, "the control failed"
seen = {how: attempt(how) for how in ("noted", "reordered", "row")}
end(int(set(seen.values()) != {30}), f"wallets of 30 have {seen}")
