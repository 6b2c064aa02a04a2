// What would lose a write or a message. Each `error:` is part of what must be said of its line, and of
// the other lines nothing may be said.

import { actor, ctx, method, overlapping, Table, type u64, view } from "crankworks";

async function charge(till: Till): Promise<void> {
  till.cash += await ctx.actor(Till, "other").price(); // error: `till.cash` is read before this one
}

@actor
export class Till {
  cash: u64 = 0n;
  sales: { amount: u64 }[] = [];
  owed = new Table<string, u64>();

  @view price(): u64 {
    return this.cash;
  }

  @method @overlapping async stale(): Promise<void> {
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

  @method @overlapping async inPatterns(): Promise<void> {
    const { sales, cash, owed } = this;
    const [first] = this.sales;
    const [...copy] = this.sales;
    await ctx.sleep(1);
    this.sales = [...sales]; // error: `sales` is stale here: read `this.sales` again
    first.amount = 0n; // error: `first` is stale here
    owed.set(String(copy.length), cash);
  }

  @method @overlapping async compared(): Promise<void> {
    const old = this.sales[0].amount;
    await ctx.sleep(1);
    if (this.sales[0].amount === old) this.sales[0].amount = old + 1n;
  }

  @method @overlapping async answered(): Promise<void> {
    const price = await ctx.actor(Till, String(this.cash)).price();
    await ctx.sleep(1);
    if (price > this.cash) this.cash = price;
  }

  @method @overlapping async waitsElsewhere(): Promise<void> {
    const sale = this.sales[0], old = this.sales[0].amount;
    if (old === 0n) return await ctx.sleep(1);
    if (old === 1n) {
      await ctx.sleep(1);
      return;
    }
    sale.amount = 0n;
    if (old === 2n) await ctx.sleep(1);
    else this.sales[0].amount = old + 1n;
    sale.amount = 0n; // error: `sale` is stale here
  }

  @method kept(): void {
    const price = ctx.me(Till).price(); // error: a call does nothing by itself
    const prices = ["a"].map((id) => ctx.actor(Till, id).price()); // error: write `await Promise.all(..)`
    const calls = [];
    calls.push(ctx.me(Till).price()); // error: write `await Promise.all(..)`
    const used = ctx.me(Till).price(), all = [];
    all.push(used);
    all.forEach((call) => call.send());
  }

  @method @overlapping dropped(): void {
    ctx.me(Till).stale(); // error: a call does nothing by itself
    ctx.sleep(1); // error: `await` it
    void ctx.me(Till).stale(); // error: a call does nothing by itself
    this.cash > 0n && ctx.me(Till).stale(); // error: a call does nothing by itself
    ["a"].forEach((id) => ctx.actor(Till, id).stale()); // error: a call does nothing by itself
    ["a"].map((id) => ctx.actor(Till, id).stale()); // error: write `await Promise.all(..)`
    const poke = (id: string) => ctx.actor(Till, id).stale();
    ["a"].forEach(poke); // error: a call does nothing by itself
    ["a"].forEach((id) => ctx.actor(Till, id).stale().send());
    ["a"].forEach(async (id) => ctx.actor(Till, id).stale());
  }

  @method @overlapping async waitsInAStep(): Promise<void> {
    await ctx.undoBy(ctx.me(Till).kept(), () => ctx.actor(Till, "other").kept()); // error: cannot wait
    await ctx.keepOnFailure(async () => (await ctx.sleep(1), this.cash++)); // error: cannot wait
  }

  helper(): void {}

  @method unmarked(): void {
    this.helper();
    ctx.me(Till).helper().send(); // error: mark it `@internal`
  }

  @view sneaky(): void {
    this.cash++; // error: a view only reads
  }

  @method @overlapping async fine(): Promise<void> {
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
