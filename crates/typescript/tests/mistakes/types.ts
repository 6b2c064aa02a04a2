// What TypeScript itself refuses. Each `error:` is part of what must be said of its line.

import { readFileSync } from "node:fs"; // error: actors have no files
import { actor, ctx, method, overlapping, type u64 } from "crankworks";

@actor
export class Till {
  cash: u64 = 0n;

  @method add(amount: u64): u64 {
    return (this.cash += amount);
  }

  @method @overlapping async misuse(): Promise<void> {
    await ctx.actor(Till, "other").add("five"); // error: not assignable to parameter of type 'u64'
    await ctx.actor(Till, "other").add(5); // error: write `5n`
    await ctx.actor(Till, "other").subtract(5n); // error: 'subtract' does not exist
    this.cash = ctx.actor(Till, "other").add(5n); // error: no result until it is awaited
    this.cash += 1; // error: write `5n`
    performance.now(); // error: use `Date.now()`, which is the batch's time
    setTimeout(() => {}, 5); // error: `await ctx.sleep(ms)`
    crypto.randomUUID(); // error: use `Math.random()`
    await fetch("somewhere"); // error: actors have no sockets
  }
}
