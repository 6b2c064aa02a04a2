"""Every view of a TypeScript actor that begins with rows fails with 422 until some method has run on it.

The class's own `constructor` sets one row. A read of a new actor says "a view may only read", though the view writes nothing. The control has had a call before.

Promises: N20 (an actor with no constructor method starts as its default), N62, and docs/guide/upgrades.md ("One that has only been viewed starts from each version's own defaults").
Takes: nothing but plain use. By reading, a Rust `Default` that inserts rows does the same.
Cause: crates/typescript/sdk/runtime/state.ts, `load`, runs `initial` in the view, and `Reader::read` in crates/kernel/src/crank/reader.rs refuses its write.
"""

from kit import *

SOURCE = r"""
import { actor, method, Table, view } from "crankworks";
@actor export class Shop {
  stock = new Table<string, number>();
  constructor() { this.stock.set("tea", 10); }
  @method touch(): void {}
  @view tea(): number | undefined { return this.stock.get("tea"); }
}
"""
c = Live("shops", built("shops", SOURCE, "typescript"), nodes=3)
if c.call("shop/used/touch")[1].get("outcome") == "failed":
    end(0, "first rows are refused in methods too")
if c.read("shop/used/tea") != 10:
    end(2, "the control has no tea")
r = c.req("GET", "/v1/actors/shop/new/tea")
assert r[0] in (200, 422), r
end(
    int(r[1].get("result") != 10),
    f"a view of a new shop got {r[0]}: {r[1].get('detail') or r[1].get('result')}",
)
