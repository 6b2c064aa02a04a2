//! An agreement between two firms to trade one symbol.

use crankworks::{Call, Context, FailureKind, Result, join, join_all};

use crate::firm::{FirmRef, Hold, Leg, Ticket};
use crate::party::{is_firm, require_exchange, require_firm};
use crate::{Amount, Firm};

/// A contract's books. There are millions, so this is all that one keeps.
#[crankworks::state]
pub struct Contract {
    terms: Terms,
    count: u64,
    qty: Amount,
}

/// Who trades what.
#[crankworks::data]
#[derive(Debug, Clone)]
#[serde(deny_unknown_fields)]
pub struct Terms {
    /// The firm that pays.
    pub buyer: String,
    /// The firm that delivers. It may be the buyer.
    pub seller: String,
    /// What is delivered.
    pub symbol: String,
}

/// One trade: the seller delivers `qty` shares, and the buyer pays `qty` x `price`.
#[crankworks::data]
#[derive(Debug, Clone, Copy)]
#[serde(deny_unknown_fields)]
pub struct Trade {
    /// How many shares.
    pub qty: Amount,
    /// The cash for each.
    pub price: Amount,
}

/// What became of a trade.
#[crankworks::data]
#[derive(Debug, PartialEq, Eq)]
#[serde(tag = "status", rename_all = "snake_case")]
pub enum Outcome {
    /// Both firms have committed it.
    Settled,
    /// Nothing moved, and nothing is held.
    Rejected {
        /// Why not.
        reason: String,
    },
}

/// A contract's terms, and what has been settled under them.
#[crankworks::data]
#[derive(Debug, PartialEq, Eq)]
pub struct Summary {
    /// The firm that pays.
    pub buyer: String,
    /// The firm that delivers.
    pub seller: String,
    /// What is delivered.
    pub symbol: String,
    /// How many trades have settled.
    pub settled_count: u64,
    /// How many shares they moved.
    pub settled_qty: Amount,
}

/// Settles trades between two firms.
#[crankworks::actor(vats = 4096)]
impl Contract {
    /// Opens the contract. Fails if it is already open.
    #[public]
    fn open(ctx: Context<Self>, terms: Terms) -> Self {
        require_exchange(ctx.caller());
        Self { terms, count: 0, qty: Amount::ZERO }
    }

    /// Delivery versus payment: both legs move, or neither.
    #[public]
    #[overlapping]
    async fn settle(ctx: Context<Self>, trade: Trade) -> Result<Outcome> {
        let terms = ctx.read(|contract| contract.terms.clone())?;
        require_firm(ctx.caller(), &[&terms.buyer, &terms.seller]);
        let (payment, delivery) = match trade.legs(&terms) {
            Ok(legs) => legs,
            Err(reason) => return Ok(Outcome::Rejected { reason: reason.into() }),
        };
        let ticket = ctx.random();
        let buyer = Side { firm: ctx.actor::<Firm>(&terms.buyer), ticket };
        let seller = Side { firm: ctx.actor::<Firm>(&terms.seller), ticket: !ticket };

        let (cash, shares) = join(buyer.hold(payment), seller.hold(delivery)).await;
        let (cash, shares) = (verdict(cash)?, verdict(shares)?);
        let held = [cash.is_ok().then_some(&buyer), shares.is_ok().then_some(&seller)];
        // A firm hears of its own shortfall first. Otherwise it could find the other's balance by
        // offering trades that it knows will fail.
        let is_sellers_own = shares.is_err() && is_firm(ctx.caller(), &terms.seller);
        let both = if is_sellers_own { shares } else { cash.and(shares) };
        let decision = ctx.with(|contract| both.and_then(|()| contract.record(trade)))?;
        if let Err(reason) = decision {
            for released in join_all(held.into_iter().flatten().map(Side::release)).await {
                released?;
            }
            return Ok(Outcome::Rejected { reason });
        }

        ctx.point_of_no_return();
        let (paid, delivered) = if terms.buyer == terms.seller {
            join(buyer.release(), seller.release()).await
        } else {
            join(buyer.commit(), seller.commit()).await
        };
        paid.and(delivered).map(|()| Outcome::Settled)
    }

    /// The terms, and what has been settled under them.
    #[view]
    fn summary(&self, ctx: Context<Self>) -> Summary {
        require_firm(ctx.caller(), &[&self.terms.buyer, &self.terms.seller]);
        let Terms { buyer, seller, symbol } = self.terms.clone();
        Summary { buyer, seller, symbol, settled_count: self.count, settled_qty: self.qty }
    }

    /// Counts a trade in the crank that decides it, the last in which it can still be rejected.
    fn record(&mut self, trade: Trade) -> Verdict {
        self.qty = self.qty.plus(trade.qty).ok_or("the contract's settled_qty would overflow")?;
        self.count += 1;
        Ok(())
    }
}

impl Trade {
    /// The buyer's leg and the seller's.
    ///
    /// A firm that trades with itself must have the cash and the shares like any other, but it
    /// ends with what it began with. So its legs ask for no room, and are released, not committed.
    fn legs(self, terms: &Terms) -> Result<(Leg, Leg), &'static str> {
        if self.qty == Amount::ZERO {
            return Err("qty is 0");
        }
        let cost = self.qty.times(self.price).ok_or("qty x price would overflow")?;
        let (cost, qty) = (i64::from(cost), i64::from(self.qty));
        let leg = |cash, shares| Leg { symbol: terms.symbol.clone(), cash, shares };
        if terms.buyer == terms.seller {
            Ok((leg(-cost, 0), leg(0, -qty)))
        } else {
            Ok((leg(-cost, qty), leg(cost, -qty)))
        }
    }
}

/// Go ahead, or the reason to reject the trade.
type Verdict = Result<(), String>;

/// Only a firm's deliberate no is a rejection. Anything else, such as a trap, fails the settlement,
/// and the kernel then releases whichever hold was taken.
fn verdict(hold: Result<()>) -> Result<Verdict> {
    match hold {
        Err(refusal) if refusal.kind() == FailureKind::Error => Ok(Err(refusal.to_string())),
        other => other.map(Ok),
    }
}

/// One firm's part in one settlement.
struct Side<'a> {
    firm: FirmRef<'a>,
    ticket: Ticket,
}

impl Side<'_> {
    fn hold(&self, leg: Leg) -> Call<()> {
        self.firm.hold(Hold { ticket: self.ticket, leg })
    }

    fn commit(&self) -> Call<()> {
        self.firm.commit(self.ticket)
    }

    fn release(&self) -> Call<()> {
        self.firm.release(self.ticket)
    }
}
