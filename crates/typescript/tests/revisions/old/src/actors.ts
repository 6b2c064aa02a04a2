// The first of two versions, for the kernel's tests of what is under way at a deploy.
import { actor, ctx, internal, isolated, method, Table, type u32, type u64, view } from "crankworks";

@actor({ split: true })
export class Buyer {
  price = 10;

  @method fund(cash: u64): void {
    ctx.escrow.deposit({ cash });
  }

  @method quote(price: number): void {
    this.price = price;
  }

  @method async buy(order: { count: number }): Promise<string> {
    await ctx.escrow.apply({ cash: -this.price * order.count }, { until: Date.now() + 60_000 });
    return `bought at ${this.price}`;
  }

  @method async pay(cash: number): Promise<void> {
    await ctx.escrow.apply({ cash: -cash }, { until: Date.now() + 60_000 });
  }
}

@actor
export class Book {
  rows = new Table<u32, number>();

  @method fill([from, to]: [u32, u32]): void {
    for (let key = from; key < to; key++) this.rows.set(key, 1);
  }

  @method count(): number {
    return this.rows.values().reduce((count) => count + 1, 0);
  }

  @method async countOf(book: string): Promise<number> {
    return await ctx.actor(Book, book).count();
  }
}

@actor
export class Room {
  guests: string[] = [];

  @method add(guest: string): void {
    this.guests.push(guest);
  }

  @method @isolated async reserve(): Promise<number> {
    const before = this.guests.length;
    await ctx.sleep(60_000);
    this.guests.push("bob");
    return before;
  }

  @method count(): number {
    return this.guests.length;
  }

  @method async countAsync(): Promise<number> {
    return this.guests.length;
  }
}

@actor
export class Bank {
  total = 0;

  @method async charge(cash: number): Promise<void> {
    this.total += cash;
  }

  @method chargeLater(): void {
    ctx.after(60_000, ctx.me(Bank).charge(7));
  }

  @method collectLater(bank: string): void {
    ctx.after(60_000, ctx.me(Bank).collect(bank));
  }

  @internal async collect(bank: string): Promise<void> {
    await ctx.actor(Bank, bank).charge(7);
  }

  @view charged(): number {
    return this.total;
  }
}
