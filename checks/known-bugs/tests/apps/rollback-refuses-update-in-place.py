"""After a rollback, a timer that adds 1 to each row pauses its vat as a "copy", though it moves nothing and the migration has the manual's `merge`.

The rows hold 1 and 2, so the first now looks as the second did. On 96095e44 the timer runs, and the frozen card stays frozen.

Promises: N89 (`merge` gives what is stored when old code overwrites a value), D52, D53.
Takes: a migration that adds a field, a row that uses it, and a rollback. The control's rows hold 1 and 5.
Cause: crates/kernel/src/crank/old_writes/copies.rs takes any written value that equals a row which was read for a copy of it, even under a key that was itself read.
"""

from kit import *

SOURCE = r"""
import { actor, ctx, internal, method, type Migration, migrations, Table, view } from "crankworks";
const freezing: Migration<{ days: number }, { days: number; frozen: boolean }> = {
  up: ({ days }) => ({ days, frozen: false }),
  down: ({ days }) => ({ days }),
  oldWrites: { merge: (stored, { days }) => ({ ...stored, days }) },
};
@actor export class Deck {
  %s cards = new Table<string, { days: number; %s }>();
  @method issue([card, days]: [string, number]): void { this.cards.set(card, { days, %s }); }
  @method ageSoon(): void { ctx.after(0, ctx.me(Deck).age()); }
  @internal age(): void { for (const [name, card] of this.cards) this.cards.set(name, { ...card, days: card.days + 1 }); }
  @view days(): number[] { return [...this.cards].map(([, card]) => card.days); }
}
"""
old, new = (
    built("decks", SOURCE % it, "typescript")
    for it in (("", "", ""), ("@migrations(freezing)", "frozen: boolean", 'frozen: card === "b"'))
)
c = Live("decks", old, nodes=3)
c.deploy(new)
for id, days in ("control", 5), ("near", 2):
    c.must(f"deck/{id}/issue", ["a", 1])
    c.must(f"deck/{id}/issue", ["b", days])
assert c.crank("rollback", "decks")[0] == 0
for id in "control", "near":
    c.must(f"deck/{id}/ageSoon")
if not until(lambda: c.read("deck/control/days") == [2, 6], 10):
    end(2, "the control has not aged")
if until(lambda: c.read("deck/near/days") == [2, 3], 5):
    end(0, "both decks have aged")
end(1, f"the timer is held back, and a call gets {brief(c.call('deck/near/issue', ['c', 9]))}")
