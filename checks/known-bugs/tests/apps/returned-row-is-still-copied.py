"""After a rollback, old code's copy of a frozen card is held back. Once the new version is active again, the call ends with 200, and the copy is thawed.

Takes: an optional field in a row, a rollback, and the return to the new version. A plain upgrade does it too, with no incident,
if an old task waits through it and then asks for the row.
Promise: N87. This is what the fix for returned-row-is-copied-unseen leaves.
Cause: `sent_to_actors` in crates/kernel/src/crank/old_writes/asks.rs looks only at what old code returns. Here new code returns
the whole row, and the old task that awaits it drops the field and stores the rest.
Control: the same copy on the new version.
"""

from kit import *

SOURCE = """
import { actor, ctx, internal, method, overlapping, Table, view } from "crankworks";
interface Card { cents: number; FIELD }
@actor export class Deck {
  cards = new Table<string, Card>();
  @method put(card: Card): void { this.cards.set("a", card); }
  @internal has(): boolean { return this.cards.has("a"); }
  @internal give(): Card { return this.cards.get("a")!; }
  @method @overlapping async copyFrom(deck: string): Promise<void> {
    while (!(await ctx.actor(Deck, deck).has())) await ctx.sleep(500);
    const card = await ctx.actor(Deck, deck).give();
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
c = Live("returned-row", old, nodes=1)


def copy(deck: str, wait_s: int) -> int:
    headers = {"Idempotency-Key": deck, "Prefer": f"wait={wait_s}"}
    return c.call(f"deck/{deck}/copyFrom", "source", headers=headers)[0]


def is_thawed(deck: str) -> bool:
    until(lambda: copy(deck, 5) != 202, 30)
    status, cards = copy(deck, 5), c.read(f"deck/{deck}/all")
    print(f"{deck}: {status}, {cards}, {c.incidents()} incidents", flush=True)
    return cards not in ([], [WHOLE])


assert copy("upgrade", 3) == 202
c.deploy(new)
c.must("deck/source/put", WHOLE)
assert copy("control", 10) == 200 and not is_thawed("control"), "the control failed"
thawed = {"upgrade": is_thawed("upgrade")}
assert c.crank("rollback", "cards")[0] == 0
copy("rollback", 3)
assert c.crank("rollback", "cards")[0] == 0
thawed["rollback"] = is_thawed("rollback")
end(int(any(thawed.values())), f"whether the copy of a frozen card is thawed: {thawed}")
