//! What some trades and reversals come to, for each account, each symbol and the house.

use std::collections::BTreeMap;

use crankworks::{Actor, Context, Result, join_all};

use crate::account::{Account, Lot, Posting};
use crate::terms::Terms;
use crate::totals::{House, Symbol, Volume};

/// What each side of a trade pays the house. A reversal refunds it.
const FEE: i64 = 3;

#[derive(Default)]
pub struct Net {
    postings: BTreeMap<String, Posting>,
    volumes: BTreeMap<String, Volume>,
    fees: i64,
}

impl Net {
    pub fn add(&mut self, terms: &Terms) {
        self.count(terms, 1);
    }

    pub fn reverse(&mut self, terms: &Terms) {
        self.count(terms, -1);
    }

    /// Posts it all, or fails with the first account's refusal.
    pub async fn post<A: Actor>(self, ctx: Context<A>) -> Result<()> {
        let post = |(firm, posting): (String, _)| ctx.actor::<Account>(&firm).post(posting);
        join_all(self.postings.into_iter().map(post)).await.into_iter().collect::<Result<()>>()?;

        // Every trade concerns these few actors, and they refuse nothing. A one-way message leaves only if the
        // transaction commits, arrives exactly once, and does not lock its receiver.
        ctx.actor::<House>(House::ID).collect(self.fees).send();
        for (symbol, volume) in self.volumes {
            ctx.actor::<Symbol>(&symbol).record(volume).send();
        }
        Ok(())
    }

    fn count(&mut self, Terms { buyer, seller, symbol, qty, price }: &Terms, sign: i64) {
        let qty = sign * i64::from(*qty);
        let cost = qty * i64::from(*price);
        for (firm, side) in [(buyer, 1), (seller, -1)] {
            let posting = self.postings.entry(firm.clone()).or_default();
            posting.cash -= side * cost + sign * FEE;
            // Shares that are netted make one lot, at the latest price.
            let lot = posting.shares.entry(symbol.clone()).or_insert(Lot { qty: 0, price: 0 });
            *lot = Lot { qty: lot.qty + side * qty, price: *price };
            self.fees += sign * FEE;
        }
        self.volumes.entry(symbol.clone()).or_default().add(Volume::new(qty, cost));
    }
}
