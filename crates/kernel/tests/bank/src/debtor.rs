//! An actor whose undo can fail.

use crankworks::{Context, Result, bail};

#[crankworks::state]
#[derive(Default)]
pub struct Debtor {
    loans: u32,
}

#[crankworks::actor(split)]
impl Debtor {
    #[public]
    fn close(&self, ctx: Context<Self>) {
        ctx.destroy();
    }

    #[public]
    fn fund(&self, ctx: Context<Self>) -> Result<()> {
        ctx.escrow().deposit([("cash", 100)])
    }

    /// Fails after a step whose undo needs 100.
    #[public]
    #[overlapping]
    async fn borrow_in_vain(ctx: Context<Self>) -> Result<()> {
        ctx.with(|debtor| {
            debtor.loans += 1;
            ctx.undo_by(ctx.me().repay());
        })?;
        ctx.yield_now().await;
        bail!("no loan was granted")
    }

    #[internal]
    #[overlapping]
    async fn repay(ctx: Context<Self>) -> Result<()> {
        ctx.escrow().apply([("cash", -100)]).await?;
        ctx.with(|debtor| debtor.loans = 0)
    }

    #[view]
    fn cash(&self, ctx: Context<Self>) -> u64 {
        ctx.escrow().totals().of("cash")
    }
}
