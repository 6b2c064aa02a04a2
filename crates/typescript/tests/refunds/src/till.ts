// Refunds that a transaction sends for, as `crates/kernel/tests/kernel/open_undos.rs` tries them.

import { actor, ctx, method, overlapping } from "crankworks";

@actor
export class Till {
  notes = 0;

  /** Charges, and after a failure has a transaction call the till `clerk`. */
  @method @overlapping async order(clerk: string): Promise<void> {
    try {
      await ctx.fetch("http://shop/charge", { method: "POST", timeoutMs: 1000 });
    } catch {
      await ctx.me(Till).cancel(clerk);
    }
  }

  @method async cancel(clerk: string): Promise<void> {
    await ctx.actor(Till, clerk).note();
  }

  @method note(): void {
    this.notes++;
    ctx.me(Till).refund().send();
  }

  @method @overlapping async refund(): Promise<void> {
    await ctx.fetch("http://shop/refund", { method: "POST" });
  }
}
