"""A TypeScript `number` or `unknown` rounds an integer of more than 64 bits in silence, though it refuses or keeps a smaller one.

A client sends the 20 digits of a SIM card, 89014103211118510720. It gets 200, and the actor stores 89014103211118510080. So two cards become one.
The control, 9007199254740993, is refused by a `number` and kept by an `unknown`. Also, a `u32` takes `2.0`, which docs/guide/http.md says is no integer.

Promises: N67 ("a `number` refuses an integer that it would round"), D17 (an argument that does not fit is refused), N12.
Takes: nothing but plain use.
Cause: crates/json/src/to_cbor.rs, `visit_f64`. serde_json hands such an integer over as a float, so `readNumber` in
crates/typescript/sdk/runtime/cbor.ts cannot tell. `integer` in runtime/codec.ts takes any whole float.
"""

from kit import *

SOURCE = r"""
import { actor, method, type u32, view } from "crankworks";
@actor export class Sim {
  kept: unknown;
  @method number(serial: number): void { this.kept = serial; }
  @method anything(serial: unknown): void { this.kept = serial; }
  @method small(count: u32): void { this.kept = count; }
  @view digits(): string { return BigInt(this.kept as number).toString(); }
}
"""
c = Live("sims", built("sims", SOURCE, "typescript"), nodes=3)


def changed(serial):
    for how in "number", "anything":
        status = c.call(f"sim/{how}/{how}", serial)[0]
        assert status in (200, 400), status
        if status == 200 and (kept := c.read(f"sim/{how}/digits")) != str(serial):
            yield f"`{how}` took {serial} with 200 and stored {kept}"


if wrong := list(changed(2**53 + 1)):
    end(2, f"the control: {wrong}")
wrong = list(changed(89014103211118510720))
if c.call("sim/small/small", 2.0)[0] == 200:
    print("a `u32` also took 2.0")
end(1, "; ".join(wrong)) if wrong else end(0, "it was refused or kept")
