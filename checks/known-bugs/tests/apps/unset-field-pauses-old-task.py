"""Adding an optional field pauses a vat, although that field is set nowhere and the only migration loses nothing.

Version 2 migrates dollars to cents, with empty `oldWrites`, which is "all that a migration needs if its `down` loses nothing". Version 3 only adds
`note: string | null`. A task from version 1 then writes a wallet that version 2 had stored. It is held back, as if it "would lose what a newer version has stored",
and every call to that vat gets 503 until a further version is deployed. The control is the same task with version 2 still active.
K65 takes a new field that is set. Here none is.

Promises: N86 (an optional field needs no migration), N89, D52, D53.
Takes: a task, or a message for a retired method, that outlasts two deploys. No fault. By reading, a Rust `Option` does the same.
Cause: crates/kernel/src/crank/old_writes.rs, `survives_round_trip`, compares bytes. Version 3's `up` writes `note: null`, and the stored value has no such member.
"""

from kit import *

SOURCE = r"""
import { actor, ctx, internal, method, type Migration, migrations, overlapping, view } from "crankworks";
@actor export class Gate {
  isOpen = false;
  @internal @overlapping async pass(): Promise<void> { await ctx.waitUntil(() => this.isOpen, 600_000); }
  @method open(): void { this.isOpen = true; }
}
const toCents: Migration<{ dollars: number }, { cents: number; NOTE_TYPE }> = {
  up: ({ dollars }) => ({ cents: dollars * 100, NOTE_VALUE }),
  down: ({ cents }) => ({ dollars: cents / 100 }),
  oldWrites: {},
};
@actor MIGRATIONS export class Wallet {
  UNIT = 0;
  NOTE_FIELD
  @method add(dollars: number): void { this.UNIT += dollars * RATE; }
  @method @overlapping async addLater(): Promise<void> { await ctx.actor(Gate, ctx.id).pass(); this.add(7); }
  @view cash(): number { return this.UNIT / RATE; }
}
"""


def version(number):
    source = SOURCE
    for word, since, old, new in (
        ("MIGRATIONS", 2, "", "@migrations(toCents)"),
        ("UNIT", 2, "dollars", "cents"),
        ("RATE", 2, "1", "100"),
        ("NOTE_TYPE", 3, "", "note: string | null"),
        ("NOTE_VALUE", 3, "", "note: null"),
        ("NOTE_FIELD", 3, "", "note: string | null = null;"),
    ):
        source = source.replace(word, new if number >= since else old)
    return built("wallets", source, "typescript")


one, two, three = map(version, (1, 2, 3))
c = Live("wallets", one, nodes=3)
for id in "early", "late":
    assert c.call(f"wallet/{id}/addLater", headers={"Prefer": "respond-async"})[0] == 202
c.deploy(two)
for id in "early", "late":
    c.must(f"wallet/{id}/add", 100)


def goes_on(id):
    c.must(f"gate/{id}/open")
    return until(lambda: c.read(f"wallet/{id}/cash") == 107, 10)


if not goes_on("early"):
    end(2, "the control did not go on")
c.deploy(three)
if goes_on("late"):
    end(0, "the old task went on")
print(c.crank("vat", "list")[1])
r = c.call("wallet/late/add", 1)
assert r[0] == 503, r
end(1, f"10 s later the old task is held back, and a new call gets 503 {r[1].get('code')}")
