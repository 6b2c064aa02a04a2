// The next version of `../../old`, which can freeze a card.

import { actor, method, type Migration, migrations, Table, type u32, view } from "crankworks";

type Card = { holder: string; coins: u32 };
type NewCard = { card: Card; isFrozen: boolean };

const frozenCards: Migration<Card, NewCard> = {
  up: (card) => ({ card, isFrozen: false }),
  down: ({ card }) => card,
  oldWrites: { merge: (stored, card) => (card.holder === stored.card.holder ? { ...stored, card } : undefined) },
};

const frozenArchive: Migration<Card, NewCard> = { ...frozenCards, oldWrites: { allowRemoval: true } };

@actor({ retired: ["issue", "handle"] })
export class Purse {
  @migrations(frozenCards) cards = new Table<u32, NewCard>();
  @migrations(frozenArchive) archive = new Table<u32, NewCard>();

  @method freeze(): void {
    this.cards.set(0, { ...this.cards.get(0)!, isFrozen: true });
    this.cards.set(1, this.cards.get(1)!);
    this.archive.set(9, this.cards.get(0)!);
  }

  /** Whose cards are frozen. */
  @view frozen(): string[] {
    return [...this.cards.values()].filter((it) => it.isFrozen).map((it) => it.card.holder);
  }
}
