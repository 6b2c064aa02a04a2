"""After a rollback, old code copies a frozen card to another deck, unchanged, and the copy is thawed. The call gets 200, and there is no incident.

Takes: an optional field in a row, and a rollback. The receiver asks for the row, so it travels in a reply.
Promise: N87. This is a variant of k2-copy-drops-new-field, which admits only copies that are changed on their way.
Cause: `targets` in crates/kernel/src/crank/old_writes/copies.rs looks into calls and one-way messages, but not into a result for another actor.
Control: the same copy on the new version.
"""

from kit import *

SOURCE = """
import { actor, ctx, internal, method, overlapping, Table, view } from "crankworks";
interface Card { cents: number; FIELD }
@actor export class Deck {
  cards = new Table<string, Card>();
  @method put(card: Card): void { this.cards.set("a", card); }
  @internal give(): Card { return this.cards.get("a")!; }
  @method @overlapping async copyFrom(deck: string): Promise<void> {
    const card = await ctx.actor(Deck, deck).give();
    this.cards.set("a", card);
  }
  @view all(): Card[] { return [...this.cards.values()]; }
}
"""
WHOLE = {"cents": 100, "frozen": True}
KEY = {"Idempotency-Key": "copy", "Prefer": "wait=5"}
old, new = (
    built("cards", SOURCE.replace("FIELD", field), "typescript")
    for field in ("", "frozen?: boolean")
)
c = Live("returned-row", old, nodes=1)
c.deploy(new)
c.must("deck/source/put", WHOLE)
c.must("deck/control/copyFrom", "source")
assert c.read("deck/control/all") == [WHOLE], "the control failed"
assert c.crank("rollback", "cards")[0] == 0
status = c.call("deck/copy/copyFrom", "source", headers=KEY)[0]
assert c.crank("rollback", "cards")[0] == 0
c.call("deck/copy/copyFrom", "source", headers=KEY)
copy = c.read("deck/copy/all")
end(int(copy not in ([], [WHOLE])), f"the copy of {WHOLE} got {status} and is {copy}")
