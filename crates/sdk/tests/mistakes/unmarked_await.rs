use crankworks::Context;

#[crankworks::state]
#[derive(Default)]
pub struct Wallet {}

#[crankworks::actor]
impl Wallet {
    #[public]
    async fn unmarked(ctx: Context<Self>) {
        ctx.me().unmarked().send();
    }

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
