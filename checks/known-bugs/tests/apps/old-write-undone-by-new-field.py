"""After a rollback, old code's own confirmed write is put back in silence, if an added optional field is set inside the same field of the actor.

Version 2 adds `note?: string` to the tickets of a queue, which is a `Record` in the order of arrival. After a rollback, `toBack("ada")` gets 200, but Ada
is still first. And `lift()`, which sets an old member `limit?: number | null` to `null`, gets 200 and leaves it `undefined`. Both show at once, to the version that wrote them.
The manual says that such a write is refused. K13 is about the new field, and this is about the old ones. The control has no note set.

Promises: D52 (a rollback loses nothing), D121, B2.
Takes: an optional field that is set inside one of an actor's fields, and a rollback or an old task. No fault.
Cause: crates/kernel/src/apps/schema/outline.rs. `digest` sorts the members of a map, and leaves out named ones that are null. So `complete` takes the field for
unchanged, and stores the earlier value in its place.
"""

from kit import *

SOURCE = r"""
import { actor, method, view } from "crankworks";
interface Ticket { seats: number; limit?: number | null; NOTE }
@actor export class Queue {
  waiting: Record<string, Ticket> = {};
  @method join(name: string): void { this.waiting[name] = { seats: 1 }; }
  @method toBack(name: string): void { const ticket = this.waiting[name]; delete this.waiting[name]; this.waiting[name] = ticket; }
  @method lift(name: string): void { this.waiting[name].limit = null; }
  @view shown(): string { return Object.entries(this.waiting).map(([name, it]) => `${name}: ${it.limit}`).join(", "); }
  ANNOTATE
}
"""
version = lambda note, annotate: built(
    "queues", SOURCE.replace("NOTE", note).replace("ANNOTATE", annotate), "typescript"
)
c = Live("queues", version("", ""), nodes=3)
c.deploy(
    version(
        "note?: string",
        '@method annotate(name: string): void { this.waiting[name].note = "aisle"; }',
    )
)
for id in "plain", "noted":
    for name in "ada", "bob":
        c.must(f"queue/{id}/join", name)
c.must("queue/noted/annotate", "bob")
assert c.crank("rollback", "queues")[0] == 0


def lost(id):
    for method in "toBack", "lift":
        before = c.read(f"queue/{id}/shown")
        status = c.call(f"queue/{id}/{method}", "ada")[0]
        assert status in (200, 503), status
        if status == 200 and c.read(f"queue/{id}/shown") == before:
            yield f'`{method}("ada")` got 200 and left "{before}"'


if wrong := list(lost("plain")):
    end(2, f"the control: {wrong}")
wrong = list(lost("noted"))
end(1, "; ".join(wrong)) if wrong else end(0, "each write was stored or refused")
