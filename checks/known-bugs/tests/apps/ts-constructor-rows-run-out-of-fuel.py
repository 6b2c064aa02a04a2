"""A TypeScript constructor that fills 500 rows and then adjusts each runs out of fuel. On 96095e44 it has the fuel for 2,600.

One that only fills rows has the fuel for 6,800, where it had 13,200.

Promise: programs that follow the manual keep working. Takes: plain use, and a rebuild. The control does the same work in a method.
Cause: `Draft.page` in crates/typescript/sdk/runtime/draft.ts filters and sorts all keys for each page, and after a write a page has one row.
"""

from kit import *

SOURCE = r"""
import { actor, method, Table, type u32 } from "crankworks";
@actor export class Hall {
  prices = new Table<u32, number>();
  @method static open(seats: u32): Hall { const hall = new Hall(); hall.lay(seats); return hall; }
  @method lay(seats: u32): void {
    for (let seat = 0; seat < seats; seat++) this.prices.set(seat, 10);
    for (const [seat, price] of this.prices) this.prices.set(seat, price + 1);
  }
}
"""
c = Live("halls", built("halls", SOURCE, "typescript"), nodes=1)
c.must("hall/control/open", 0)
c.must("hall/control/lay", 1000)
answer = c.call("hall/a/open", 500)
end(0, "500 seats") if answer[0] == 200 else end(1, f"a hall of 500 seats: {brief(answer)}")
