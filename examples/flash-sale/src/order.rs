//! One customer's order.

use crankworks::{Context, Result, ensure};

use crate::sale::Sale;

/// An order, which can be placed once.
#[crankworks::state]
#[derive(Default)]
pub struct Order {
    status: Status,
}

#[crankworks::data]
#[derive(Default, Clone, Copy, PartialEq, Eq)]
#[serde(rename_all = "snake_case")]
pub enum Status {
    #[default]
    New,
    Bought,
    SoldOut,
}

#[crankworks::data]
pub struct Purchase {
    sale: String,
    count: u32,
}

#[crankworks::actor(vats = 1024)]
impl Order {
    /// Buys the whole count or nothing.
    #[public]
    async fn place(ctx: Context<Self>, Purchase { sale, count }: Purchase) -> Result<Status> {
        let is_new = ctx.read(|order| order.status == Status::New)?;
        ensure!(is_new, "order {} has been placed already", ctx.id());
        let is_bought = ctx.nearest::<Sale>(&sale).take(count).await?;
        let status = if is_bought { Status::Bought } else { Status::SoldOut };
        ctx.with(|order| order.status = status)?;
        Ok(status)
    }

    /// What has become of the order.
    #[view]
    fn status(&self) -> Status {
        self.status
    }
}
