#[crankworks::state]
#[derive(Default)]
pub struct Till {
    cash: u64,
}

#[crankworks::actor]
impl Till {
    #[public]
    fn add(&mut self, amount: u64) {
        self.cash += amount;
    }

    #[public]
    fn tip(ctx: crankworks::Context<Self>) {
        ctx.actor::<Till>("other").add("five").send();
    }
}

fn main() {}
