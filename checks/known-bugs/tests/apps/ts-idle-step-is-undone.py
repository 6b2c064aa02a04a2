"""A TypeScript step that changes nothing still registers its undo. So a `failed` request erases another request's confirmed write, or makes something.

1. A desk books as the guide's does, but in a list: `ctx.undoBy(cancel(name), () => { if (!this.booked.includes(name)) this.booked.push(name) })`.
   The method is `@isolated`, and awaits a check first. Two requests book "ada" at once. The quicker one books her and gets 200. The slower
   one changes nothing, and its caller then fails. Its undo is sent all the same, and cancels the confirmed booking. There is no incident.
2. With no concurrency: `ctx.undoBy(giveBack(), () => { this.coupon = undefined })` on a cart with no coupon. If the handler has looked at
   any object field before, the undo is sent, and the `failed` request leaves a coupon that the cart never had.

Neither step writes a row, or changes what is stored, so this is not K19. The controls are the same calls, one after the other, and with no look at the list.

Promises: N24 and `ctx.undoBy` ("If it changes no field and writes no row, the undo is dropped"), D21, B2, B3.
Takes: nothing but plain use.
Cause: crates/typescript/sdk/runtime/state.ts, `takeChange`, asks `$js_has_changed` in crates/typescript/src/glue.wat, which compares the bytes
of `JS_WriteObject`. (1) Once a handler is overtaken, `guardIfOvertaken` has put proxies in its fields. The engine cannot write those, and its failure
counts as a change. `Ask::Undo` is no conflict, so the crank commits. (2) Those bytes differ for a member that is absent and one that is `undefined`.
"""

from kit import *

SOURCE = r"""
import { actor, ctx, ensure, internal, isolated, method, overlapping, view } from "crankworks";

@actor export class Gate {
  arrived = 0;
  isOpen = false;
  @internal @overlapping async pass(): Promise<void> {
    ctx.keepOnFailure(() => this.arrived++);
    await ctx.waitUntil(() => this.isOpen, 60_000);
  }
  @method open(): void { this.isOpen = true; }
  @view count(): number { return this.arrived; }
}

@actor export class Desk {
  booked: string[] = [];
  @internal @isolated async book({ name, gate }: { name: string; gate: string }): Promise<void> {
    ensure(this.booked.length < 100, "full");
    await ctx.actor(Gate, gate).pass();
    ctx.undoBy(ctx.me(Desk).cancel(name), () => {
      if (!this.booked.includes(name)) this.booked.push(name);
    });
  }
  @internal cancel(name: string): void { this.booked = this.booked.filter((it) => it !== name); }
  @view all(): string[] { return this.booked; }
}

@actor export class Trip {
  @method @overlapping async book({ desk, gate, pays }: { desk: string; gate: string; pays: boolean }): Promise<void> {
    await ctx.actor(Desk, desk).book({ name: "ada", gate });
    ensure(pays, "the card was declined");
  }
}

@actor export class Cart {
  items: string[] = [];
  coupon?: string;
  @method add(item: string): void { this.items.push(item); }
  @method @overlapping async checkOut(looks: boolean): Promise<void> {
    if (looks) ensure(this.items.length > 0, "the cart is empty");
    ctx.undoBy(ctx.me(Cart).giveBack(), () => { this.coupon = undefined; });
    await ctx.sleep(0);
    ensure(false, "the card was declined");
  }
  @internal giveBack(): void { this.coupon = "WELCOME"; }
  @view hasCoupon(): boolean { return this.coupon !== undefined; }
}
"""
c = Live("idle", built("idle", SOURCE, "typescript"), nodes=3, kernels=2)
c.must("gate/open/open")
book = lambda trip, desk, gate, pays: c.call(
    f"trip/{trip}/book", {"desk": desk, "gate": gate, "pays": pays}
)


def check_out(cart, looks):
    c.must(f"cart/{cart}/add", "tea")
    outcome = c.call(f"cart/{cart}/checkOut", looks)[1].get("outcome")
    return outcome, c.read(f"cart/{cart}/hasCoupon")


seen = (
    book(1, "apart", "open", True)[0],
    book(2, "apart", "open", False)[1].get("outcome"),
    c.read("desk/apart/all"),
    check_out("blind", False),
)
if seen != (200, "failed", ["ada"], ("failed", False)):
    end(2, f"the controls gave {seen}")

found, answers = [], []
slow = threading.Thread(target=lambda: answers.append(book(3, "together", "shut", False)))
slow.start()
assert until(lambda: c.read("gate/shut/count"), 8)
assert book(4, "together", "open", True)[0] == 200 and c.read("desk/together/all") == ["ada"]
c.must("gate/shut/open")
slow.join()
outcome = answers[0][1].get("outcome")
assert outcome in ("failed", "stalled"), answers
if (left := c.read("desk/together/all")) != ["ada"]:
    found.append(
        f"a booking got 200, another request ended as `{outcome}`, and the desk now has {left}"
    )
if (seen := check_out("looking", True))[1]:
    found.append(f"a `{seen[0]}` request gave a cart a coupon that it never had")
end(1, "; ".join(found) + f"; {c.incidents()} incidents") if found else end(
    0, "a step that changed nothing left no undo"
)
