"""A request whose undos have put every field back is `stalled`, with an incident, once its app is built again.

Takes: plain use. One step sets an order's status, and its undo resets that. A later step debits the cash and moves the status on,
and its undo refunds. So the first undo overwrites the status, as in examples/instructions.
Promise: docs/guide/sdk.md: "The request ends as `failed` if every change was undone". CHANGELOG.md warns only of changes that are to stay.
Cause: `judge_undo` in crank/step_records.rs judges each undo as it ends, before the same actor's older undos have run.
Control: the second step leaves the status alone.
"""

from kit import Live, built, end

TYPESCRIPT = """
import { actor, ctx, ensure, internal, method, overlapping, view } from "crankworks";
@actor export class Order {
  cash = 0;
  status = "";
  @view all(): [number, string] { return [this.cash, this.status]; }
  @internal reset(): void { this.status = ""; }
  @internal refund(): void { this.cash += 100; }
  @method @overlapping async place(next: string): Promise<void> {
    ctx.undoBy(ctx.me(Order).reset(), () => (this.status = "placing"));
    await ctx.sleep(1);
    ctx.undoBy(ctx.me(Order).refund(), () => { this.cash -= 100; this.status = next; });
    await ctx.sleep(1);
    ensure(false, "there is no courier");
  }
}
"""
RUST = """
use crankworks::{Context, Result, bail};
#[crankworks::state]
#[derive(Default)]
pub struct Order { cash: i64, status: String }
#[crankworks::actor]
impl Order {
    #[view] fn all(&self) -> (i64, String) { (self.cash, self.status.clone()) }
    #[internal] fn reset(&mut self) { self.status.clear(); }
    #[internal] fn refund(&mut self) { self.cash += 100; }
    #[public] #[overlapping]
    async fn place(ctx: Context<Self>, next: String) -> Result<()> {
        ctx.with(|it| { it.status = "placing".into(); ctx.undo_by(ctx.me().reset()); })?;
        ctx.yield_now().await;
        ctx.with(|it| { it.cash -= 100; it.status = next; ctx.undo_by(ctx.me().refund()); })?;
        ctx.yield_now().await;
        bail!("there is no courier")
    }
}
crankworks::app!("orders": Order);
"""
outcomes = {}
for language, source in (("typescript", TYPESCRIPT), ("rust", RUST)):
    cluster = Live("wholly-undone", built("orders", source, language), nodes=1)
    if cluster.call("order/control/place", "placing")[1]["outcome"] != "failed":
        end(2, "the control failed")
    outcomes[language] = cluster.call("order/case/place", "paid")[1]["outcome"]
    assert cluster.read("order/case/all") == [0, ""]
    cluster.stop()
end(int(set(outcomes.values()) != {"failed"}), f"every field is as it was, after {outcomes}")
