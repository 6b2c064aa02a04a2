"""An arm of an isolated TypeScript method assigns a whole field, and loses another arm's change to its first item, with 200.

Takes: a field that is a list of 256 objects or more.
Promise: docs/guide/sdk.md says that an arm "conflicts if it overwrites what another has written since it read".
Cause: `contentsOf` in sdk/runtime/arms.ts goes by breadth, so it spends its whole bound on the items' identities and sees inside none.
Control: the same with a list of 10.
"""

from kit import Live, built, end

SOURCE = """
import { actor, ctx, isolated, method, view } from "crankworks";
@actor export class Payer {
  bills: { id: string; cents: number }[] = [];
  @method fill(length: number): void { this.bills = Array.from({ length }, (_, it) => ({ id: `b${it}`, cents: 0 })); }
  @view first(): number { return this.bills[0]!.cents; }
  @method @isolated async both(): Promise<void> {
    const slow = async () => {
      const raised = this.bills.map((it) => ({ ...it, cents: it.cents + 1 }));
      await ctx.sleep(300);
      this.bills = raised;
    };
    const fast = async () => {
      await ctx.sleep(1);
      this.bills[0]!.cents += 100;
    };
    await Promise.all([slow(), fast()]);
  }
}
"""
cluster = Live("ts-arm-long-list", built("payers", SOURCE, "typescript"), nodes=1)


def both(length: int) -> tuple[int, int]:
    cluster.must(f"payer/{length}/fill", length)
    return cluster.call(f"payer/{length}/both")[0], cluster.read(f"payer/{length}/first")


short, long = both(10), both(256)
end(int(long == (200, 1)), f"status and cents: {short} with 10 bills, {long} with 256")
