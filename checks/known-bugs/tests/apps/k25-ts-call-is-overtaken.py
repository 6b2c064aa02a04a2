"""K25: in TypeScript, a later message overtakes an earlier call, if their list is typed `unknown[]` or goes to a combinator of the app's own.
And code that only asks whether a call has a `then` sends it.

Promises: B7, N74, N22. Takes: nothing but plain use. The control writes the same list inside `Promise.all`.
Cause: crates/typescript/compiler/lists.mjs orders only the lists that it can see, and the getter of `then` in crates/typescript/sdk/call.ts sends.
"""

from kit import *

SOURCE = r"""
import { actor, ctx, internal, method, overlapping, view } from "crankworks";
@actor export class Purse {
  log: string[] = [];
  @internal credit(): void { this.log.push("credit"); }
  @internal sweep(): void { this.log.push("sweep"); }
  @view all(): string[] { return this.log; }
}
const purse = () => ctx.actor(Purse, ctx.id);
async function sweep(): Promise<void> { await purse().sweep(); }
const both = <T>(list: T[]) => Promise.all(list);
const isThenable = (it: any) => typeof it?.then === "function";
@actor export class Clerk {
  @method @overlapping async run(): Promise<void> { BODY }
}
"""
IN_ORDER = ["credit", "sweep"]
FORMS = {
    "unknown": (
        "const list: unknown[] = [purse().credit(), sweep()]; await Promise.all(list);",
        IN_ORDER,
    ),
    "combinator": ("await both<PromiseLike<void>>([purse().credit(), sweep()]);", IN_ORDER),
    "look": ("if (isThenable(purse().credit())) await ctx.sleep(0);", []),
}
module = lambda body: built("lists", SOURCE.replace("BODY", body), "typescript")
c = Live("lists", module("await Promise.all([purse().credit(), sweep()]);"), nodes=3, kernels=2)
c.must("clerk/control/run")
if c.read("purse/control/all") != IN_ORDER:
    end(2, "the control is out of order")
wrong = {}
for name, (body, right) in FORMS.items():
    try:
        made = module(body)
    except AssertionError:
        print(f"the build refuses `{name}`")
        continue
    c.deploy(made)
    status = c.call(f"clerk/{name}/run")[0]
    assert status in (200, 422, 500), status
    if status == 200 and (seen := c.read(f"purse/{name}/all")) != right:
        wrong[name] = seen
end(1, f"the purse got {wrong}") if wrong else end(0, "each form is in order, or is refused")
