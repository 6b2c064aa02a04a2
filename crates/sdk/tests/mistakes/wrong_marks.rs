use crankworks::Context;

#[crankworks::state]
#[derive(Default)]
pub struct Wallet {}

#[crankworks::actor(split)]
impl Wallet {
    #[public]
    async fn unmarked(ctx: Context<Self>) {
        ctx.yield_now().await;
    }

    #[public]
    #[atomic]
    async fn holds(ctx: Context<Self>) {
        if let Ok(hold) = ctx.escrow().hold([("cash", -1)]).await {
            hold.release().await;
        }
    }

    #[public]
    #[atomic(fuel = 65)]
    fn greedy() {}

    #[view]
    #[atomic]
    fn looks() {}

    #[public]
    #[isolated]
    #[overlapping]
    async fn both() {}

    #[public]
    #[isolated]
    fn never_waits() {}

    #[overlapping]
    pub async fn no_method() {}
}

fn main() {}
