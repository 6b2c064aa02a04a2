"""A TypeScript `waitUntil` sleeps to its timeout although its condition holds, if its own handler has changed a field and changed it back in that crank.

Two jobs in one `Promise.all` take turns by a `busy` field. The first sets it, awaits `ctx.escrow.apply`, which needs no further crank, and clears it.
The second has looked in between, and waits for `!this.busy`. A read shows `busy` as false, but the request stays open for the whole timeout, here an hour,
or until some other call writes the actor's fields. The control also counts its jobs in a field, and ends at once.

Promise: D124 (a wait is true once its condition holds, and no wake-up is lost), N62.
Takes: nothing but plain use.
Cause: crates/typescript/sdk/runtime/state.ts, `save`, sends the fields only at the end of the crank, and only if they differ from the stored ones. The condition
has seen other values. So `wake_readers` in crates/kernel/src/crank/conditions.rs finds no write after the look.
"""

from kit import *

SOURCE = r"""
import { actor, ctx, method, overlapping, type u64, view } from "crankworks";
@actor({ split: true }) export class Till {
  busy = false;
  jobs = 0;

  @method static open(): Till { return new Till(); }

  @method @overlapping async takeBoth(counts: boolean): Promise<void> {
    await Promise.all([100, 7].map((cash) => this.inTurn(counts, () => ctx.escrow.apply({ cash }))));
  }

  private async inTurn(counts: boolean, job: () => Promise<void>): Promise<void> {
    while (this.busy) await ctx.waitUntil(() => !this.busy, 3_600_000);
    this.busy = true;
    await job();
    if (counts) this.jobs++;
    this.busy = false;
  }

  @view all(): { busy: boolean; cash: u64 } { return { busy: this.busy, cash: ctx.escrow.total("cash") }; }
}
"""
c = Live("turns", built("turns", SOURCE, "typescript"), nodes=3)
DONE = {"busy": False, "cash": 107}


def after_a_while(id, counts):
    c.must(f"till/{id}/open")
    assert c.call(f"till/{id}/takeBoth", counts, headers={"Prefer": "respond-async"})[0] in (
        200,
        202,
    )
    until(lambda: c.read(f"till/{id}/all") == DONE, 15)
    return c.read(f"till/{id}/all")


if (seen := after_a_while("counting", True)) != DONE:
    end(2, f"the control is at {seen}")
seen = after_a_while("plain", False)
assert seen in (DONE, {"busy": False, "cash": 100}), seen
print(c.crank("tasks")[1])
end(0, "both jobs ran") if seen == DONE else end(
    1, f"after 15 s the till is {seen}, and the second job still waits for `!busy`"
)
