// The kernel's `purses/src/trials.rs` in TypeScript, and a queue whose tickets gain fields.

import { actor, ctx, internal, method, overlapping, Table } from "crankworks";

@actor
export class Purse {
  enabled = false;
  owners: string[] = [];

  @method disable(): void {
    this.enabled = false;
  }

  @method check(): boolean {
    return this.owners.length > 0 || this.enabled;
  }

  @method @overlapping async countLater(): Promise<number> {
    await ctx.sleep(100_000);
    return this.owners.length;
  }
}

interface Ticket {
  seats?: number | null;
}

@actor
export class Queue {
  waiting: Record<string, Ticket> = {};
  sold = new Table<string, Ticket>();

  @method demote(name: string): void {
    delete this.waiting[name];
    this.waiting[name] = { seats: null };
  }

  @method resell(name: string): void {
    this.sold.set(name, { seats: 2 });
  }
}

@actor
export class Deck {
  cards = new Table<string, { days: number }>();
  heard: string[] = [];

  @method age(): void {
    for (const [name, card] of this.cards) this.cards.set(name, { days: card.days + 1 });
  }

  @internal amend(change: { limit?: number; shares?: Record<string, number> }): void {
    this.heard.push(`old ${JSON.stringify(change)}`);
  }
}

@actor({ vats: 4, beside: Deck })
export class Hand {
  cards = new Table<string, { cents: number }>();

  @method charge(): void {
    this.cards.set("a", { cents: 2 });
  }

  @method chargeSoon(): void {
    ctx.after(1, ctx.me(Hand).charge());
  }
}
