// An app that has more than a megabyte of objects before any delivery.

import { actor, ctx, method, overlapping } from "crankworks";

const PLACES = Array.from({ length: 20_000 }, (_, number) => ({ number }));

@actor
export class Atlas {
  @method @overlapping async waits(): Promise<number> {
    await ctx.sleep(1);
    return PLACES.length;
  }

  /** Drops more than all its memory, in cycles. */
  @method litters(): void {
    for (let count = 0; count < 10; count++) {
      const cycle = { load: new Uint8Array(8_000_000), itself: {} };
      cycle.itself = cycle;
    }
  }
}
