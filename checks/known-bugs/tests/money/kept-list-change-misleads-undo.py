"""A failed TypeScript request makes 100, or stalls 100 short, if its step keeps a change to a list between two of its own.

Takes: plain use. In `idle` the step debits a lot, keeps a sort of the lots, and takes the debit back. In `halves` it debits
a lot twice, and keeps a new lot in between. In `zero` it only negates a field that is 0.
Promises: D21, N24. CHANGELOG.md says that an idle step has no undo sent "also around a kept change to the same field or row".
Cause: runtime/snapshots.ts, like outline/difference.rs for rows, pairs a list's items by index, and gives up if its length differs
between stretches. `difference` in runtime/state.ts takes -0 for a change, though an `i32` stores it as 0.
Controls: the same steps without the kept change.
"""

from kit import Live, built, end

SOURCE = """
import { actor, ctx, ensure, type i32, internal, method, overlapping, view } from "crankworks";
@actor export class Book {
  lots = [{ id: "a", cash: 1000 }, { id: "b", cash: 950 }];
  position: i32 = 0;
  @internal refund(): void { this.lots.find((it) => it.id == "a")!.cash += 100; }
  @view cash(): number { return this.lots.find((it) => it.id == "a")!.cash; }
  @method @overlapping async regret([way, keeps]: [string, boolean]): Promise<void> {
    ctx.undoBy(ctx.me(Book).refund(), () => {
      if (way == "zero") return void (this.position = -this.position);
      const lot = this.lots[0];
      lot.cash -= way == "idle" ? 100 : 50;
      if (keeps && way == "idle") ctx.keepOnFailure(() => this.lots.sort((a, b) => b.cash - a.cash));
      if (keeps && way == "halves") ctx.keepOnFailure(() => this.lots.push({ id: "c", cash: 0 }));
      lot.cash += way == "idle" ? 100 : -50;
    });
    await ctx.sleep(1);
    ensure(false, "the next step failed");
  }
}
"""
cluster = Live("kept-list-change", built("books", SOURCE, "typescript"), nodes=1)
UNDONE = ("failed", 1000)


def regret(way: str, keeps: bool) -> tuple[str, int]:
    book = f"book/{way}-{keeps}"
    return cluster.call(f"{book}/regret", [way, keeps])[1]["outcome"], cluster.read(f"{book}/cash")


if {regret("idle", False), regret("halves", False)} != {UNDONE}:
    end(2, "a control failed")
seen = {way: regret(way, True) for way in ("idle", "halves", "zero")}
end(int(set(seen.values()) != {UNDONE}), f"lots of 1,000 ended as {seen}")
