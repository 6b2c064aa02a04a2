"""After a rollback, old code copies a frozen card that another actor's view has returned, and the copy is thawed. The call gets 200.

Takes: an optional field in a row, and a rollback. The copy is unchanged, and there is no incident.
Promise: N87. docs/guide/upgrades.md: old code "may return the row, but an old caller cannot copy it either".
Cause: only the `Writer` notes the rows that a handler reads and annotates its result (crank/old_writes/asks.rs). A view's result has no notes.
Controls: the same copy on the new version; a method returns the row instead of a view.
"""

from kit import Live, built, end

SOURCE = """
import { actor, ctx, internal, method, overlapping, Table, view } from "crankworks";
interface Card { cents: number; FIELD }
@actor export class Deck {
  cards = new Table<string, Card>();
  @method put(card: Card): void { this.cards.set("a", card); }
  @internal give(): Card { return this.cards.get("a")!; }
  @view card(): Card { return this.cards.get("a")!; }
  @method @overlapping async copy(byView: boolean): Promise<void> {
    const source = ctx.actor(Deck, "source");
    const card = await (byView ? source.card() : source.give());
    this.cards.set("a", card);
  }
  @view all(): Card[] { return [...this.cards.values()]; }
}
"""
WHOLE = {"cents": 100, "frozen": True}
old, new = (
    built("cards", SOURCE.replace("FIELD", field), "typescript")
    for field in ("", "frozen?: boolean")
)
cluster = Live("viewed-row", old, nodes=1)


def copy(deck: str, by_view: bool) -> tuple[int, object]:
    status = cluster.call(f"deck/{deck}/copy", by_view, headers={"Prefer": "wait=3"})[0]
    return status, cluster.read(f"deck/{deck}/all")


cluster.deploy(new)
cluster.must("deck/source/put", WHOLE)
assert copy("control", True) == (200, [WHOLE]), "the first control failed"
assert cluster.crank("rollback", "cards")[0] == 0
status, cards = copy("viewed", True)
assert copy("given", False)[1] in ([], [WHOLE]), "the second control failed"
end(int(cards not in ([], [WHOLE])), f"the copy of {WHOLE} got {status} and is {cards}")
