//! The settlement: two holds side by side, then two commits side by side.

use restate_sdk::prelude::*;
use serde::{Deserialize, Serialize};

use crate::adapter::failure;
use crate::firm::{FirmClient, Leg};

const BOOKS: &str = "books";

pub struct Contract;

/// A contract's whole state. It is also the argument of `open`, without the totals.
#[derive(Serialize, Deserialize)]
pub struct Summary {
    buyer: String,
    seller: String,
    symbol: String,
    #[serde(default)]
    settled_count: u64,
    #[serde(default)]
    settled_qty: u64,
}

/// Narrower than the real contract's, so that nothing can overflow. The generator stays far below.
#[derive(Serialize, Deserialize)]
pub struct Trade {
    qty: u16,
    price: u16,
}

#[derive(Serialize, Deserialize)]
#[serde(tag = "status", rename_all = "snake_case")]
pub enum Outcome {
    Settled,
    Rejected { reason: String },
}

#[restate_sdk::object(name = "contract")]
impl Contract {
    #[handler]
    async fn open(&self, ctx: ObjectContext<'_>, terms: Json<Summary>) -> HandlerResult<()> {
        if ctx.get::<Json<Summary>>(BOOKS).await?.is_some() {
            return Err(failure("already open").into());
        }
        ctx.set(BOOKS, terms);
        Ok(())
    }

    #[handler]
    async fn settle(
        &self,
        ctx: ObjectContext<'_>,
        trade: Json<Trade>,
    ) -> HandlerResult<Json<Outcome>> {
        let Json(mut books) = opened(ctx.get(BOOKS).await?)?;
        let (qty, cost) =
            (i64::from(trade.0.qty), i64::from(trade.0.qty) * i64::from(trade.0.price));
        let leg = |cash, shares| Leg { symbol: books.symbol.clone(), cash, shares };
        let sides = [(&books.buyer, leg(-cost, qty)), (&books.seller, leg(cost, -qty))];
        let firm = |id: &String| ctx.object_client::<FirmClient>(id);

        // A call is sent when it is made, not when it is awaited, so each pair runs side by side.
        let mut held = Vec::new();
        let holds = sides.each_ref().map(|(id, leg)| firm(id).hold(Json(leg.clone())).call());
        for (side, hold) in sides.iter().zip(holds) {
            if hold.await? {
                held.push(side);
            }
        }
        let settled = held.len() == sides.len();
        let closings = Vec::from_iter(held.into_iter().map(|(id, leg)| {
            let (firm, leg) = (firm(id), Json(leg.clone()));
            if settled { firm.commit(leg) } else { firm.release(leg) }.call()
        }));
        for closing in closings {
            closing.await?;
        }
        if !settled {
            return Ok(Json(Outcome::Rejected { reason: "a side is short".into() }));
        }
        books.settled_count += 1;
        books.settled_qty += u64::from(trade.0.qty);
        ctx.set(BOOKS, Json(books));
        Ok(Json(Outcome::Settled))
    }

    #[handler]
    async fn summary(&self, ctx: SharedObjectContext<'_>) -> HandlerResult<Json<Summary>> {
        Ok(opened(ctx.get(BOOKS).await?)?)
    }
}

fn opened(books: Option<Json<Summary>>) -> Result<Json<Summary>, TerminalError> {
    books.ok_or_else(|| failure("not open"))
}
