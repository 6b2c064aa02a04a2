"""A `failed` request makes money: a TypeScript wallet of 30 declines a charge of 100, and then has 130. There is no incident.

Takes: plain use. The step debits, counts the overdraft in another field inside `keepOnFailure`, and takes the debit back.
Promise: N24, B3, D3. This is a variant of ts-idle-step-still-undone.
Cause: crates/typescript/sdk/undo.ts judges all fields together at each `keepOnFailure` that changes one, and not each field over the whole step.
Control: the same step without the count.
"""

from kit import *

SOURCE = """
import { actor, ctx, ensure, internal, method, overlapping, view } from "crankworks";
@actor export class Wallet {
  funds = 0;
  tries = 0;
  @method refund(cents: number): void { this.funds += cents; }
  @view cash(): number { return this.funds; }
  @internal charge(): void {
    ctx.undoBy(ctx.me(Wallet).refund(100), () => {
      this.funds -= 100;
      if (this.funds >= 0) return;
      if (ctx.id !== "control") ctx.keepOnFailure(() => this.tries++);
      this.funds += 100;
    });
  }
  @method @overlapping async collect(id: string): Promise<void> {
    await ctx.actor(Wallet, id).charge();
    ensure(false, "the next step failed");
  }
}
"""
c = Live("ts-kept-field", built("wallets", SOURCE, "typescript"), nodes=1)
assert c.attempt("control", "wallet/shop/collect", "control", 30) == CLEAN, "the control failed"
seen = c.attempt("counted", "wallet/shop/collect", "counted", 30)
end(int(seen != CLEAN), f"the outcome, the gain and the incidents are {seen}")
