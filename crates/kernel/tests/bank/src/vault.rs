//! An escrow that must be opened.

use std::time::Duration;

use crankworks::{Context, Result, bail};

/// Its amounts are in its escrow.
#[crankworks::state]
pub struct Vault {
    loans: u32,
}

#[crankworks::actor(split)]
impl Vault {
    #[public]
    fn open() -> Self {
        Self { loans: 0 }
    }

    #[public]
    fn close(&self, ctx: Context<Self>) {
        ctx.destroy();
    }

    /// Fails after a step whose undo needs 100.
    #[public]
    #[overlapping]
    async fn borrow_in_vain(ctx: Context<Self>) -> Result<()> {
        ctx.with(|vault| {
            vault.loans += 1;
            ctx.undo_by(ctx.me().repay());
        })?;
        ctx.yield_now().await;
        bail!("no loan was granted")
    }

    #[internal]
    #[overlapping]
    async fn repay(ctx: Context<Self>) -> Result<()> {
        ctx.escrow().apply([("cash", -100)]).await?;
        ctx.with(|vault| vault.loans = 0)
    }

    /// Takes 100 in one of several ways, none of which looks at the state.
    #[public]
    #[overlapping]
    async fn receive(ctx: Context<Self>, how: String) -> Result<()> {
        let (escrow, changes) = (ctx.escrow(), [("cash", 100)]);
        match &*how {
            "apply" => escrow.apply(changes).await?,
            "hold" => escrow.hold(changes).await?.commit().await,
            "until" => escrow.until(ctx.now_ms() + 100).apply(changes).await?,
            "later" => {
                ctx.sleep(Duration::from_secs(5)).await;
                escrow.apply(changes).await?
            }
            _ => escrow.deposit([("cash", 100)])?,
        }
        Ok(())
    }

    /// Adds to each asset, waiting for funds for a minute.
    #[public]
    #[overlapping]
    async fn add(ctx: Context<Self>, changes: Vec<(String, i64)>) -> Result<()> {
        Ok(ctx.escrow().until(ctx.now_ms() + 60_000).apply(changes).await?)
    }

    #[public]
    fn split(&self, ctx: Context<Self>) -> Result<()> {
        ctx.escrow().split()
    }

    #[view]
    fn cash(&self, ctx: Context<Self>) -> u64 {
        ctx.escrow().totals().of("cash")
    }
}
