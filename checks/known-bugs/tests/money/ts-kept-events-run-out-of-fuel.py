"""A TypeScript step that debits 200 lots, and has a helper keep an event for each, runs out of fuel once its app is built again.

Takes: plain use. One `undoBy` whose loop changes a field of 200 entries and calls `keepOnFailure`. Built by 96095e44, it can do so 3,999 times.
Promise: programs that follow the guide keep working. CHANGELOG.md says "up to three times the fuel", and "Make many changes in one step".
Cause: each `keepOnFailure` that the build has not cleared copies the whole field (`endStretch` in sdk/undo.ts), and the step's end compares every copy.
Controls: the events after the loop; an event or a count that is kept with no helper.
"""

from kit import Live, built, end

SOURCE = """
import { actor, ctx, internal, method } from "crankworks";
@actor export class Book {
  lots: { id: string; cash: number }[] = [];
  tries = 0;
  @method fill(): void { for (let i = 0; i < 200; i++) this.lots.push({ id: `lot${i}`, cash: 1000 }); }
  @internal refund(): void { for (const lot of this.lots) lot.cash++; }
  private tell(id: string): void { ctx.emit("charged", id); }
  @method charge(way: string): void {
    ctx.undoBy(ctx.me(Book).refund(), () => {
      for (const lot of this.lots) {
        lot.cash--;
        if (way == "event") ctx.keepOnFailure(() => ctx.emit("charged", lot.id));
        if (way == "helper") ctx.keepOnFailure(() => this.tell(lot.id));
        if (way == "count") ctx.keepOnFailure(() => this.tries++);
      }
      if (way == "after") ctx.keepOnFailure(() => this.lots.forEach((it) => ctx.emit("charged", it.id)));
    });
  }
}
"""
cluster = Live("ts-kept-events", built("lots", SOURCE, "typescript"), nodes=1)
cluster.must("book/b/fill")
for way in ("after", "event", "count"):
    cluster.must("book/b/charge", way)
failure = cluster.call("book/b/charge", "helper")[1].get("detail")
end(int(bool(failure)), f"the failure: {failure}")
