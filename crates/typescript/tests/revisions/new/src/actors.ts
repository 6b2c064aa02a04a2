// The second of two versions, for the kernel's tests of what is under way at a deploy.
import { actor, ctx, isolated, method, type Migration, migrations, overlapping, Table, type u32, type u64, view } from "crankworks";

@actor({ split: true, retired: ["pay"] })
export class Buyer {
  price = 10;

  @method fund(cash: u64): void {
    ctx.escrow.deposit({ cash });
  }

  @method quote(price: number): void {
    this.price = price;
  }

  @method async buy(order: { count: number; maxPrice?: number }): Promise<string> {
    if (this.price > (order.maxPrice ?? Infinity)) return "declined";
    await ctx.escrow.apply({ cash: -this.price * order.count }, { until: Date.now() + 60_000 });
    return `bought at ${this.price}`;
  }
}

export const boxed: Migration<number, { pages: number }> = { up: (pages) => ({ pages }), down: ({ pages }) => pages, oldWrites: {} };

@actor
export class Book {
  @migrations(boxed) rows = new Table<u32, { pages: number }>();

  @method fill([from, to]: [u32, u32]): void {
    for (let key = from; key < to; key++) this.rows.set(key, { pages: 1 });
  }

  @method count(): number {
    return this.rows.values().reduce((count) => count + 1, 0);
  }

  @method async countOf(book: string): Promise<number> {
    return await ctx.actor(Book, book).count();
  }
}

export const withBeds: Migration<{ guests: string[] }, { guests: string[]; beds: number }> = {
  up: (room) => ({ ...room, beds: 2 }),
  down: ({ guests }) => ({ guests }),
  oldWrites: { merge: (stored, written) => ({ ...stored, ...written }) },
};

@actor
@migrations(withBeds)
export class Room {
  guests: string[] = [];
  beds = 2;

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

@actor({ retired: ["collectLater", "collect"] })
export class Bank {
  total = 0;

  /** It has become a workflow, and takes a fee. */
  @method @overlapping async charge(cash: number): Promise<void> {
    await ctx.sleep(1);
    this.total += cash + 1;
  }

  @method chargeLater(): void {
    ctx.after(60_000, ctx.me(Bank).charge(7));
  }

  @view charged(): number {
    return this.total;
  }
}
