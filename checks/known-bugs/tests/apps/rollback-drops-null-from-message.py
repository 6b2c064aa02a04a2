"""After a rollback, a timer that only the newer version understands runs on the older one, which ignores its `null` or fails on it.

Version 2 lets a change say `limit: null`, which lifts the limit, and `{ ada: null }`, which removes a share. Timers with these are confirmed, and the
app is rolled back. The first does nothing, with no incident. The second becomes a dead letter, in Rust too. On 96095e44 only the case `widened` goes wrong.

Promises: N82, D52, and docs/guide/upgrades.md ("Messages and timers that only the newer version understands still run on it").
Takes: an argument that has come to accept null, and a rollback. The control has no rollback.
Cause: `takes_value` in crates/kernel/src/apps/schema/literal.rs also tries the value without any of its null members, but the message is delivered with them.
And `stands_in` takes `limit?: number` for a type that reads null, though its code gets `undefined`.
"""

from kit import *

SOURCE = r"""
import { actor, ctx, internal, method, view } from "crankworks";
interface Added { note?: string; NEW_MEMBER }
interface Widened { limit?: number OR_NULL }
type Shares = Record<string, number OR_NULL>;
@actor export class Card {
  limit: number | null = 100;
  shares: Record<string, number> = { ada: 1 };
  @method added(change: Added): void { ctx.after(4000, ctx.me(Card).amend(change)); }
  @method widened(change: Widened): void { ctx.after(4000, ctx.me(Card).apply(change)); }
  @method entry(shares: Shares): void { ctx.after(4000, ctx.me(Card).share(shares)); }
  @internal amend(change: Added): void { this.apply(change as Widened); }
  @internal apply({ limit }: Widened): void { if (limit !== undefined) this.limit = limit; }
  @internal share(shares: Shares): void {
    for (const [name, share] of Object.entries(shares)) {
      if (share === null) delete this.shares[name];
      else this.shares[name] = share;
    }
  }
  @view all(): unknown { return [this.limit, this.shares]; }
}
"""
CASES = {
    "added": ({"limit": None}, [None, {"ada": 1}]),
    "widened": ({"limit": None}, [None, {"ada": 1}]),
    "entry": ({"ada": None, "bob": 2}, [100, {"bob": 2}]),
}
first, second = (
    built("changes", SOURCE.replace("OR_NULL", null).replace("NEW_MEMBER", member), "typescript")
    for null, member in (("", ""), ("| null", "limit?: number | null"))
)
c = Live("changes", first, nodes=3)
c.deploy(second)


def faults(stem: str, rolls_back: bool) -> list[str]:
    for name, (change, _) in CASES.items():
        c.must(f"card/{stem}-{name}/{name}", change)
    assert not rolls_back or c.crank("rollback", "changes")[0] == 0

    def wrong() -> list[str]:
        seen = {name: c.read(f"card/{stem}-{name}/all") for name in CASES}
        return [f"{it}: {seen[it]}, not {CASES[it][1]}" for it in CASES if seen[it] != CASES[it][1]]

    until(lambda: not wrong(), 12)
    return wrong()


if found := faults("control", False):
    end(2, f"the control: {found}")
found = faults("rolled", True)
end(1, f"{'; '.join(found)}; {c.incidents()} incidents") if found else end(0, "both timers ran")
