"""K13: after a rollback, old TypeScript code turns a stored `null` into `undefined`, in an added field `limit?: number | null`.

Here `null` means "no limit", and `undefined` means "the usual one". The call gets 200. With a limit of 5, which is the control, the field stays.
Promises: N87, D121. Takes: such a field, and an old task or a rollback that writes the actor.
Cause: crates/kernel/src/apps/schema/outline.rs, `digest`, counts both as unset.
"""

from kit import *

SOURCE = r"""
import { actor, method, view } from "crankworks";
@actor export class Wallet {
  cash = 0;
  @method add(cents: number): void { this.cash += cents; }
  MORE
}
"""
MORE = """limit?: number | null;
  @method setLimit(limit: number | null): void { this.limit = limit; }
  @view shown(): string { return String(this.limit); }"""
one, two = (built("limits", SOURCE.replace("MORE", it), "typescript") for it in ("", MORE))
c = Live("limits", one, nodes=3)
c.deploy(two)


def through_a_rollback(id, limit):
    c.must(f"wallet/{id}/setLimit", limit)
    assert c.read(f"wallet/{id}/shown") == json.dumps(limit)
    assert c.crank("rollback", "limits")[0] == 0
    status = c.call(f"wallet/{id}/add", 1)[0]
    assert c.crank("rollback", "limits")[0] == 0
    assert status in (200, 503), status
    return c.read(f"wallet/{id}/shown")


if through_a_rollback("five", 5) != "5":
    end(2, "the control lost its limit")
seen = through_a_rollback("none", None)
end(int(seen != "null"), f"a confirmed `null` is `{seen}` after the old version's write")
