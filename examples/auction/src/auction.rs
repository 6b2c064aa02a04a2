//! One lot, from its opening to the fall of the hammer.

use std::time::Duration;

use crankworks::{Context, Result, Timer, ensure};

use crate::wallet::{Hold, Payment, Wallet};

/// A late bid leaves the others at least this long to answer it.
const LAST_CALL_MS: u64 = 5_000;

/// The sale of one lot.
#[crankworks::state]
pub struct Auction {
    seller: String,
    best: Option<Backed>,
    closes_at_ms: u64,
    /// Nothing, once it has fallen.
    hammer: Option<Timer>,
}

#[crankworks::data]
pub struct Lot {
    seller: String,
    /// How long bidding lasts, unless bids come late.
    seconds: u64,
}

#[crankworks::data]
#[derive(Clone)]
pub struct Bid {
    /// Whose wallet pays.
    bidder: String,
    amount: u64,
}

/// A bid whose money is held.
#[crankworks::data]
struct Backed {
    bid: Bid,
    hold: String,
}

#[crankworks::data]
pub struct Standing {
    best: Option<Bid>,
    closes_at_ms: u64,
    closed: bool,
}

#[crankworks::actor(vats = 256)]
impl Auction {
    /// Opens the bidding.
    #[public]
    fn open(ctx: Context<Self>, Lot { seller, seconds }: Lot) -> Self {
        let hammer = Some(ctx.after(Duration::from_secs(seconds), |me| me.close()));
        Self { seller, best: None, closes_at_ms: ctx.now_ms() + seconds * 1000, hammer }
    }

    /// Becomes the best bid, or fails and costs nothing.
    #[public]
    async fn bid(ctx: Context<Self>, bid: Bid) -> Result<()> {
        ctx.read(|auction| auction.consider(&bid))??;
        let backed = back(ctx, bid).await?;
        ctx.with(|auction| auction.accept(ctx, backed))
    }

    /// **Wrong, on purpose**: `bid` as a workflow. While it waits for the wallet, a better bid may come, or the hammer fall.
    /// It passes any test that makes one call at a time, but `tests/bidding.rs` has the simulator catch it.
    #[public]
    #[overlapping]
    async fn bid_carelessly(ctx: Context<Self>, bid: Bid) -> Result<()> {
        ctx.read(|auction| auction.consider(&bid))??;
        let backed = back(ctx, bid).await?;
        ctx.with(|auction| auction.accept(ctx, backed))
    }

    #[internal(Auction)]
    fn close(&mut self, ctx: Context<Self>) {
        self.hammer = None;
        if let Some(Backed { bid, hold }) = &self.best {
            let payment = Payment { hold: hold.clone(), to: self.seller.clone() };
            ctx.actor::<Wallet>(&bid.bidder).pay(payment).send();
        }
        ctx.emit("closed", &self.standing());
    }

    /// The best bid, and until when it can be beaten.
    #[view]
    fn standing(&self) -> Standing {
        let best = self.best.as_ref().map(|best| best.bid.clone());
        Standing { best, closes_at_ms: self.closes_at_ms, closed: self.hammer.is_none() }
    }

    fn consider(&self, bid: &Bid) -> Result<()> {
        let to_beat = self.best.as_ref().map_or(0, |best| best.bid.amount);
        ensure!(self.hammer.is_some(), "the auction has closed");
        ensure!(bid.amount > to_beat, "the bid to beat is {to_beat}");
        Ok(())
    }

    fn accept(&mut self, ctx: Context<Self>, backed: Backed) {
        ctx.emit("bid", &backed.bid);
        if let Some(Backed { bid, hold }) = self.best.replace(backed) {
            ctx.actor::<Wallet>(&bid.bidder).release(hold).send();
        }
        let last_call_ms = ctx.now_ms() + LAST_CALL_MS;
        if let Some(hammer) = self.hammer.filter(|_| self.closes_at_ms < last_call_ms) {
            ctx.cancel(hammer);
            self.closes_at_ms = last_call_ms;
            self.hammer = Some(ctx.at(last_call_ms, |me| me.close()));
        }
    }
}

/// Has a bid's money held.
async fn back(ctx: Context<Auction>, bid: Bid) -> Result<Backed> {
    let hold = format!("{}-{:x}", ctx.id(), ctx.random());
    let wallet = ctx.actor::<Wallet>(&bid.bidder);
    wallet.hold(Hold { name: hold.clone(), amount: bid.amount }).await?;
    Ok(Backed { bid, hold })
}
