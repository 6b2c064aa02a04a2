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

    /// Waits, takes out the first pocket, and puts it in some place with more coins, in one of four ways.
    #[public]
    #[overlapping]
    async fn repack(ctx: Context<Self>, (ms, way, to, more): (u64, String, u64, i64)) -> Result<()> {
        ctx.sleep(Duration::from_millis(ms)).await;
        let coins = ctx.with(|purse| purse.pockets.get(&0))?.unwrap_or(0) + more;
        let steps = if way.starts_with("add") { [true, false] } else { [false, true] };
        for (adds, is_last) in steps.into_iter().zip([false, true]) {
            if is_last && way.ends_with("wait") {
                ctx.yield_now().await;
            }
            ctx.with(|purse| match adds {
                true => purse.pockets.insert(&to, &coins),
                false => purse.pockets.remove(&0),
            })?;
        }
        Ok(())
    }

    /// Waits, and puts the first pocket in the place of the second. What it puts in the first it later throws away.
    #[public]
    #[overlapping]
    async fn shift(ctx: Context<Self>, (ms, takes): (u64, bool)) -> Result<()> {
        ctx.sleep(Duration::from_millis(ms)).await;
        ctx.with(|Purse { pockets, .. }| {
            let both = [0, 1].map(|it| if takes { pockets.take(&it) } else { pockets.get(&it) });
            pockets.insert(&0, &both[1].unwrap_or(0));
            pockets.insert(&1, &both[0].unwrap_or(0));
        })?;
        ctx.yield_now().await;
        ctx.with(|purse| purse.pockets.remove(&0))
    }

    /// Has a timer fill one pocket.
    #[public]
    fn fill_later(ctx: Context<Self>, ms: u64) {
        ctx.after(Duration::from_millis(ms), |me| me.fill((1, 5)));
    }
}
