// Copies from before an await that reach a write by way of another function, an object or an array. Each `error:` is
// part of what must be said of its line, and of the other lines nothing may be said.

import { actor, ctx, method, Table, view } from "crankworks";

const pause = () => ctx.sleep(1);

function store(till: Till, name: string, debt: number): void {
  console.log(till.owed.get(name));
  till.owed.set(name, debt + 1); // error: `debt` is stale here
}

@actor
export class Till {
  cash = 0;
  owed = new Table<string, number>();

  @view price(): number {
    return this.cash;
  }

  @method async toAClosure(): Promise<void> {
    const finish = async (cash: number) => {
      await pause();
      console.log(this.cash);
      this.cash = cash + 1; // error: `cash` is stale here: read `this.cash` again
    };
    await finish(this.cash);
  }

  @method async toOthers(id: string): Promise<void> {
    const cash = this.cash, debt = this.owed.get(id) ?? 0;
    this.passOn({ amount: this.cash });
    await pause();
    this.passOn({ amount: cash });
    store(this, id, debt);
  }

  private passOn({ amount }: { amount: number }): void {
    this.finish(amount + 1);
  }

  private finish(sum: number): void {
    console.log(this.cash);
    this.cash = sum; // error: `sum` is stale here
  }

  @method async inContainers(): Promise<void> {
    const box = { cash: 0, fee: 1 }, list: number[] = [], byName = new Map<string, number>();
    box.cash = this.cash;
    list.push(this.cash);
    byName.set("cash", this.cash);
    await pause();
    console.log(this.cash);
    this.cash = box.cash + 1; // error: `box` is stale here
    this.cash = box.fee;
    this.cash = list[0] + 1; // error: `list` is stale here
    this.cash = byName.get("cash")! + 1; // error: `byName` is stale here
    list.forEach((each) => (this.cash = each)); // error: `each` is stale here
  }

  @method inAReaction(): void {
    const { cash } = this;
    void pause().then(() => {
      console.log(this.cash);
      this.cash = cash + 1; // error: `cash` is stale here
    });
  }

  @method async fromAnother(): Promise<void> {
    this.cash = await this.slowSum(); // error: is stale here
  }

  private async slowSum(): Promise<number> {
    const { cash } = this;
    await pause();
    console.log(this.cash);
    return cash + 1;
  }

  @method async fine(amount: number): Promise<void> {
    const before = this.cash, now = () => this.cash;
    await this.setLater({ before, amount });
    this.put(this.cash + before);
    this.put(now() + 1);
    this.add(before);
    this.swap(before, before + 1);
    this.put(await ctx.actor(Till, String(before)).price());
    this.put(await this.ask(before));
    this.put(await this.freshSum());
    await ctx.actor(Till, "other").take(before);
  }

  @method async readInBetween(): Promise<void> {
    const { cash } = this;
    await pause();
    console.log(this.cash);
    await pause();
    this.cash = cash + 1; // error: `cash` is stale here
  }

  @method async readUnderAnotherName(id: string): Promise<void> {
    const debt = this.debtOf(id);
    await pause();
    console.log(this.debtOf(id));
    this.forgive(id, debt);
  }

  private forgive(id: string, debt: number): void {
    this.owed.set(id, debt - 1); // error: `debt` is stale here
  }

  /** Nothing is read again, so a write that would undo another throws. */
  @method async watched(id: string): Promise<void> {
    const debt = this.debtOf(id);
    this.owe(id, debt + 1);
    await pause();
    this.owe(id, debt + 2);
  }

  @method async awaitsTheWrite(): Promise<void> {
    const { cash } = this;
    await this.putAndTell(cash + 1);
  }

  @method async takesAReply(): Promise<void> {
    const reply = await this.askLater(this.cash);
    console.log(this.cash);
    this.put(reply);
  }

  private debtOf(name: string): number {
    return this.owed.get(name) ?? 0;
  }

  private owe(id: string, debt: number): void {
    this.owed.set(id, debt);
  }

  private async putAndTell(cash: number): Promise<void> {
    console.log(this.cash);
    this.cash = cash;
    await pause();
  }

  private async askLater(id: number): Promise<number> {
    await pause();
    return ctx.actor(Till, String(id)).price();
  }

  @method take(cash: number): void {
    this.cash = cash;
  }

  private async setLater(order: { before: number; amount: number }): Promise<void> {
    await pause();
    console.log(order.before, this.cash);
    this.cash = order.amount;
  }

  private put(cash: number): void {
    this.cash = cash;
  }

  private add(more: number): void {
    this.cash = this.cash + more;
  }

  private swap(expected: number, next: number): void {
    if (this.cash === expected) this.cash = next;
  }

  private async ask(id: number): Promise<number> {
    return await ctx.actor(Till, String(id)).price();
  }

  private async freshSum(): Promise<number> {
    await pause();
    return this.cash + 1;
  }
}
