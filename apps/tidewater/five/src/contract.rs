//! An agreement between two firms to trade one symbol.

use crankworks::{
    Answer, Call, Caller, Context, Location, Result, bail, check_asset, check_id, ensure,
};

use crate::firm::{Exchange, Objection};
use crate::leg::{Leg, shares_of};
use crate::party::{is_firm, require_exchange, require_firm};
use crate::{Amount, Firm};

/// A contract's books. There are millions, so this is all that one keeps.
#[crankworks::state]
pub struct Contract {
    terms: Terms,
    count: u64,
    qty: Amount,
    /// The shares of the trades that are under way. Invariant: `qty` has room for them.
    pending: Amount,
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

/// A trade that has settled, as both firms find it in their feeds.
#[crankworks::data]
struct Settlement<'a> {
    buyer: &'a str,
    seller: &'a str,
    symbol: &'a str,
    qty: Amount,
    price: Amount,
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
#[crankworks::actor(vats = 4096, beside = Firm)]
impl Contract {
    /// Opens the contract. Fails if it is already open, if a party or the symbol has a name that can never trade,
    /// or if its id is `FIRM:NAME` and there is no such firm.
    #[public]
    fn open(ctx: Context<Self>, terms: Terms) -> Result<Self> {
        require_exchange(ctx.caller());
        terms.check()?;
        if let Some((firm, _)) = ctx.id().split_once(':')
            // Its own firms may open later, as for any contract.
            && firm != terms.buyer
            && firm != terms.seller
        {
            ensure!(
                ctx.nearest::<Firm>(firm).location != Location::Absent,
                "the id's prefix `{firm}` names no firm: use the buyer's or the seller's id, or an id without `:`"
            );
        }
        Ok(Self { terms, count: 0, qty: Amount::ZERO, pending: Amount::ZERO })
    }

    /// Delivery versus payment: both legs move, or neither. It can be cancelled until the second firm has been asked.
    #[public]
    #[overlapping]
    async fn settle(ctx: Context<Self>, trade: Trade) -> Result<Answer<Outcome>> {
        let exchange = match ctx.with(|contract| contract.begin(ctx, trade))? {
            Ok(exchange) => exchange,
            Err(reason) => return Ok(Answer::Value(Outcome::Rejected { reason: reason.into() })),
        };
        ctx.undo_by_hand();
        let (is_settled, answer) = match exchange.await {
            Ok(None) => (true, Answer::Value(Outcome::Settled)),
            Ok(Some(reason)) => (false, Answer::Value(Outcome::Rejected { reason })),
            Err(error) if error.left_no_effect() => (false, Answer::Undone(error)),
            Err(error) => return Err(error),
        };
        ctx.with(|contract| contract.end(ctx, trade, is_settled))?;
        Ok(answer)
    }

    /// The terms, and what has been settled under them.
    #[view]
    fn summary(&self, ctx: Context<Self>) -> Summary {
        require_firm(ctx.caller(), &[&self.terms.buyer, &self.terms.seller]);
        let Terms { buyer, seller, symbol } = self.terms.clone();
        Summary { buyer, seller, symbol, settled_count: self.count, settled_qty: self.qty }
    }

    /// Reserves room in the totals, and writes the call that has the firms settle.
    fn begin(&mut self, ctx: Context<Self>, trade: Trade) -> Result<Call<Objection>, &'static str> {
        let caller = ctx.caller();
        require_firm(caller.clone(), &[&self.terms.buyer, &self.terms.seller]);
        let purchase = trade.purchase(&self.terms.symbol)?;
        let pending = self.pending.plus(trade.qty).filter(|it| self.qty.plus(*it).is_some());
        self.pending = pending.ok_or("the contract's settled_qty would overflow")?;
        Ok(self.terms.exchange(ctx, caller, purchase))
    }

    fn end(&mut self, ctx: Context<Self>, trade: Trade, is_settled: bool) {
        self.pending = self.pending.minus(trade.qty).expect("the trade was pending");
        if is_settled {
            self.qty = self.qty.plus(trade.qty).expect("room was reserved");
            self.count += 1;
            let (Terms { buyer, seller, symbol }, Trade { qty, price }) = (&self.terms, trade);
            let settlement = Settlement { buyer, seller, symbol, qty, price };
            ctx.emit_to::<Firm>(&[buyer, seller], "settled", &settlement);
        }
    }
}

impl Terms {
    fn check(&self) -> Result<()> {
        for (field, verdict) in [
            ("buyer", check_id(&self.buyer)),
            ("seller", check_id(&self.seller)),
            ("symbol", check_asset(&shares_of(&self.symbol))),
        ] {
            if let Err(why) = verdict {
                bail!("the {field} can never trade: {why}");
            }
        }
        Ok(())
    }

    /// Picks the firm that goes first.
    ///
    /// One that asks for the trade does. So an offer that it cannot cover never touches the other firm, whose
    /// holds it could otherwise measure with a second trade.
    ///
    /// Or else one on this kernel is best, since the call to it takes no commit. A branch is best second: it is near
    /// wherever the first firm is, and it then holds nothing while a message travels.
    fn exchange(&self, ctx: Context<Contract>, caller: Caller, purchase: Leg) -> Call<Objection> {
        let buyer = ctx.nearest::<Firm>(&self.buyer);
        if self.buyer == self.seller {
            // The firm must have the cash and the shares like any other, but it ends with what it began with.
            return buyer.check(Leg { shares: -purchase.shares, ..purchase });
        }
        let seller = ctx.nearest::<Firm>(&self.seller);
        let rank = |location| match location {
            Location::Here | Location::Absent => 0,
            Location::Elsewhere => 1,
            Location::Branch(_) => 2,
        };
        let asks = [&self.buyer, &self.seller].map(|firm| is_firm(caller.clone(), firm));
        let (first, second, leg) =
            match (!asks[0], rank(buyer.location)) <= (!asks[1], rank(seller.location)) {
                true => (buyer, &self.seller, purchase),
                false => (seller, &self.buyer, purchase.opposite()),
            };
        first.exchange(Exchange { leg, second: second.clone(), first_asks: asks.contains(&true) })
    }
}

impl Trade {
    /// The buyer's leg.
    fn purchase(self, symbol: &str) -> Result<Leg, &'static str> {
        if self.qty == Amount::ZERO {
            return Err("qty is 0");
        }
        let cost = self.qty.times(self.price).ok_or("qty x price would overflow")?;
        Ok(Leg { symbol: symbol.into(), cash: -i64::from(cost), shares: self.qty.into() })
    }
}
