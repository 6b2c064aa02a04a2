"""A TypeScript object with `#private` fields is stored as `{}` in an `unknown`, with 200, although it has getters and a `toJSON`.

`this.details = { paid: new Money(5) }` comes back as `{ paid: {} }`. A `Map` or a `Date` in that place is refused. The control is a class with a public field.

Promise: D121 (a stored value comes back equal, or the build or the call is refused).
Takes: nothing but plain use. By reading, `ctx.emit` does the same.
Cause: crates/typescript/sdk/runtime/codec.ts, `record.write`, takes any "[object Object]" for plain data, and writes only its own enumerable members.
"""

from kit import *

SOURCE = r"""
import { actor, method, view } from "crankworks";
class Open { constructor(readonly cents: number) {} }
class Money {
  #cents: number;
  constructor(cents: number) { this.#cents = cents; }
  get cents(): number { return this.#cents; }
  toJSON() { return { cents: this.#cents }; }
}
@actor export class Invoice {
  details: Record<string, unknown> = {};
  @method pay(isPrivate: boolean): void { this.details = { paid: isPrivate ? new Money(5) : new Open(5) }; }
  @view all(): unknown { return this.details; }
}
"""
c = Live("invoices", built("invoices", SOURCE, "typescript"), nodes=3)
RIGHT = {"paid": {"cents": 5}}
c.must("invoice/open/pay", False)
if c.read("invoice/open/all") != RIGHT:
    end(2, "the control lost its amount")
status = c.call("invoice/private/pay", True)[0]
assert status in (200, 422), status
seen = c.read("invoice/private/all")
end(
    int(status == 200 and seen != RIGHT), f"a payment of 5 got {status}, and the invoice has {seen}"
)
