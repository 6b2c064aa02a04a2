// Steps that keep one change between two of their own, or that change nothing but an order.

import { actor, ctx, Failure, internal, method, overlapping, Table, view } from "crankworks";

interface Books {
  cash: number;
  tries: number;
  queue: string[];
  lots: { id: string; cash: number }[];
  marks: Record<string, number>;
  memo?: string;
}

const opening = (): Books => ({ cash: 0, tries: 0, queue: [], lots: ["a", "b"].map((id) => ({ id, cash: 0 })), marks: { a: 0, b: 0 } });

const CHANGES: Record<string, (books: Books) => unknown> = {
  debit: (it) => (it.cash -= 100),
  back: (it) => (it.cash += 100),
  half: (it) => (it.cash -= 50),
  fee: (it) => it.cash--,
  count: (it) => it.tries++,
  push: (it) => it.queue.push(`${it.queue.length}`),
  shift: (it) => it.queue.shift(),
  draw: (it) => it.lots.find((lot) => lot.id === "a")!.cash--,
  repay: (it) => it.lots.find((lot) => lot.id === "a")!.cash++,
  sort: (it) => it.lots.reverse(),
  buy: (it) => it.lots.push({ id: "c", cash: 0 }),
  unset: (it) => (it.memo = undefined),
  stray: (it) => Object.assign(it, { stray: 1 }),
  mark: (it) => (it.marks.c = 0),
  turn: (it) => delete it.marks.a && (it.marks.a = 0),
};

@actor
export class Tab {
  books = opening();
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
    ctx.undoBy(ctx.me(Tab).refund(), () => changes.split(" ").forEach(take));
  }

  @internal refund(): void {
    this.books.cash += 100;
  }

  @method takeSteps(count: number): void {
    for (let nth = 0; nth < count; nth++) ctx.undoBy(ctx.me(Tab).refund(), () => this.books.marks.a++);
  }

  @view cash(): number {
    return this.books.cash + this.rows.get("")!.cash;
  }
}
