//! The firms and contracts that a seed stands for.
//!
//! Skew lives in the contracts' terms: each side is drawn from it, and traffic then picks contracts
//! evenly. Where the busy firms change, each set of them has a range of contracts of its own, and traffic
//! moves from range to range.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;

use anyhow::Result;
use crank_client::{Client, Request};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::actors::{self, Trade};
use crate::names::{Ids, Names};
use crate::skew::{LARGE_FIRMS, Skew};

/// The largest trade.
pub(crate) const TRADE_MAX: Trade = Trade { qty: 100, price: 1_000 };
/// Enough for ten billion of the largest trades, and still exact in a JavaScript number.
pub(crate) const PLENTY: u64 = 1 << 50;
/// Of this many firms, one is short of cash and another of shares.
const SHORT_ONE_IN: u32 = 50;
/// How many symbols a firm sells, unless it is one of the largest, which sell all.
const SYMBOLS_SOLD: u32 = 8;
/// A request adds its other members to the string of its id, and need not move it if it has this much room.
const REQUEST_BYTES: usize = 128;

/// What a firm can own.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Asset {
    Cash,
    Shares(u32),
}

/// How much firms open with.
#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Funding {
    /// More than any run can spend, but for four small firms in a hundred.
    Plenty,
    /// Just what the run will spend of each asset, so that one rejection is a wrong answer.
    Exact,
    /// So little for the large firms that about 3% of trades are rejected.
    Thin,
}

/// Opening amounts, by firm and asset.
pub(crate) type Amounts = HashMap<(u32, Asset), u64>;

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
    skew: Skew,
    turns: u32,
    ids: Ids,
    funding: Funding,
    /// The opening amounts that `funding` has worked out from the run's trades.
    amounts: Amounts,
    terms: Vec<Terms>,
    firm_names: Names,
    contract_names: Names,
}

impl Market {
    pub fn new(prefix: String, seed: u64, firms: u32, contracts: u32, skew: Skew) -> Self {
        // Tidewater's own proportion: 2,000 symbols for 30,000 firms.
        let symbols = (firms / 15).clamp(SYMBOLS_SOLD, 2_000);
        let turns = skew.turns(firms, contracts);
        let mut market = Self {
            prefix,
            seed,
            firms,
            symbols,
            skew,
            turns,
            ids: Ids::Plain,
            funding: Funding::Plenty,
            amounts: Amounts::new(),
            terms: Vec::new(),
            firm_names: Names::default(),
            contract_names: Names::default(),
        };
        let (sides, mut random) = (skew.over(firms), Xoshiro256PlusPlus::seed_from_u64(seed));
        let terms = (0..contracts).map(|contract| {
            let turn = (u64::from(contract) * u64::from(turns) / u64::from(contracts)) as u32;
            let mut side = || (sides.draw(&mut random) + turn * LARGE_FIRMS) % firms;
            let (buyer, seller) = (side(), side());
            let nth = random.random_range(0..market.symbols_sold(seller));
            Terms { buyer, seller, symbol: market.symbol_sold(seller, nth) }
        });
        market.terms = terms.collect();
        market
    }

    /// Sets what the firms open with.
    pub fn fund(&mut self, funding: Funding, amounts: Amounts) {
        (self.funding, self.amounts) = (funding, amounts);
    }

    /// Names the actors, so that they live on the given kernels. An empty list means any.
    pub fn name(
        &mut self,
        client: &Client,
        ids: Ids,
        firms: &[u32],
        contracts: &[u32],
    ) -> Result<()> {
        let firm_id = |number| self.firm_id(number);
        let firm_names = Names::on(client, firms, "firm", firm_id, self.firms)?;
        let contract_id = |number| self.contract_id(number);
        let contract_names =
            Names::on(client, contracts, "contract", contract_id, self.contracts())?;
        (self.firm_names, self.contract_names) = (firm_names, contract_names);
        // A contract beside a firm could not choose its kernel.
        self.ids = if contracts.is_empty() { ids } else { Ids::Plain };
        Ok(())
    }

    pub fn firms(&self) -> u32 {
        self.firms
    }

    pub fn contracts(&self) -> u32 {
        self.terms.len() as u32
    }

    pub fn symbols(&self) -> u32 {
        self.symbols
    }

    pub fn funding(&self) -> Funding {
        self.funding
    }

    /// The firms below this number sell every symbol. They are the ones that are ever busy.
    pub fn large_firms(&self) -> u32 {
        (self.turns * LARGE_FIRMS).min(self.firms)
    }

    /// The contracts that trade in this turn of the busy firms. The turns go round.
    pub fn contracts_in(&self, turn: i64) -> Range<u32> {
        let (contracts, turns) = (u64::from(self.contracts()), u64::from(self.turns));
        let first = |turn: u64| (turn * contracts).div_ceil(turns) as u32;
        let turn = turn.rem_euclid(self.turns.into()).cast_unsigned();
        first(turn)..first(turn + 1)
    }

    pub fn terms(&self, contract: u32) -> Terms {
        self.terms[contract as usize]
    }

    pub fn firm_id(&self, firm: u32) -> String {
        self.id(&[("-f", self.firm_names.of(firm))])
    }

    pub fn contract_id(&self, contract: u32) -> String {
        let number = self.contract_names.of(contract);
        let beside = || {
            let Terms { buyer, seller, .. } = self.terms(contract);
            self.skew.smaller(buyer, seller)
        };
        match (self.ids == Ids::Beside).then(beside).flatten() {
            Some(firm) => self.id(&[("-f", self.firm_names.of(firm)), (":c", number)]),
            None => self.id(&[("-c", number)]),
        }
    }

    fn id(&self, parts: &[(&str, u32)]) -> String {
        let mut id = String::with_capacity(REQUEST_BYTES);
        id.push_str(&self.prefix);
        for &(mark, number) in parts {
            id.extend([mark, itoa::Buffer::new().format(number)]);
        }
        id
    }

    /// What a firm owns when it opens. No amount is zero.
    pub fn endowment(&self, firm: u32) -> impl Iterator<Item = (Asset, u64)> {
        let sold = (0..self.symbols_sold(firm)).map(move |nth| self.symbol_sold(firm, nth));
        let assets = std::iter::once(Asset::Cash).chain(sold.map(Asset::Shares));
        assets
            .map(move |asset| (asset, self.opening(firm, asset)))
            .filter(|&(_, amount)| amount > 0)
    }

    fn opening(&self, firm: u32, asset: Asset) -> u64 {
        let luck = self.draw(firm, 1);
        let (planned, plenty) =
            (self.amounts.get(&(firm, asset)).copied(), PLENTY + luck % 1_000_000);
        let (short_at, little) = match asset {
            Asset::Cash => (0, TRADE_MAX.qty * TRADE_MAX.price / 2),
            Asset::Shares(_) => (1, TRADE_MAX.qty * 2),
        };
        let takes_a_turn = self.skew == Skew::Moving && firm < self.large_firms();
        let is_short = (self.firms - 1 - firm) % SHORT_ONE_IN == short_at && !takes_a_turn;
        match self.funding {
            Funding::Plenty if is_short => 1 + luck % little,
            Funding::Plenty | Funding::Thin => planned.unwrap_or(plenty),
            Funding::Exact => planned.unwrap_or(0),
        }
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
        if firm < self.large_firms() { self.symbols } else { SYMBOLS_SOLD }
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
