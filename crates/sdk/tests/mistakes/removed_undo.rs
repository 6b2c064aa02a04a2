use crankworks::{Context, Result};

#[crankworks::state]
#[derive(Default)]
struct Wallet {}

#[crankworks::actor]
impl Wallet {
    #[internal]
    fn refund(&mut self) {}

    #[public]
    #[overlapping]
    async fn pay(ctx: Context<Self>) -> Result<()> {
        ctx.undo(ctx.me().refund());
        ctx.me().refund().undo_with(ctx.me().refund()).await?;
        ctx.fetch("POST", "https://pay.example").undo_with(ctx.me().refund()).await?;
        Ok(())
    }
}

fn main() {}
