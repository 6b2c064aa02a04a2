"""A TypeScript value of a union comes back as another alternative, if that one only adds members that may be null.

With `interface Placed extends Draft { deliveredAt: number | null }`, a field of type `Draft | Placed` is given a draft. In the next crank it has
`deliveredAt: null`, so TypeScript's own test, `"deliveredAt" in order`, takes it for placed, and a draft is shipped with 200. By reading, rows, arguments and replies do the same.
The control has `deliveredAt: number`.

Promises: D121 (a stored value comes back equal, or the build or the call is refused), N68.
Takes: nothing but plain use.
Cause: crates/typescript/sdk/runtime/codec.ts. `object.read` fills in a missing `T | null` even while `union` looks for an exact fit, and
`#union` in compiler/schema.mjs sorts the alternatives as text, so the names of the members decide whether it happens.
"""

from kit import *

SOURCE = r"""
import { actor, ensure, method, view } from "crankworks";
interface Draft { item: string }
interface Placed extends Draft { deliveredAt: TIME }
@actor export class Order {
  order: Draft | Placed = { item: "" };
  @method draft(item: string): void { this.order = { item }; }
  @method ship(): void {
    ensure("deliveredAt" in this.order, "it has not been placed");
    this.order.deliveredAt = Date.now();
  }
  @view shown(): string { return JSON.stringify(this.order); }
}
"""
module = lambda name, time: built(
    name, SOURCE.replace("TIME", time).replace("class Order", f"class {name.title()}"), "typescript"
)


def shipped(actor):
    c.must(f"{actor}/draft", "tea")
    return json.loads(c.read(f"{actor}/shown")), c.call(f"{actor}/ship")[0]


c = Live("orders", module("plain", "number"), nodes=3)
RIGHT = {"item": "tea"}, 422
if (seen := shipped("plain/a")) != RIGHT:
    end(2, f"the control gave {seen}")
try:
    nullable = module("nullable", "number | null")
except AssertionError:
    end(0, "the build refuses this union")
c.deploy(nullable)
if c.call("nullable/b/draft", "tea")[1].get("outcome") == "failed":
    end(0, "the write is refused")
seen = shipped("nullable/a")
end(int(seen != RIGHT), f"the draft {RIGHT[0]} came back as {seen[0]}, and `ship` got {seen[1]}")
