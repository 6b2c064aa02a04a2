//! The settlement, by either of Tidewater's protocols.

use std::str::FromStr;

use restate_sdk::prelude::*;
use serde::{Deserialize, Serialize};

use crate::adapter::failure;
use crate::firm::{Exchange, FirmClient, Leg};

const BOOKS: &str = "books";

pub struct Contract {
    pub protocol: Protocol,
}

/// How many deliveries a settlement takes.
#[derive(Clone, Copy)]
pub enum Protocol {
    Five,
    Nine,
}

impl FromStr for Protocol {
    type Err = anyhow::Error;

    fn from_str(name: &str) -> anyhow::Result<Self> {
        match name {
            "five" => Ok(Self::Five),
            "nine" => Ok(Self::Nine),
            _ => anyhow::bail!("the protocol is five or nine"),
        }
    }
}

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
        let settled = match self.protocol {
            Protocol::Five => let_second_decide(&ctx, sides).await?,
            Protocol::Nine => hold_and_commit(&ctx, sides).await?,
        };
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

/// Calls one firm, which has the other decide.
///
/// Restate locks an object while it waits for a call, so all trades must take their firms in one order or
/// they would deadlock. The lower number goes second, where the lock is short, since it is the busier firm.
async fn let_second_decide(
    ctx: &ObjectContext<'_>,
    mut sides: [(&String, Leg); 2],
) -> HandlerResult<bool> {
    sides.sort_by_key(|&(id, _)| (id.len(), id));
    let [(second, _), (first, leg)] = sides;
    let exchange = Json(Exchange { leg, second: second.clone() });
    Ok(ctx.object_client::<FirmClient>(first).exchange(exchange).call().await?)
}

/// Two holds side by side, then two commits side by side.
async fn hold_and_commit(
    ctx: &ObjectContext<'_>,
    sides: [(&String, Leg); 2],
) -> HandlerResult<bool> {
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
    Ok(settled)
}

fn opened(books: Option<Json<Summary>>) -> Result<Json<Summary>, TerminalError> {
    books.ok_or_else(|| failure("not open"))
}
