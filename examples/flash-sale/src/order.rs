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
    Waiting,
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
    #[overlapping]
    async fn place(ctx: Context<Self>, Purchase { sale, count }: Purchase) -> Result<Status> {
        let before = ctx.with(|order| {
            ctx.undo_by(ctx.me().reset());
            std::mem::replace(&mut order.status, Status::Waiting)
        })?;
        ensure!(before == Status::New, "order {} has been placed already", ctx.id());

        let is_bought = ctx.nearest::<Sale>(&sale).take(count).await?;
        let status = if is_bought { Status::Bought } else { Status::SoldOut };
        ctx.with(|order| order.status = status)?;
        Ok(status)
    }

    /// Lets an order that has failed be placed again.
    #[internal(Order)]
    fn reset(&mut self) {
        self.status = Status::New;
    }

    /// What has become of the order.
    #[view]
    fn status(&self) -> Status {
        self.status
    }
}
