// Actors whose values are hard to store, or to keep apart from those that are not stored.

import { actor, ctx, method, overlapping, Table, type u32, view } from "crankworks";

@actor
export class Stall {
  discount = 5;
  stock = new Table<u32, number>();

  constructor() {
    this.stock.set(1, 10);
  }

  @method set([item, count]: [u32, number]): void {
    this.stock.set(item, count);
  }

  @method static rehearse(): unknown {
    const scratch = new Stall();
    for (let item = 9; item > 1; item--) scratch.set([item, 0]);
    return [scratch.stock.take(1), scratch.stock.has(1), [...scratch.stock.keys({ until: 8, reverse: true })]];
  }

  @method static rehearseMuch(): number {
    const { stock } = new Stall();
    for (let item = 0; item < 1000; item++) stock.set(item, 1);
    for (const [item, count] of stock) stock.set(item, count + 1);
    return stock.get(999)!;
  }

  @method show(): unknown {
    return [this, { ...new Stall() }, JSON.parse(JSON.stringify(new Stall()))];
  }

  @method rehearseOnClone(): void {
    Object.assign(Object.create(Stall.prototype), this).set([1, 0]);
  }

  @view all(): [u32, number][] {
    return [...this.stock];
  }
}

type Terms = { kind: "signed"; cents: bigint } | { kind: "amended"; rate: number; previous: Terms };

class Money {
  #cents = 5;
  currency = "usd";

  cents(): number {
    return this.#cents;
  }
}

class Open {
  cents = 5;

  double(): number {
    return 2 * this.cents;
  }
}

@actor
export class Archive {
  terms: Terms = { kind: "signed", cents: 1n };
  seats: { row: number; price: number; owner: string | null }[] = [];
  detail: unknown;
  isBusy = false;
  lock = { isHeld: false };
  days = new Table<string, (string | number)[]>();

  @method amend(): void {
    this.terms = { kind: "amended", rate: 1, previous: this.terms };
  }

  @method lay([count, price]: [u32, number]): void {
    this.seats = Array(count).fill({ row: 1, price, owner: null });
  }

  @method note(which: u32): void {
    const unlisted = [Object.assign([1], { cents: 5 }), Object.defineProperty({}, "cents", { value: 5 }), { [Symbol("cents")]: 5 }];
    this.detail = { paid: [new Open(), new Money(), Object.create({ cents: 5 }), ...unlisted][which] };
  }

  @method @overlapping async takeTurns(): Promise<boolean> {
    this.isBusy = true;
    const turn = ctx.waitUntil(() => !this.isBusy, 1000);
    this.isBusy = false;
    return await turn;
  }

  @method @overlapping async takeTurnsByLock(): Promise<boolean> {
    this.lock.isHeld = true;
    const turn = ctx.waitUntil(() => !this.lock.isHeld, 1000);
    this.lock.isHeld = false;
    return await turn;
  }

  @method @overlapping async append(): Promise<void> {
    const length = this.count();
    await ctx.sleep(1);
    this.days.set("today", Array(length + 100).fill("paid"));
  }

  @view count(): number {
    return this.days.get("today")?.length ?? 0;
  }

  @method @overlapping static async download(): Promise<unknown> {
    const rows = (await ctx.fetch("http://example.com")).json<unknown[]>();
    return [rows.length, rows.at(-1)];
  }

  @view noted(): unknown {
    return this.detail;
  }

  @view read(): void {}
}

@actor
export class Hall {
  prices = new Table<u32, number>();
  owners = new Table<string, string>();
  seats = new Table<[string, u32], { price: number; owner: string }>();

  @method static open([way, count]: [string, u32]): Hall {
    const hall = new Hall();
    hall.lay(way, count);
    return hall;
  }

  private lay(way: string, count: number): void {
    if (way === "texts") for (let seat = 0; seat < count; seat++) this.owners.set("seat number " + seat, "x");
    else if (way === "long") for (let seat = 0, long = "x".repeat(10_000); seat < count; seat++) this.owners.set("s" + seat, long);
    else if (way === "tuples") for (let seat = 0; seat < count; seat++) this.seats.set(["row", seat], { price: 1, owner: "x" });
    else for (let seat = 0; seat < count; seat++) this.prices.set(seat, 10);
    if (way === "adjusted") for (const [seat, price] of this.prices) this.prices.set(seat, price + 1);
    if (way === "read") for (let seat = 0; seat < count; seat++) this.prices.get(seat);
  }
}
