"""A TypeScript request whose only change was kept stalls, where it should fail.

Takes: a step that reads a list, keeps `this.note = undefined` for an optional field that is unset, and throws. The handler catches that,
keeps a count, waits and fails.
Promise: docs/guide/sdk.md, rule 4 for undo, and what `keepOnFailure` is for.
Cause: `watchAssignments` in sdk/runtime/state.ts sees no change, so `undoBy` notes none as covered. But `hasChanged` later sees one.
Control: the same assignment in a helper, which the build does not clear.
"""

from kit import Live, built, end

SOURCE = """
import { actor, ctx, ensure, internal, method, overlapping } from "crankworks";
@actor export class Book {
  lots = [50];
  note?: string;
  refusals = 0;
  @method open(): void {}
  @internal refund(): void { this.lots[0]! += 100; }
  private clear(): void { this.note = undefined; }
  @method @overlapping async charge(byHelper: boolean): Promise<void> {
    try {
      ctx.undoBy(ctx.me(Book).refund(), () => {
        const cash = this.lots[0]!;
        if (byHelper) ctx.keepOnFailure(() => this.clear());
        else ctx.keepOnFailure(() => { this.note = undefined; });
        ensure(cash >= 100, "too little cash");
        this.lots[0]! -= 100;
      });
    } catch (error) {
      ctx.keepOnFailure(() => this.refusals++);
      await ctx.sleep(1);
      throw error;
    }
  }
}
"""
cluster = Live("ts-kept-undefined", built("notes", SOURCE, "typescript"), nodes=1)


def outcome(by_helper: bool) -> str:
    cluster.must(f"book/{by_helper}/open")
    return str(cluster.call(f"book/{by_helper}/charge", by_helper)[1]["outcome"])


assert outcome(True) == "failed", "the control failed"
seen = outcome(False)
end(int(seen != "failed"), f"the request ended as {seen}")
