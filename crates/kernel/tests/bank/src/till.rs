//! Refunds that have undos of their own, for all that they do or for a part.

use crankworks::{Context, Result, bail};

#[crankworks::state]
#[derive(Default)]
pub struct Till {
    cash: i64,
    refunds: i64,
}

#[crankworks::actor]
impl Till {
    /// Takes these steps against `till/t`. `undoable` names the fields whose changes by a refund have undos.
    #[public]
    #[overlapping]
    async fn run(ctx: Context<Self>, plan: (String, String)) -> Result<()> {
        let (steps, undoable) = plan;
        let till = ctx.actor::<Till>("t");
        for step in steps.split(' ') {
            match step {
                "charge" => till.charge(undoable.clone()).await?,
                "refund" => till.refund(undoable.clone()).await?,
                "order_refund" => ctx.me().run(("refund".into(), undoable.clone())).send(),
                "final" => ctx.point_of_no_return(),
                "event" => ctx.emit("noted", &()),
                "fill" => ctx.with(|it| (0..4095).for_each(|_| it.book(ctx, (1, 0))))?,
                "fail" => bail!("the next step failed"),
                callees => ctx.me().run((callees.replace('+', " "), undoable.clone())).await?,
            }
            ctx.yield_now().await;
        }
        Ok(())
    }

    #[internal]
    fn charge(&mut self, ctx: Context<Self>, undoable: String) {
        self.cash -= 100;
        ctx.undo_by(ctx.me().refund(undoable));
    }

    #[internal]
    #[overlapping]
    async fn refund(ctx: Context<Self>, undoable: String) -> Result<()> {
        let has_undo = |field| undoable.contains(field);
        ctx.with(|it| if has_undo("cash") { it.book(ctx, (100, 0)) } else { it.cash += 100 })?;
        ctx.with(|it| if has_undo("refunds") { it.book(ctx, (0, 1)) } else { it.refunds += 1 })
    }

    #[internal]
    fn book(&mut self, ctx: Context<Self>, changes: (i64, i64)) {
        let (cash, refunds) = changes;
        self.cash += cash;
        self.refunds += refunds;
        ctx.undo_by(ctx.me().book((-cash, -refunds)));
    }

    #[view]
    fn books(&self) -> (i64, i64) {
        (self.cash, self.refunds)
    }
}
