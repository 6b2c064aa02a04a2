"""A TypeScript step that debits 200 lots, and keeps an event or a count for each, runs out of fuel once its app is built again.

Takes: plain use. One `undoBy` whose loop changes a field of 200 entries and calls `keepOnFailure`. Built by 96095e44, it can do so 3,999 times.
Promise: programs that follow the guide keep working. CHANGELOG.md says "up to three times the fuel", and "Make many changes in one step".
Cause: each `keepOnFailure` inside a step copies the whole field (`endStretch` in sdk/undo.ts), and the step's end compares every copy.
Control: the same debits, with the events after the loop.
"""

from kit import Live, built, end

SOURCE = """
import { actor, ctx, internal, method } from "crankworks";
@actor export class Book {
  lots: { id: string; cash: number }[] = [];
  tries = 0;
  @method fill(): void { for (let i = 0; i < 200; i++) this.lots.push({ id: `lot${i}`, cash: 1000 }); }
  @internal refund(): void { for (const lot of this.lots) lot.cash++; }
  @method charge(way: string): void {
    ctx.undoBy(ctx.me(Book).refund(), () => {
      for (const lot of this.lots) {
        lot.cash--;
        if (way == "event") ctx.keepOnFailure(() => ctx.emit("charged", lot.id));
        if (way == "count") ctx.keepOnFailure(() => this.tries++);
      }
      if (way == "after") ctx.keepOnFailure(() => this.lots.forEach((it) => ctx.emit("charged", it.id)));
    });
  }
}
"""
cluster = Live("ts-kept-events", built("lots", SOURCE, "typescript"), nodes=1)
cluster.must("book/b/fill")
cluster.must("book/b/charge", "after")
failures = {way: cluster.call("book/b/charge", way)[1].get("detail") for way in ("event", "count")}
end(int(any(failures.values())), f"the failures: {failures}")
