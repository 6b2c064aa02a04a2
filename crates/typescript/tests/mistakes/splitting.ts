// Mistakes with an escrow. Each `error:` is part of what must be said of its line.

import { actor, ctx, method, overlapping } from "crankworks";

@actor
export class Whole {
  @method @overlapping async sell(): Promise<void> {
    await ctx.escrow.apply({ stock: -1 }); // error: mark its class `@actor({ split: true })`
  }
}

@actor({ split: true })
export class Careless {
  @method @overlapping async sell(): Promise<void> {
    await ctx.escrow.hold({ stock: -1 }); // error: keep it, and `commit` or `release` it
    ctx.escrow.apply({ stock: -1 }); // error: `await` it
    ctx.undone("no"); // error: until it is returned
  }
}

@actor({ split: true }) export class Taken { @method escrow(): void {} } // error: uses the name `escrow`

@actor({ splitAbove: 0.5 }) export class Half {} // error: a whole number
