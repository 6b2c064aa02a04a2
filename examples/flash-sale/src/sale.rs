//! The one actor that every order needs.

use crankworks::{Context, Result, ensure};

use crate::order::Order;

const LEFT: &str = "left";
const SOLD: &str = "sold";

/// A sale. Its stock is not here but in its escrow, which its branches share.
#[crankworks::state]
pub struct Sale {
    item: String,
}

#[crankworks::data]
pub struct Offer {
    item: String,
    stock: u64,
}

#[crankworks::data]
pub struct Standing {
    item: String,
    left: u64,
    sold: u64,
    is_split: bool,
}

// The rate is low so that you can see a split on a laptop. Plain `split` waits for 1,000 changes a second.
#[crankworks::actor(split_above = 20)]
impl Sale {
    /// Opens the sale.
    #[public]
    fn open(ctx: Context<Self>, Offer { item, stock }: Offer) -> Result<Self> {
        ctx.escrow().deposit([(LEFT, stock)])?;
        Ok(Self { item })
    }

    /// Sells so many if there are so many left, and says whether it did.
    ///
    /// A branch runs this too, so it uses none of the sale's own state.
    #[internal(Order)]
    async fn take(ctx: Context<Self>, count: u32) -> Result<bool> {
        ensure!(ctx.exists(), "there is no sale `{}`", ctx.id());
        let count = i64::from(count);
        let is_sold = ctx.escrow().apply([(LEFT, -count), (SOLD, count)]).await.is_ok();
        if is_sold {
            ctx.emit(SOLD, &count);
        }
        Ok(is_sold)
    }

    /// How much is left and how much is sold, over all branches.
    #[view]
    fn standing(&self, ctx: Context<Self>) -> Standing {
        let totals = ctx.escrow().totals();
        Standing {
            item: self.item.clone(),
            left: totals.of(LEFT),
            sold: totals.of(SOLD),
            is_split: ctx.escrow().is_split(),
        }
    }
}
