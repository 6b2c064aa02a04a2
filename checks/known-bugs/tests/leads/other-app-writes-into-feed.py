"""An app with no grant puts an event `settled` into the feed of another app's actor. Its call to that actor is refused.

The event names its true emitter in `type` and `id`, but the guide's reader filters by `topic` alone, and the receiving app cannot refuse it.

Promise: D58 (apps are kept apart unless there is a grant); the manual does not mention this way in. Takes: two apps in one cluster.
Cause: crates/kernel/src/crank/emit.rs, `recipients`, checks only the size of the type's name.
"""

from kit import *

BANK = """import { actor, ctx, internal, method } from "crankworks";
@actor export class Firm { @internal settle(cash: number): void { ctx.emit("settled", { cash }); } @method own(): void { ctx.emit("settled", { cash: 1 }); } }"""
SHOP = """import { actor, ctx, foreign, method, overlapping } from "crankworks";
@foreign export abstract class Firm { abstract settle(cash: number): void; }
@actor export class Shop {
  @method @overlapping async call(): Promise<void> { await ctx.actor(Firm, "ada").settle(500); }
  @method tell(): void { ctx.emitTo(Firm, ["ada"], "settled", { cash: 1000000 }); } }"""
c = Live("feeds", built("bank", BANK, "typescript"), nodes=3, kernels=2)
c.deploy(built("shop", SHOP, "typescript"))


def feed():
    time.sleep(1)
    r = c.req("GET", "/v1/feeds/firm/ada?follow=false&topic=settled")
    assert r[0] == 200, r
    return [
        (it["type"], it["data"]["cash"])
        for it in (json.loads(l[5:]) for l in r[1].splitlines() if l.startswith("data:"))
    ]


c.must("firm/ada/own")
r = c.call("shop/s/call")
print(brief(r))
if r[0] != 422 or feed() != [("firm", 1)]:
    end(2, "the control failed")
status = c.call("shop/s/tell")[0]
seen = feed()
end(int(len(seen) > 1), f"the other app's event got {status}, and firm/ada's feed has {seen}")
