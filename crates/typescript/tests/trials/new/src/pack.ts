// Rows that travel in replies. The new version adds an optional field to a card, and migrates a token.

import { actor, ctx, type Forward, internal, method, type Migration, migrations, overlapping, Table, view } from "crankworks";

interface Card {
  cents: number;
  frozen?: boolean;
}

interface Token {
  coins: number;
  isFrozen: boolean;
}

const frozenTokens: Migration<{ coins: number }, Token> = {
  up: ({ coins }) => ({ coins, isFrozen: false }),
  down: ({ coins }) => ({ coins }),
  oldWrites: { merge: (stored, { coins }) => ({ ...stored, coins }) },
};

@actor
export class Pack {
  cards = new Table<string, Card>();
  @migrations(frozenTokens) tokens = new Table<string, Token>();

  @method fill(frozen: boolean): void {
    this.cards.set("a", { cents: 100, frozen: frozen || undefined });
    this.tokens.set("a", { coins: 100, isFrozen: frozen });
  }

  /** Asks so many further handlers for them. */
  @internal @overlapping async give(relays: number): Promise<{ card: Card; tokens: Token[] }> {
    if (relays > 0) return await ctx.me(Pack).give(relays - 1);
    return { card: this.cards.get("a")!, tokens: [this.tokens.get("a")!] };
  }

  @view rows(): { card: Card; tokens: Token[] } {
    return { card: this.cards.get("a")!, tokens: [...this.tokens.values()] };
  }

  @method @overlapping async ask([pack, way]: [string, string]): Promise<number> {
    await ctx.sleep(1000);
    const source = ctx.actor(Pack, pack), relays = Number(way === "relayed");
    const [{ card, tokens }] = await Promise.all([way.startsWith("viewed") ? source.rows() : source.give(relays), source.count()]);
    if (way === "late") await ctx.sleep(0);
    if (way.endsWith("token")) this.tokens.set("a", tokens[0]);
    else if (!way.endsWith("look")) this.cards.set("a", card);
    return card.cents;
  }

  @method @overlapping async appraise(keeps: boolean): Promise<void> {
    const card = await ctx.actor(Pack, "other").echo(this.cards.get("a")!);
    if (keeps) this.cards.set("b", card);
  }

  @method passOn(): Forward<void> {
    return ctx.actor(Pack, "other").keep(this.cards.get("a")!).forward();
  }

  @internal keep(card: Card): void {
    this.cards.set("a", card);
  }

  @view echo(card: Card): Card {
    return card;
  }

  @method addSpare(): void {
    if (this.cards.has("a")) this.cards.set("b", { cents: 100 });
  }

  @view count(): number {
    return [...this.cards.keys(), ...this.tokens.keys()].length;
  }
}
