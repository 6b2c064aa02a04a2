//! Steps with several changes, whose undos leave some.

use crankworks::{Context, Result, bail};

#[crankworks::state]
#[derive(Default)]
pub struct Card {
    cash: i64,
    /// What this means depends on the case.
    number: i64,
}

#[crankworks::actor]
impl Card {
    /// Takes one step, and then fails.
    #[public]
    #[overlapping]
    async fn regret(ctx: Context<Self>, case: String) -> Result<()> {
        if case == "own_status" {
            ctx.with(|card| card.begin(ctx))?;
        }
        ctx.with(|card| {
            ctx.undo_by(ctx.me().refund());
            card.cash -= 100;
            match &*case {
                "highest_debt" => card.number = card.number.max(-card.cash),
                _ => card.number += 1,
            }
        })?;
        ctx.me().books().await?;
        bail!("no, after all")
    }

    /// Its undo takes back what that of its callee leaves.
    #[public]
    #[overlapping]
    async fn delegate(ctx: Context<Self>) -> Result<()> {
        ctx.with(|card| card.begin(ctx))?;
        ctx.me().regret("callers_status".into()).await
    }

    #[internal]
    fn begin(&mut self, ctx: Context<Self>) {
        ctx.undo_by(ctx.me().reset());
        self.number = 1;
    }

    #[internal]
    fn reset(&mut self) {
        self.number = 0;
    }

    #[internal]
    fn refund(&mut self) {
        self.cash += 100;
    }

    #[view]
    fn books(&self) -> Vec<i64> {
        vec![self.cash, self.number]
    }
}
