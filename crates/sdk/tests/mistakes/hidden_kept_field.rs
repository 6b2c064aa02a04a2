use crankworks::Context;

#[crankworks::state]
#[derive(Default)]
pub struct Wallet {
    tries: Vec<u64>,
}

#[crankworks::actor]
impl Wallet {
    #[public]
    fn charge(&mut self, ctx: Context<Self>) {
        note(ctx, &mut self.tries);
    }
}

fn note(ctx: Context<Wallet>, tries: &mut Vec<u64>) {
    ctx.keep_on_failure(|| tries.push(ctx.now_ms()));
}

fn main() {}
