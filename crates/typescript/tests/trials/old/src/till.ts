// The version that has run.

import { actor, ctx, isolated, method, overlapping } from "crankworks";

@actor
export class Till {
  paid = 0;

  @method @isolated async pay(): Promise<void> {
    const paid = this.paid;
    await ctx.sleep(10);
    this.paid = paid + 100;
  }

  @method @overlapping async note(): Promise<void> {
    ctx.keepOnFailure(() => this.paid++);
    await ctx.sleep(10);
  }
}
