// A candidate that writes the same, but has lost an isolation and a waiver.

import { actor, ctx, method, overlapping } from "crankworks";

@actor
export class Till {
  paid = 0;

  @method @overlapping async pay(): Promise<void> {
    const paid = this.paid;
    await ctx.sleep(10);
    this.paid = paid + 100;
  }

  @method @overlapping async note(): Promise<void> {
    this.paid++;
    await ctx.sleep(10);
  }
}
