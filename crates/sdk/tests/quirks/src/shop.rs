//! An actor that begins with rows, and makes other values of its own type.

use crankworks::{Context, Map};

#[crankworks::state]
#[serde(default)]
pub struct Shop {
    discount: u64,
    stock: Map<u64, u64>,
}

impl Default for Shop {
    fn default() -> Self {
        let mut stock = Map::new();
        stock.insert(&1, &10);
        Self { discount: 5, stock }
    }
}

#[crankworks::actor]
impl Shop {
    #[public]
    fn set(&mut self, row: (u64, u64)) {
        self.stock.insert(&row.0, &row.1);
    }

    #[public]
    fn reset_discount(&mut self) {
        self.discount = Self::default().discount;
    }

    #[public]
    fn rehearse() -> (Option<u64>, Vec<(u64, u64)>) {
        let mut scratch = Self::default();
        (2..6).for_each(|item| scratch.set((item, 0)));
        (scratch.stock.take(&1), scratch.stock.range(..4).rev().collect())
    }

    #[public]
    #[overlapping]
    async fn look_and_fail(ctx: Context<Self>) -> crankworks::Result<()> {
        ctx.with(|_| ())?;
        ctx.me().reset_discount().await?;
        crankworks::bail!("it was meant to fail")
    }

    #[view]
    fn all(&self) -> Vec<(u64, u64)> {
        self.stock.iter().collect()
    }
}
