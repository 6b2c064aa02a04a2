//! The firms and contracts that a seed stands for.
//!
//! Skew lives in the contracts' terms: each side is drawn from it, and traffic then picks contracts
//! evenly. Most firms own more than any run can spend, so a rejection between two of them is a
//! wrong answer. A few are short of cash or of shares, so that rejections do occur.

use std::collections::BTreeMap;

use anyhow::Result;
use crank_client::{Client, Request};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::actors::{self, Trade};
use crate::names::Names;
use crate::skew::{LARGE_FIRMS, Skew};

/// The largest trade.
pub(crate) const TRADE_MAX: Trade = Trade { qty: 100, price: 1_000 };
/// Enough for ten billion of the largest trades, and still exact in a JavaScript number.
pub(crate) const PLENTY: u64 = 1 << 50;
/// Of this many firms, one is short of cash and another of shares.
const SHORT_ONE_IN: u32 = 50;
/// How many symbols a firm sells, unless it is one of the largest, which sell all.
const SYMBOLS_SOLD: u32 = 8;

/// What a firm can own.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Asset {
    Cash,
    Shares(u32),
}

/// Who trades what under one contract.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Terms {
    pub buyer: u32,
    pub seller: u32,
    pub symbol: u32,
}

pub(crate) struct Market {
    /// Begins every actor's id, and keeps this run apart from others on the cluster.
    pub prefix: String,
    seed: u64,
    firms: u32,
    symbols: u32,
    terms: Vec<Terms>,
    firm_names: Names,
    contract_names: Names,
}

impl Market {
    pub fn new(prefix: String, seed: u64, firms: u32, contracts: u32, skew: Skew) -> Self {
        // Tidewater's own proportion: 2,000 symbols for 30,000 firms.
        let symbols = (firms / 15).clamp(SYMBOLS_SOLD, 2_000);
        let (terms, firm_names, contract_names) = Default::default();
        let mut market = Self { prefix, seed, firms, symbols, terms, firm_names, contract_names };
        let (sides, mut random) = (skew.over(firms), Xoshiro256PlusPlus::seed_from_u64(seed));
        let terms = (0..contracts).map(|_| {
            let (buyer, seller) = (sides.draw(&mut random), sides.draw(&mut random));
            let nth = random.random_range(0..market.symbols_sold(seller));
            Terms { buyer, seller, symbol: market.symbol_sold(seller, nth) }
        });
        market.terms = terms.collect();
        market
    }

    /// Renames the actors so that they live on the given kernels. An empty list means any.
    pub fn confine(&mut self, client: &Client, firms: &[u32], contracts: &[u32]) -> Result<()> {
        let firm_id = |number| self.firm_id(number);
        let firm_names = Names::on(client, firms, "firm", firm_id, self.firms)?;
        let contract_id = |number| self.contract_id(number);
        let contract_names =
            Names::on(client, contracts, "contract", contract_id, self.contracts())?;
        (self.firm_names, self.contract_names) = (firm_names, contract_names);
        Ok(())
    }

    pub fn firms(&self) -> u32 {
        self.firms
    }

    pub fn contracts(&self) -> u32 {
        self.terms.len() as u32
    }

    pub fn terms(&self, contract: u32) -> Terms {
        self.terms[contract as usize]
    }

    pub fn firm_id(&self, firm: u32) -> String {
        format!("{}-f{}", self.prefix, self.firm_names.of(firm))
    }

    pub fn contract_id(&self, contract: u32) -> String {
        format!("{}-c{}", self.prefix, self.contract_names.of(contract))
    }

    /// What a firm owns when it opens: cash first, then shares. No amount is zero.
    pub fn endowment(&self, firm: u32) -> impl Iterator<Item = (Asset, u64)> {
        let luck = self.draw(firm, 1);
        let amount = |short_at: u32, little: u64| {
            let short = (self.firms - 1 - firm) % SHORT_ONE_IN == short_at;
            if short { 1 + luck % little } else { PLENTY + luck % 1_000_000 }
        };
        let cash = amount(0, TRADE_MAX.qty * TRADE_MAX.price / 2);
        let shares = amount(1, TRADE_MAX.qty * 2);
        let holdings = (0..self.symbols_sold(firm))
            .map(move |nth| (Asset::Shares(self.symbol_sold(firm, nth)), shares));
        std::iter::once((Asset::Cash, cash)).chain(holdings)
    }

    pub fn open_firm(&self, firm: u32) -> Request {
        let (mut cash, mut holdings) = (0, BTreeMap::new());
        for (asset, amount) in self.endowment(firm) {
            match asset {
                Asset::Cash => cash = amount,
                Asset::Shares(symbol) => drop(holdings.insert(symbol_name(symbol), amount)),
            }
        }
        actors::open_firm(&self.firm_id(firm), cash, &holdings)
    }

    pub fn open_contract(&self, contract: u32) -> Request {
        let Terms { buyer, seller, symbol } = self.terms(contract);
        let (buyer, seller) = (self.firm_id(buyer), self.firm_id(seller));
        actors::open_contract(&self.contract_id(contract), &buyer, &seller, &symbol_name(symbol))
    }

    /// A number that depends only on the seed and these two.
    pub fn draw(&self, firm: u32, purpose: u32) -> u64 {
        let both = u64::from(firm) << 32 | u64::from(purpose);
        xxh3_64_with_seed(&both.to_le_bytes(), self.seed)
    }

    fn symbols_sold(&self, firm: u32) -> u32 {
        if firm < LARGE_FIRMS { self.symbols } else { SYMBOLS_SOLD }
    }

    fn symbol_sold(&self, firm: u32, nth: u32) -> u32 {
        ((self.draw(firm, 0) % u64::from(self.symbols)) as u32 + nth) % self.symbols
    }
}

pub(crate) fn symbol_name(symbol: u32) -> String {
    format!("S{symbol}")
}

/// The inverse of [`symbol_name`].
pub(crate) fn symbol_named(name: &str) -> Option<u32> {
    let digits = name.strip_prefix('S')?;
    let canonical = digits == "0" || digits.starts_with(|first| ('1'..='9').contains(&first));
    digits.parse().ok().filter(|_| canonical)
}
