"""A `failed` request leaves a stored value changed: a rota that it has turned stays turned, though the step named its undo. There is no incident.

Takes: plain use, in TypeScript. The rota is a record in a row, whose order is stored and read back. With no undo, the request is `failed` too, and not `stalled`.
Promise: B3, D3, D4. On 96095e44 the first is undone, and the second stalls.
Cause: `has_step_changed` in crates/kernel/src/crank/undo_asks.rs calls a row unchanged if only the order of its members differs, but the new order is stored.
Control: the same turn, which also counts a shift.
"""

from kit import *

SOURCE = """
import { actor, ctx, ensure, internal, method, overlapping, Table, view } from "crankworks";

@actor
export class Desk {
  rotas = new Table<string, Record<string, number>>();
  @method fill(): void { this.rotas.set("day", { ada: 0, bob: 0, cyd: 0 }); }
  @view order(): string[] { return Object.keys(this.rotas.get("day")!); }
  @internal turn(): void {
    const shifts = ctx.id === "control" ? 1 : 0;
    const turn = () => {
      const [[name, count], ...rest] = Object.entries(this.rotas.get("day")!);
      this.rotas.set("day", Object.fromEntries([...rest, [name, count + shifts]]));
    };
    if (ctx.id === "bare") turn();
    else ctx.undoBy(ctx.me(Desk).turnBack(shifts), turn);
  }
  @internal turnBack(shifts: number): void {
    const rest = Object.entries(this.rotas.get("day")!), [name, count] = rest.pop()!;
    this.rotas.set("day", Object.fromEntries([[name, count - shifts], ...rest]));
  }
  @method @overlapping async assign(desk: string): Promise<void> {
    await ctx.actor(Desk, desk).turn();
    ensure(false, "the next step failed");
  }
}
"""
FIRST = ["ada", "bob", "cyd"]
c = Live("reordered-row", built("desks", SOURCE, "typescript"), nodes=1)


def assign(desk: str) -> tuple[str, list[str]]:
    c.must(f"desk/{desk}/fill")
    assert c.read(f"desk/{desk}/order") == FIRST
    return c.call("desk/front/assign", desk)[1]["outcome"], c.read(f"desk/{desk}/order")


assert assign("control") == ("failed", FIRST), "the control failed"
seen = {desk: assign(desk) for desk in ("undoable", "bare")}
end(int(any(outcome == "failed" and order != FIRST for outcome, order in seen.values())), str(seen))
