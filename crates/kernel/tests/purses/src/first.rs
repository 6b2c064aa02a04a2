//! Counts whole coins.

use std::time::Duration;

use crankworks::{Context, Map, Result};

#[crankworks::state]
#[derive(Default)]
pub struct Purse {
    pub coins: i64,
    pockets: Map<u64, i64>,
}

impl Purse {
    fn deposit(&mut self, coins: i64) {
        self.coins += coins;
        self.pockets.insert(&0, &(self.pockets.get(&0).unwrap_or(0) + coins));
    }

    fn count(&self) -> [i64; 4] {
        [self.coins, self.pockets.iter().map(|(_, coins)| coins).sum(), 0, 0]
    }
}

crate::purse! {
    "1",
    (),
    /// Puts so many coins into each of so many more pockets.
    #[public]
    fn fill(&mut self, order: (u64, i64)) {
        (1..=order.0).for_each(|pocket| self.pockets.insert(&pocket, &order.1));
    }

    /// Has a timer fill one pocket.
    #[public]
    fn fill_later(ctx: Context<Self>, ms: u64) {
        ctx.after(Duration::from_millis(ms), |me| me.fill((1, 5)));
    }
}
