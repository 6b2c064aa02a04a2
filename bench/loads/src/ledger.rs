//! What the clearing house's books must show, given the trades that stand.

use serde::Deserialize;

/// What each side of a trade pays the house.
const FEE: i64 = 3;

/// A trade, with its firms and its symbol by their numbers.
#[derive(Clone, Copy)]
pub struct Trade {
    pub buyer: usize,
    pub seller: usize,
    pub symbol: usize,
    pub qty: i64,
    pub price: i64,
}

#[derive(Clone)]
pub struct Account {
    pub cash: i64,
    /// By symbol.
    pub shares: Vec<i64>,
}

#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Deserialize)]
pub struct Volume {
    qty: i64,
    notional: i64,
}

pub struct Ledger {
    accounts: Vec<Account>,
    volumes: Vec<Volume>,
    fees: i64,
}

impl Ledger {
    pub fn new(firms: usize, opening: Account) -> Self {
        let volumes = vec![Volume::default(); opening.shares.len()];
        Self { accounts: vec![opening; firms], volumes, fees: 0 }
    }

    pub fn add(&mut self, Trade { buyer, seller, symbol, qty, price }: Trade) {
        for (firm, bought) in [(buyer, qty), (seller, -qty)] {
            self.accounts[firm].cash -= bought * price + FEE;
            self.accounts[firm].shares[symbol] += bought;
            self.fees += FEE;
        }
        self.volumes[symbol].qty += qty;
        self.volumes[symbol].notional += qty * price;
    }

    pub fn account(&self, firm: usize) -> Account {
        self.accounts[firm].clone()
    }

    pub fn volume(&self, symbol: usize) -> Volume {
        self.volumes[symbol]
    }

    pub fn fees(&self) -> i64 {
        self.fees
    }
}
