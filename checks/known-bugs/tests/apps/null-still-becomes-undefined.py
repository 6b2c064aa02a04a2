"""After a rollback, old TypeScript code still turns a stored `null` into `undefined`, if it has the field as `limit?: number`.

Version 2 widens that to `limit?: number | null`, where null means "no limit", and is deployed with no migration. A client lifts the limit.
After a rollback, one write to another field and a roll forward, the usual limit is back. Every call got 200.

Promises: D52, D55, D121. Takes: such a deploy, and a rollback or an old task. The control has no write while it is rolled back.
Cause: crates/kernel/src/apps/schema.rs takes the two types for the same, since only a `title` tells their nulls apart.
"""

from kit import *

SOURCE = r"""
import { actor, method, view } from "crankworks";
@actor export class Card {
  cents = 0;
  limit?: number %s;
  @method lift(): void { this.limit = %s; }
  @method load(): void { this.cents++; }
  @view shown(): string { return String(this.limit); }
}
"""
old, new = (built("limits", SOURCE % it, "typescript") for it in (("", "1000"), ("| null", "null")))
c = Live("limits", old, nodes=3)
if c.req("POST", "/v1/apps", open(new, "rb").read(), timeout=60)[0] == 409:
    end(0, "the deploy needs a migration")
c.deploy(new)
for id in "control", "a":
    c.must(f"card/{id}/lift")
assert c.crank("rollback", "limits")[0] == 0
status = c.call("card/a/load")[0]
c.deploy(new)
if c.read("card/control/shown") != "null":
    end(2, "the control has changed")
shown = c.read("card/a/shown")
end(int(shown != "null"), f"a write to another field got {status}, and the null is now {shown}")
