"""A method that an app has retired, or has rolled back, still runs for every new call from another app.

`ledger` grants `take` to `shop`, and then deploys a version that retires it. Clients get 404 at once. But a new request to `shop`, made after that
deploy's 200 and after a restart of every node, calls `take`, gets 200, and moves money with the old code. No active version has that method or any grant.
The same holds after `crank rollback` of the version that added the method. So neither step takes a faulty method out of service.

The control keeps the method and drops only its grant, and the call is refused.

Promises: N83 (only queued messages and timers still run a retired method), D58 (no call without a grant), N91, and rule 2 of docs/guide/upgrades.md
("Every other delivery runs on the active version").
Takes: two apps, and a deploy or a rollback. No fault.
Cause: crates/kernel/src/apps/resolve.rs, `resolve_anew`, falls back to every kept release for any caller that is no client, even when the message was
written for the active module (`addressee` in apps/route.rs), which lacks the method. The old module is kept for ever, as a converter.
"""

from kit import *

LEDGER = r"""
import { actor, grant, method, view } from "crankworks";
@actor(OPTIONS) export class Ledger {
  cents = 100;
  @view cash(): number { return this.cents; }
  METHODS
}
"""
SHOP = r"""
import { actor, ctx, foreign, method, overlapping } from "crankworks";
@foreign export abstract class Ledger {
  abstract take(cents: number): void;
  abstract sweep(cents: number): void;
}
@actor export class Shop {
  @method @overlapping async take(): Promise<void> { await ctx.actor(Ledger, "main").take(10); }
  @method @overlapping async sweep(): Promise<void> { await ctx.actor(Ledger, "main").sweep(10); }
}
"""
ledger = lambda options, methods: built(
    "ledger", LEDGER.replace("OPTIONS", options).replace("METHODS", methods), "typescript"
)
BODY, RETIRED = "(cents: number): void { this.cents -= cents; }", '{ retired: ["take"] }'
granted, ungranted = (
    ledger("{}", f'@method @grant("shop") take{BODY}'),
    ledger("{}", f"@method take{BODY}"),
)
retired, sweeping = ledger(RETIRED, ""), ledger(RETIRED, f'@method @grant("shop") sweep{BODY}')
c = Live("retired", granted, nodes=3, kernels=2)
c.deploy(built("shop", SHOP, "typescript"))


def by_the_shop(method):
    before = c.read("ledger/main/cash")
    status = c.call(f"shop/a/{method}")[0]
    assert status in (200, 422), status
    return status, before - c.read("ledger/main/cash")


assert by_the_shop("take") == (200, 10)
c.deploy(ungranted)
if (seen := by_the_shop("take")) != (422, 0):
    end(2, f"the control gave {seen}")

found = []
c.deploy(granted)
c.deploy(retired)
assert c.call("ledger/main/take", 1)[0] == 404
c.stop(sig=signal.SIGTERM)
c.start()
assert c.ready()
if (seen := by_the_shop("take"))[1]:
    found.append(f"a new call to a retired method got {seen[0]} and took {seen[1]}")
c.deploy(sweeping)
assert by_the_shop("sweep") == (200, 10)
assert c.crank("rollback", "ledger")[0] == 0 and c.call("ledger/main/sweep", 1)[0] == 404
if (seen := by_the_shop("sweep"))[1]:
    found.append(f"a new call to a method that was rolled back got {seen[0]} and took {seen[1]}")
end(1, "; ".join(found)) if found else end(0, "both calls were refused")
