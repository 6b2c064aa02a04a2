"""A deploy gets 200, but a timer that sets itself again runs the old code for ever, though the new version has its method and can take it unchanged.

Version 1 charges 100 at each tick. Version 2 charges 1, and also narrows `@internal tick` to `@internal("meter") tick`. Every meter that was running
goes on charging 100, through any number of ticks and a restart, while new ones charge 1. `crank apps` shows version 1 with no tasks, and there is no incident.
The same befalls a rollback of a version that had added a `@grant` to the method: the faulty code goes on.

The control deploys the new fee with the mark unchanged, and the next tick charges 1.

Promises: N82 and rule 2 of docs/guide/upgrades.md (a delivery runs on the active version unless that cannot take the message unchanged), D52, N91.
Takes: a repeating timer, and a deploy that changes who may call its method. No fault.
Cause: crates/kernel/src/apps/fit.rs, `stands_in`, demands every caller of the old method, and not this message's. A timer's caller is not even checked.
Old code then writes its next timer for itself (`addressee` in apps/route.rs), so the detour never ends.
"""

from kit import *

SOURCE = r"""
import { actor, ctx, grant, internal, method, view } from "crankworks";
@actor export class Meter {
  ticks = 0;
  lastFee = 0;
  @method start(): void { this.tick(); }
  MARK tick(): void {
    this.ticks++;
    this.lastFee = FEE;
    ctx.after(100, ctx.me(Meter).tick());
  }
  @view all(): [number, number] { return [this.ticks, this.lastFee]; }
}
"""
version = lambda mark, fee: built(
    "meters", SOURCE.replace("MARK", mark).replace("FEE", str(fee)), "typescript"
)
first, cheaper = version("@internal", 100), version("@internal", 1)
narrowed, faulty = (
    version('@internal("meter")', 1),
    version('@internal("meter") @grant("billing")', 999),
)
c = Live("meters", first, nodes=3, kernels=2)


def fee_after_ten_ticks(id):
    before = c.read(f"meter/{id}/all")[0]
    assert until(lambda: c.read(f"meter/{id}/all")[0] >= before + 10, 30)
    return c.read(f"meter/{id}/all")[1]


c.must("meter/a/start")
c.deploy(cheaper)
if (fee := fee_after_ten_ticks("a")) != 1:
    end(2, f"the control charges {fee}")

found = []
c.deploy(first)
assert fee_after_ten_ticks("a") == 100
c.deploy(narrowed)
c.stop(sig=signal.SIGTERM)
c.start()
assert c.ready()
c.must("meter/b/start")
assert fee_after_ten_ticks("b") == 1
if (fee := fee_after_ten_ticks("a")) != 1:
    found.append(f"twenty ticks after a deploy, a meter still charges {fee}")
c.deploy(faulty)
assert fee_after_ten_ticks("b") == 999 and c.crank("rollback", "meters")[0] == 0
if (fee := fee_after_ten_ticks("b")) != 1:
    found.append(f"ten ticks after a rollback, another still charges {fee}")
print(c.crank("apps")[1])
end(1, "the active version charges 1; " + "; ".join(found)) if found else end(
    0, "every timer runs the active version"
)
