//! An escrow that must be opened.

use std::time::Duration;

use crankworks::{Context, Result};

/// It has nothing but its escrow.
#[crankworks::state]
pub struct Vault {}

#[crankworks::actor(split)]
impl Vault {
    #[public]
    fn open() -> Self {
        Self {}
    }

    #[public]
    fn close(&self, ctx: Context<Self>) {
        ctx.destroy();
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
