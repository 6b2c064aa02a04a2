// What would lose a write or a message. Each `error:` is part of what must be said of its line, and of
// the other lines nothing may be said.

import { actor, ctx, method, Table, type u64, view } from "crankworks";

@actor
export class Till {
  cash: u64 = 0n;
  sales: { amount: u64 }[] = [];
  owed = new Table<string, u64>();

  @view price(): u64 {
    return this.cash;
  }

  @method async stale(): Promise<void> {
    const other = ctx.actor(Till, "other");
    this.cash += await other.price(); // error: `this.cash` is read before this one
    this.cash = this.cash + (await other.price()); // error: await into a `const` first
    this.sales.push({ amount: await other.price() }); // error: `this.sales` is read before
    this.owed.set("a", this.owed.get("a")! + (await other.price())); // error: `this.owed` is read before
    const sale = this.sales[0];
    await ctx.sleep(1);
    sale.amount = 0n; // error: `sale` is stale here: read `this.sales[0]` again
    for (const each of this.sales) await other.price(); // error: use `[...this.sales]`
    const all = this.sales;
    while (true) {
      all.pop(); // error: `all` is stale here
      await ctx.sleep(1);
    }
  }

  @method dropped(): void {
    ctx.me(Till).stale(); // error: a call does nothing by itself
    ctx.sleep(1); // error: `await` it
    void ctx.me(Till).stale(); // error: a call does nothing by itself
    this.cash > 0n && ctx.me(Till).stale(); // error: a call does nothing by itself
    ["a"].forEach((id) => ctx.actor(Till, id).stale()); // error: a call does nothing by itself
    ["a"].map((id) => ctx.actor(Till, id).stale()); // error: write `await Promise.all(..)`
    ["a"].forEach((id) => ctx.actor(Till, id).stale().send());
    ["a"].forEach(async (id) => ctx.actor(Till, id).stale());
  }

  helper(): void {}

  @method unmarked(): void {
    this.helper();
    ctx.me(Till).helper().send(); // error: mark it `@internal`
  }

  @view sneaky(): void {
    this.cash++; // error: a view only reads
  }

  @method async fine(): Promise<void> {
    const other = ctx.actor(Till, "other");
    const sale = this.sales[0];
    sale.amount = 1n;
    const before = this.cash;
    this.cash = await other.price();
    this.cash = (await other.price()) + this.cash + before;
    this.owed.set("a", await ctx.actor(Till, String(this.cash)).price());
    for (const each of [...this.sales]) await other.price();
    while (this.cash > 0n) {
      const all = this.sales;
      all.pop();
      await ctx.sleep(1);
    }
    other.dropped().send();
  }
}
