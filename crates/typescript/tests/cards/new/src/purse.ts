// The next version of `../../old`, which can freeze a card.

import { actor, method, type Migration, migrations, Table, type u32, view } from "crankworks";

type Card = { holder: string; coins: u32 };
type NewCard = { card: Card; isFrozen: boolean };

const frozenCards: Migration<Card, NewCard> = {
  up: (card, replaced) => ({ card, isFrozen: replaced?.isFrozen ?? false }),
  down: ({ card }) => card,
};

@actor({ retired: ["issue", "handle"] })
export class Purse {
  @migrations(frozenCards) cards = new Table<u32, NewCard>();
  archive = new Table<u32, Card>();

  @method freeze(): void {
    this.cards.set(0, { ...this.cards.get(0)!, isFrozen: true });
  }

  /** Whose cards are frozen. */
  @view frozen(): string[] {
    return [...this.cards.values()].filter((it) => it.isFrozen).map((it) => it.card.holder);
  }
}
