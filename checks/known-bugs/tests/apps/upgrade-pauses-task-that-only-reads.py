"""An upgrade pauses the vat of an old task that only reads an array in its actor's fields. On 96095e44 the task ends.

Version 2 keeps cents where version 1 kept whole dollars, and has a `merge`. The task wakes, and returns `this.owners.length`.

Promises: D52, D53 (an upgrade stops no actor that it does not concern), N89.
Takes: a migration whose `down` rounds, and a task that waits across the deploy. The control's task reads a number.
Cause: `save` in crates/typescript/sdk/runtime/state.ts gives an ambiguous root back once any object of it was read, and the kernel refuses that,
though `owners` is not the field that is ambiguous.
"""

from kit import *

SOURCE = r"""
import { actor, ctx, method, type Migration, migrations, overlapping } from "crankworks";
interface Before { dollars: number; owners: string[]; rank: number }
interface After { cents: number; owners: string[]; rank: number }
const up = ({ dollars, ...rest }: Before): After => ({ cents: dollars * 100, ...rest });
const toCents: Migration<Before, After> = {
  up,
  down: ({ cents, ...rest }) => ({ dollars: Math.floor(cents / 100), ...rest }),
  oldWrites: { merge: (_stored, written) => up(written) },
};
@actor MIGRATIONS export class Item {
  PRICE = 0;
  owners: string[] = ["ada"];
  rank = 1;
  @method setPrice(price: number): void { this.PRICE = price; }
  @method @overlapping async rankLater(): Promise<number> { await ctx.sleep(15000); return this.rank; }
  @method @overlapping async countLater(): Promise<number> { await ctx.sleep(15000); return this.owners.length; }
}
"""
old, new = (
    built("items", SOURCE.replace("PRICE", price).replace("MIGRATIONS", mark), "typescript")
    for price, mark in (("dollars", ""), ("cents", "@migrations(toCents)"))
)
c = Live("items", old, nodes=1)
tasks = {
    it: c.call(f"item/{it}/{it}", headers={"Prefer": "respond-async"})[1]["request"]
    for it in ("rankLater", "countLater")
}


def has_ended(method: str) -> bool:
    path = f"/v1/requests/{tasks[method]}"
    return c.req("GET", path, headers={"Prefer": "wait=1"})[0] == 200


c.deploy(new)
for id in tasks:
    c.must(f"item/{id}/setPrice", 537)
if has_ended("rankLater") or not until(lambda: has_ended("rankLater"), 30):
    end(2, "the control has ended too early, or never")
if until(lambda: has_ended("countLater"), 5):
    end(0, "both tasks have ended")
end(1, f"the task is held back, and a call gets {brief(c.call('item/countLater/setPrice', 1))}")
