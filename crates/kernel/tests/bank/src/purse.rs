//! Steps that name an undo, and use `keep_on_failure` beside it.

use crankworks::{Context, Map, Result, bail};

const PRICE: i64 = 100;

#[crankworks::state]
#[derive(Default)]
pub struct Purse {
    cash: i64,
    tries: Vec<u64>,
    notes: Map<u64, i64>,
}

#[crankworks::actor]
impl Purse {
    #[public]
    fn deposit(&mut self, amount: i64) {
        self.cash += amount;
    }

    #[public]
    #[overlapping]
    async fn regret(ctx: Context<Self>, way: String) -> Result<()> {
        ctx.me().charge(way).await?;
        bail!("no, after all")
    }

    #[public]
    #[isolated]
    async fn regret_in_closures(ctx: Context<Self>) -> Result<()> {
        ctx.keep_on_failure(|| ctx.with(|me| me.tries.push(1)))?;
        ctx.with(|me| {
            ctx.undo_by(ctx.me().deposit(PRICE));
            ctx.keep_on_failure(|| me.note(ctx));
            me.debit();
        })?;
        ctx.yield_now().await;
        bail!("no, after all")
    }

    #[internal]
    fn charge(&mut self, ctx: Context<Self>, way: String) {
        ctx.undo_by(ctx.me().deposit(PRICE));
        match &*way {
            "event" => ctx.keep_on_failure(|| ctx.emit("tried", &(self.cash, &way))),
            "row" => ctx.keep_on_failure(|| self.notes.insert(&0, &self.cash)),
            "nested_rows" => ctx.keep_on_failure(|| {
                self.notes.insert(&0, &self.notes.get(&1).unwrap_or(1));
                ctx.keep_on_failure(|| self.notes.remove(&1));
            }),
            "row_by_method" => (0..3).for_each(|_| ctx.keep_on_failure(|| self.note(ctx))),
            "field_and_back" => {
                ctx.keep_on_failure(|| self.tries.push(1));
                self.tries.pop();
            }
            // A field is its step's, wherever it is changed.
            "debit" => return ctx.keep_on_failure(|| self.debit()),
            _ => unreachable!(),
        }
        self.debit();
    }

    fn debit(&mut self) {
        if self.cash >= PRICE {
            self.cash -= PRICE;
        }
    }

    fn note(&mut self, ctx: Context<Self>) {
        self.notes.insert(&0, &self.cash);
        ctx.emit("tried", &());
    }

    #[view]
    fn cash(&self) -> i64 {
        self.cash
    }
}
