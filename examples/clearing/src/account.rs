//! One firm's cash and shares.

use std::collections::BTreeMap;

use crankworks::{Context, Map, Result, bail, ensure};

use crate::cycle::Cycle;
use crate::trade::Trade;

#[crankworks::state]
pub struct Account {
    cash: i64,
    /// How far the cash may go below zero.
    limit: u32,
    is_frozen: bool,
    /// By symbol, and then from the oldest.
    lots: Map<(String, u64), Lot>,
    lots_made: u64,
}

/// Shares that were bought together.
#[crankworks::data]
pub struct Lot {
    pub qty: i64,
    pub price: u32,
}

#[crankworks::data]
#[serde(deny_unknown_fields)]
pub struct Opening {
    cash: u32,
    limit: u32,
    #[serde(default)]
    holdings: BTreeMap<String, u32>,
}

/// What an account gains. Amounts that it loses are negative.
#[crankworks::data]
#[derive(Default)]
pub struct Posting {
    pub cash: i64,
    pub shares: BTreeMap<String, Lot>,
}

#[crankworks::data]
pub struct Statement {
    cash: i64,
    limit: u32,
    is_frozen: bool,
    holdings: BTreeMap<String, i64>,
}

#[crankworks::actor]
impl Account {
    /// Opens the account.
    #[public]
    fn open(Opening { cash, limit, holdings }: Opening) -> Self {
        let mut account =
            Self { cash: cash.into(), limit, is_frozen: false, lots: Map::new(), lots_made: 0 };
        for (symbol, qty) in holdings {
            account.receive(symbol, Lot { qty: qty.into(), price: 0 });
        }
        account
    }

    /// Stops or allows trading. Once a freeze is confirmed, nothing more is posted.
    #[public]
    fn freeze(&mut self, is_frozen: bool) {
        self.is_frozen = is_frozen;
    }

    #[internal(Trade, Cycle)]
    fn post(&mut self, ctx: Context<Self>, posting: Posting) -> Result<()> {
        ensure!(!self.is_frozen, "account {} is frozen", ctx.id());
        self.cash += posting.cash;
        ensure!(self.cash >= -i64::from(self.limit), "account {} is over its limit", ctx.id());
        for (symbol, lot) in posting.shares {
            self.deliver(ctx, &symbol, -lot.qty)?;
            self.receive(symbol, lot);
        }
        Ok(())
    }

    /// Its cash, and the sum of its lots of each symbol.
    #[view]
    fn statement(&self) -> Statement {
        let mut holdings = BTreeMap::new();
        for ((symbol, _), lot) in self.lots.iter() {
            *holdings.entry(symbol).or_default() += lot.qty;
        }
        Statement { cash: self.cash, limit: self.limit, is_frozen: self.is_frozen, holdings }
    }

    /// Its oldest hundred lots of a symbol.
    #[view]
    fn lots(&self, symbol: String) -> Vec<Lot> {
        self.lots.under(&symbol).take(100).map(|(_, lot)| lot).collect()
    }

    fn receive(&mut self, symbol: String, lot: Lot) {
        if lot.qty > 0 {
            self.lots.insert(&(symbol, self.lots_made), &lot);
            self.lots_made += 1;
        }
    }

    /// Takes shares from the oldest lots.
    fn deliver(&mut self, ctx: Context<Self>, symbol: &str, mut due: i64) -> Result<()> {
        while due > 0 {
            let Some((key, mut lot)) = self.lots.under(symbol).next() else {
                bail!("account {} is short of {symbol}", ctx.id());
            };
            let taken = due.min(lot.qty);
            (due, lot.qty) = (due - taken, lot.qty - taken);
            if lot.qty == 0 { self.lots.remove(&key) } else { self.lots.insert(&key, &lot) }
        }
        Ok(())
    }
}
