"""A deck of cards in TypeScript, in a first version and in later ones whose cards can be frozen."""

from kit import *

SOURCE = r"""
import { actor, ctx, internal, method, type Migration, migrations, overlapping, Table, view } from "crankworks";
interface Card { cents: number; FIELD }
const freezing: Migration<{ cents: number }, { cents: number; frozen: boolean }> = {
  up: ({ cents }) => ({ cents, frozen: false }),
  down: ({ cents }) => ({ cents }),
  oldWrites: { merge: (stored, { cents }) => ({ ...stored, cents }) },
};
@actor({ vats: 1 }) export class Deck {
  MIGRATIONS cards = new Table<string, Card>();
  @method issue({ card, cents }: { card: string; cents: number }): void { this.cards.set(card, { cents, FIRST }); }
  @method swap(): void { const [a, b] = [this.cards.get("a")!, this.cards.get("b")!]; this.cards.set("a", { ...b, cents: b.cents - 1 }); this.cards.set("b", { ...a, cents: a.cents - 1 }); }
  @method copy(): void { this.cards.set("spare", { ...this.cards.get("a")!, cents: 99 }); }
  @method charge(): void { const card = this.cards.get("a")!; this.cards.set("a", { ...card, cents: card.cents - 1 }); }
  @method chargeSoon(): void { ctx.me(Deck).charge().send(); }
  @view all(): Record<string, Card> { return Object.fromEntries(this.cards); }
  FREEZE
}
"""


def deck(field="", first="", migrations=""):
    freeze = (
        "@method freeze(card: string): void { this.cards.set(card, { ...this.cards.get(card)!, frozen: true }); }"
        if field
        else ""
    )
    return built(
        "cards",
        SOURCE.replace("FIELD", field)
        .replace("FIRST", first)
        .replace("MIGRATIONS", migrations)
        .replace("FREEZE", freeze),
        "typescript",
    )


optional = lambda: deck("frozen?: boolean")
migrated = lambda: deck("frozen: boolean", "frozen: false", "@migrations(freezing)")


class Cards(Live):
    def __init__(s, second):
        super().__init__("cards", deck(), nodes=3)
        s.deploy(second)

    def roll(s):
        assert s.crank("rollback", "cards")[0] == 0

    def fill(s, id, frozen=True):
        for card, cents in ("a", 100), ("b", 7):
            s.must(f"deck/{id}/issue", {"card": card, "cents": cents})
        if frozen:
            s.must(f"deck/{id}/freeze", "a")
