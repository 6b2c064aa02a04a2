//! A version that counts its coins in a field, and one that adds `split` and counts them in its escrow.

use crankworks::{Context, Result, Timer};
use std::time::Duration;

macro_rules! version {
    ($module:ident, ($($options:tt)*), $($more:tt)*) => {
        pub mod $module {
            use super::*;

            #[crankworks::state]
            #[derive(Default)]
            pub struct Purse {
                coins: u64,
            }

            #[crankworks::actor($($options)*)]
            impl Purse {
                /// After so many milliseconds, gives a coin to the nearest part of another purse.
                #[public]
                #[overlapping]
                async fn give(ctx: Context<Self>, (to, wait_ms): (String, u64)) -> Result<()> {
                    ctx.sleep(Duration::from_millis(wait_ms)).await;
                    ctx.nearest::<Self>(&to).add().await
                }

                /// Has the nearest part of another purse add a coin in a minute.
                #[public]
                #[overlapping]
                async fn promise(ctx: Context<Self>, to: String) -> Result<Timer> {
                    ctx.nearest::<Self>(&to).add_later().await
                }

                #[public]
                #[overlapping]
                async fn retract(ctx: Context<Self>, (to, timer): (String, Timer)) -> Result<bool> {
                    ctx.nearest::<Self>(&to).cancel(timer).await
                }

                #[public]
                fn add_later(ctx: Context<Self>) -> Timer {
                    ctx.after(Duration::from_secs(60), |me| me.add())
                }

                #[public]
                fn cancel(ctx: Context<Self>, timer: Timer) -> bool {
                    ctx.cancel(timer)
                }

                #[public]
                #[overlapping]
                async fn close(ctx: Context<Self>, wait_ms: u64) {
                    ctx.sleep(Duration::from_millis(wait_ms)).await;
                    ctx.destroy();
                }

                $($more)*
            }
        }
    };
}

version! {
    whole,
    (),
    #[internal]
    fn add(&mut self) {
        self.coins += 1;
    }
}

version! {
    splitting,
    (split),
    #[internal]
    #[overlapping]
    async fn add(ctx: Context<Self>) -> Result<()> {
        Ok(ctx.escrow().apply([("coins", 1)]).await?)
    }

    #[public]
    #[overlapping]
    async fn hold(ctx: Context<Self>) -> Result<()> {
        let hold = ctx.escrow().hold([("coins", 1)]).await?;
        ctx.sleep(Duration::from_secs(60)).await;
        hold.release().await;
        Ok(())
    }

    #[internal]
    fn cancel_none(&self) {}

    /// Cancels a timer after a call to itself, and then perhaps fails.
    #[public]
    #[overlapping]
    async fn cancel_later(ctx: Context<Self>, (timer, fails): (Timer, bool)) -> Result<bool> {
        ctx.me().cancel_none().await?;
        let was_set = ctx.cancel(timer);
        assert!(!fails);
        Ok(was_set)
    }

    #[public]
    fn split(ctx: Context<Self>) -> Result<()> {
        ctx.escrow().split()
    }

    #[public]
    #[overlapping]
    async fn merge(ctx: Context<Self>) -> Result<()> {
        ctx.escrow().merge().await
    }

    /// Those in the field, and those in the escrow.
    #[view]
    fn coins(&self, ctx: Context<Self>) -> (u64, u64) {
        (self.coins, ctx.escrow().total("coins"))
    }
}
