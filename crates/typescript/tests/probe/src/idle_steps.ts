// Steps that keep one change between two of their own, or that change nothing but an order.

import { actor, ctx, Failure, internal, method, overlapping, Table, view } from "crankworks";

interface Books {
  cash: number;
  tries: number;
  queue: string[];
  lots: { id: string; cash: number }[];
  offer: { kind: "bid"; price: number } | { kind: "ask"; price: number; size: number };
  marks: Record<string, number>;
  memo?: string;
}

const opening = (): Books => ({ cash: 0, tries: 0, queue: [], lots: ["a", "b"].map((id) => ({ id, cash: 0 })), offer: { kind: "bid", price: 1 }, marks: { a: 0, b: 0 } });

const CHANGES: Record<string, (books: Books) => unknown> = {
  debit: (it) => (it.cash -= 100),
  back: (it) => (it.cash += 100),
  half: (it) => (it.cash -= 50),
  count: (it) => it.tries++,
  push: (it) => it.queue.push(`${it.queue.length}`),
  shift: (it) => it.queue.shift(),
  draw: (it) => it.lots.find((lot) => lot.id === "a")!.cash--,
  repay: (it) => it.lots.find((lot) => lot.id === "a")!.cash++,
  sort: (it) => it.lots.reverse(),
  buy: (it) => it.lots.push({ id: "c", cash: 0 }),
  sell: (it) => it.lots.pop(),
  levy: (it) => it.lots.map((lot) => lot.cash--),
  unset: (it) => (it.memo = undefined),
  stray: (it) => Object.assign(it, { stray: 1 }),
  strayInUnion: (it) => Object.assign(it.offer, { size: 1 }),
  changeInUnion: (it) => it.offer.price++,
  mark: (it) => (it.marks.c = 0),
  turn: (it) => delete it.marks.a && (it.marks.a = 0),
};

@actor
export class Tab {
  books = opening();
  refunds = 0;
  rows = new Table<string, Books>();

  @method fill(count: number): void {
    for (let nth = 0; nth < count; nth++) this.books.marks[`a rather long name for a symbol, ${nth}`] = nth;
    this.rows.set("", this.books);
  }

  @method @overlapping async regret(step: [string, string]): Promise<void> {
    await ctx.me(Tab).take(step);
    throw new Failure("no, after all");
  }

  @internal take([place, changes]: [string, string]): void {
    const change = (name: string) => {
      const books = place === "row" ? this.rows.get("")! : this.books;
      CHANGES[name](books);
      if (place === "row") this.rows.set("", books);
    };
    const take = (name: string) => (name.startsWith("+") ? ctx.keepOnFailure(() => change(name.slice(1))) : change(name));
    const takeAll = () => changes.split(" ").forEach(take);
    if (place === "bare") takeAll();
    else ctx.undoBy(ctx.me(Tab).refund(), takeAll);
  }

  @internal refund(): void {
    this.books.cash += 100;
    this.refunds++;
  }

  @view refunded(): number {
    return this.refunds;
  }

  @method takeSteps(count: number): void {
    for (let nth = 0; nth < count; nth++) ctx.undoBy(ctx.me(Tab).refund(), () => this.books.marks.a++);
  }

  @view cash(): number {
    return this.books.cash + this.rows.get("")!.cash;
  }
}

/** Keeps something for each of many lots. */
@actor
export class Shelf {
  lots: { id: string; cash: number }[] = [];
  tries = 0;
  refunds = 0;
  notes = new Table<string, number>();

  @method fill(count: number): void {
    for (let nth = 0; nth < count; nth++) this.lots.push({ id: `lot${nth}`, cash: 0 });
  }

  @method @overlapping async regret(changes: string): Promise<void> {
    await ctx.me(Shelf).take(changes.split(" "));
    throw new Failure("no, after all");
  }

  /** Makes the changes for each lot. */
  @internal take(changes: string[]): void {
    const change = (lot: { id: string; cash: number }, name: string) => {
      const debit = () => lot.cash--;
      const meter = {
        get next() {
          return debit();
        },
      };
      if (name === "debit") debit();
      if (name === "back") lot.cash++;
      if (name === "throw") throw new RangeError();
      if (name === "+event") ctx.keepOnFailure(() => ctx.emit("charged", { id: `${lot.id}!`, of: this.lots.length }));
      if (name === "+row") ctx.keepOnFailure(() => this.notes.set(lot.id, Math.abs(lot.cash)));
      if (name === "+send") ctx.keepOnFailure(() => ctx.me(Shelf).fill(0).send());
      if (name === "+count") ctx.keepOnFailure(() => this.tries++);
      if (name === "+debit") ctx.keepOnFailure(() => ctx.emit("charged", lot.cash--));
      if (name === "+helper") ctx.keepOnFailure(() => ctx.emit("charged", debit()));
      if (name === "+getter") ctx.keepOnFailure(() => ctx.emit("charged", meter.next));
      if (name === "+pattern") ctx.keepOnFailure(() => ([lot.cash] = [7]));
    };
    try {
      ctx.undoBy(ctx.me(Shelf).refund(), () => {
        for (const lot of this.lots) for (const name of changes) change(lot, name);
      });
    } catch (error) {
      if (!(error instanceof RangeError)) throw error;
    }
  }

  @internal refund(): void {
    this.refunds++;
  }

  @view refunded(): number {
    return this.refunds;
  }
}
