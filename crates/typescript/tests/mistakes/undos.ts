// The forms of undo that were removed. Each `error:` is part of what must be said of its line.

import { actor, ctx, isolated, method } from "crankworks";

@actor
export class Wallet {
  @method refund(): void {}

  @method @isolated async pay(): Promise<void> {
    const me = ctx.me(Wallet), options = { body: "", undo: me.refund() };
    ctx.undo(me.refund()); // error: write `ctx.undoBy(
    await me.pay().undoWith(me.refund()); // error: have that actor's method register its undo
    await ctx.fetch("https://pay.example", { undo: me.refund() }); // error: { undoBy: .. }
    await ctx.fetch("https://pay.example", options); // error: { undoBy: .. }
  }
}
