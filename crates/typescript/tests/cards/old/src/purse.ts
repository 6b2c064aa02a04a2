// A part of the kernel's `purses/src/cards.rs`, in TypeScript.

import { actor, ctx, method, overlapping, Table, type u32 } from "crankworks";

type Card = { holder: string; coins: u32 };

@actor
export class Purse {
  cards = new Table<u32, Card>();
  archive = new Table<u32, Card>();

  @method issue(count: u32): void {
    for (let key = 0; key < count; key++) this.cards.set(key, { holder: `holder ${key}`, coins: 100 * (key + 1) });
  }

  /** Waits, and then does something with the first card. */
  @method @overlapping async handle(way: string): Promise<void> {
    await ctx.sleep(100_000);
    if (way === "remove") return this.cards.delete(0);
    if (way === "remove another") return this.cards.delete(1);
    if (way === "purge") return this.archive.delete(9);
    if (way === "archive") return this.archive.set(0, this.cards.take(0)!);
    const first = this.cards.get(0)!, second = this.cards.get(1)!;
    this.cards.set(0, { ...(way === "transfer" ? first : second), coins: first.coins - 30 });
    this.cards.set(1, { ...(way === "transfer" ? second : first), coins: second.coins + 30 });
  }
}
