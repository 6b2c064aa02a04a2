// Objects of the state whose getters cannot be frozen. Each `error:` is part of what must be said of its line, and of
// the other lines nothing may be said.

import { actor, ctx, isolated, method, Table } from "crankworks";

class Roll {
  #count = 0;
  get count(): number {
    return this.#count;
  }
}

@actor
export class Club {
  roll = { count: 0 };
  earlier: { count: number }[] = [];
  rolls = new Table<string, { count: number }>();

  @method @isolated async stores(): Promise<void> {
    const roll = new Roll();
    this.roll = roll; // error: put a plain copy
    this.earlier.push(roll); // error: `count` is a getter
    this.roll = { count: roll.count };
    this.rolls.set("first", roll);
    await ctx.sleep(1);
  }

  @method neverWaits(): void {
    this.roll = new Roll();
  }
}
