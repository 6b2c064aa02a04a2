#[crankworks::state]
#[derive(Default)]
pub struct Till {
    cash: u64,
}

#[crankworks::actor]
impl Till {
    #[public]
    async fn add(&mut self, ctx: crankworks::Context<Self>) {
        ctx.yield_now().await;
        self.cash += 1;
    }
}

fn main() {}
