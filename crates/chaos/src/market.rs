//! Tidewater's trades, shaped so that a read names every request that has taken effect.
//!
//! Work comes in **rounds**, each with three firms, four contracts and two drills of its own. A
//! contract's nth trade is for 2^n shares of a symbol that no other contract trades. So its
//! `settled_qty` *is* the set of its settled trades, and a firm's holding of that symbol is the set
//! that the firm has committed. A trade that is applied twice carries into the next bit, which has
//! another price, and then neither the firm's cash nor the contract's count adds up.
//!
//! In some rounds firms 0 and 1 are split and merged as they trade, and the firms may have little to
//! spend. A contract's id places it beside its buyer, beside its seller, or anywhere.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

/// Firms in a round.
pub const FIRMS: usize = 3;
/// Contracts in a round.
pub const CONTRACTS: usize = 4;
/// Drills in a round.
pub const DRILLS: usize = 2;
/// The firms below this number are split, in a round that splits any.
pub const SPLIT_FIRMS: usize = 2;
/// Trades that a contract has room for.
pub const TRADES: u32 = 32;
/// The same where funds are exact or thin: so few that a round makes them all.
const FUNDED_TRADES: u32 = 10;

/// What a firm opens with, if it has plenty: more than all of its trades together can take.
const CASH: u64 = 1 << 50;
const SHARES: u64 = 1 << 40;

/// One round.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Round {
    /// Names its actors. Its digits also place the contracts, and say how thin a thin firm is.
    pub number: u64,
    /// What its firms open with.
    pub funding: Funding,
}

/// What a round's firms open with.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Funding {
    /// Far more than they can spend.
    Plenty,
    /// Just what their trades take, so every one must settle.
    Exact,
    /// Too little, so a purchase often depends on an earlier sale.
    Thin,
}

/// One of a round's actors.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[expect(missing_docs, reason = "these are Tidewater's types")]
pub enum Actor {
    Firm(usize),
    Contract(usize),
    Drill(usize),
}

/// What a client asks of an actor.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[expect(missing_docs, reason = "each variant's comment covers its fields")]
pub enum Action {
    /// Opens a firm or a contract.
    Open,
    /// Opens a firm again, with no money, and so must fail.
    Reopen,
    /// Settles a contract's nth trade.
    Settle(u32),
    /// The same at a price that the buyer cannot pay, so the seller's hold must be released.
    Overdraw(u32),
    /// Splits a firm, or fails if it is not whole.
    Split,
    /// Merges a firm, or fails if it is whole or already merging.
    Merge,
    /// Has a drill send a firm so many notices.
    Flood { firm: usize, count: u64 },
    /// Has a drill sleep.
    Nap { ms: u64 },
    /// Has a drill call through both drills.
    Relay { forward: bool },
    /// Reads a balance or a summary: linearizably, unless a batch is named.
    Read { min_batch: Option<u64> },
}

/// For each contract, a set of its trades.
pub type Trades = [u64; CONTRACTS];

/// What a balance or a summary says.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Sight {
    /// The trades that have taken effect at this actor.
    pub trades: Trades,
    /// A firm's open holds.
    pub holds: u64,
    /// A firm's notices.
    pub notices: u64,
    /// How many of those came out of order.
    pub out_of_order: u64,
}

impl Round {
    /// A round with a new number. It is not from the seed, since the cluster may have seen that before.
    pub fn fresh(funding: Funding) -> Self {
        Self { number: fastrand::u64(..1 << 53), funding }
    }

    /// How many trades each contract may make.
    pub fn trades(self) -> u32 {
        if self.funding == Funding::Plenty { TRADES } else { FUNDED_TRADES }
    }

    /// The cash that a firm opens with.
    pub fn cash(self, firm: Actor) -> u64 {
        let Actor::Firm(number) = firm else { return 0 };
        let purchases = (0..CONTRACTS).filter(|&it| buyer(it) == firm).count() as u64;
        match self.funding {
            Funding::Plenty => CASH,
            Funding::Exact => purchases * self.cost((1 << FUNDED_TRADES) - 1),
            Funding::Thin => purchases * self.cost(1) * (1 + self.digit(CONTRACTS + number) * 2),
        }
    }

    /// The shares that each contract's seller opens with.
    pub fn shares(self) -> u64 {
        match self.funding {
            Funding::Plenty => SHARES,
            Funding::Exact => (1 << FUNDED_TRADES) - 1,
            Funding::Thin => 900,
        }
    }

    /// What a set of one contract's trades costs.
    pub fn cost(self, trades: u64) -> u64 {
        (0..self.trades()).map(|n| (trades & 1 << n) * self.price(n)).sum()
    }

    /// The reasons for which a contract's trade may be rejected: its buyer lacks cash, or its seller shares.
    pub fn shortfalls(self, contract: usize) -> [String; 2] {
        [(buyer(contract), "cash".to_owned()), (seller(contract), symbol(contract))]
            .map(|(firm, asset)| format!("firm/{} is short of {asset}", self.address(firm).1))
    }

    /// The actor's type and id.
    pub fn address(self, actor: Actor) -> (&'static str, String) {
        let (actor_type, number) = match actor {
            Actor::Firm(number) => ("firm", number),
            Actor::Contract(number) => ("contract", number),
            Actor::Drill(number) => ("drill", number),
        };
        let prefix = match (actor, self.digit(number)) {
            (Actor::Contract(_), 2) => self.address(buyer(number)).1 + ":",
            (Actor::Contract(_), 3) => self.address(seller(number)).1 + ":",
            _ => String::new(),
        };
        (actor_type, format!("{prefix}{self}-{number}"))
    }

    /// The method or view, and its argument.
    pub fn spell(self, actor: Actor, action: Action) -> (&'static str, Value) {
        let id = |actor| self.address(actor).1;
        match (actor, action) {
            (Actor::Contract(contract), Action::Open) => ("open", self.terms(contract)),
            (_, Action::Open) => {
                let Balance { cash, holdings, .. } = Balance::of(self, actor, Sight::default());
                ("open", json!({"cash": cash, "holdings": holdings}))
            }
            (_, Action::Reopen) => ("open", json!({"cash": 0, "holdings": {}})),
            (_, Action::Settle(n)) => ("settle", json!({"qty": 1u64 << n, "price": self.price(n)})),
            (_, Action::Split) => ("split", Value::Null),
            (_, Action::Merge) => ("merge", Value::Null),
            (_, Action::Overdraw(n)) => {
                ("settle", json!({"qty": 1u64 << n, "price": (4 * CASH) >> n}))
            }
            (_, Action::Flood { firm, count }) => {
                ("flood", json!({"firm": id(Actor::Firm(firm)), "count": count, "spin": 0}))
            }
            (_, Action::Nap { ms }) => ("nap", json!({"ms": ms})),
            (_, Action::Relay { forward }) => {
                let path: Vec<_> = (0..DRILLS).map(Actor::Drill).map(id).collect();
                ("relay", json!({"path": path, "forward": forward}))
            }
            (Actor::Contract(_), Action::Read { .. }) => ("summary", Value::Null),
            (_, Action::Read { .. }) => ("balance", Value::Null),
        }
    }

    /// The view that an actor must give when this is what has happened to it.
    pub fn view(self, actor: Actor, sight: Sight) -> Value {
        let Actor::Contract(contract) = actor else {
            return json!(Balance::of(self, actor, sight));
        };
        let mut summary = self.terms(contract);
        summary["settled_count"] = sight.trades[contract].count_ones().into();
        summary["settled_qty"] = sight.trades[contract].into();
        summary
    }

    /// What both firms are told of a contract's nth trade.
    pub fn settlement(self, contract: usize, trade: u32) -> Value {
        let mut told = self.terms(contract);
        (told["qty"], told["price"]) = ((1_u64 << trade).into(), self.price(trade).into());
        told
    }

    /// What a view says, unless no set of whole trades would give it.
    pub fn sight(self, actor: Actor, view: &Value) -> Option<Sight> {
        let mut sight = Sight::default();
        if let Actor::Contract(contract) = actor {
            sight.trades[contract] = view["settled_qty"].as_u64()?;
        } else {
            sight.holds = view["open_holds"].as_u64()?;
            sight.notices = view["notices"].as_u64()?;
            sight.out_of_order = view["notices_out_of_order"].as_u64()?;
            for contract in (0..CONTRACTS).filter(|&it| parties(it).contains(&actor)) {
                let held = view["holdings"][symbol(contract)].as_u64().unwrap_or(0);
                let sells = actor == seller(contract);
                sight.trades[contract] =
                    if sells { self.shares().checked_sub(held)? } else { held };
            }
        }
        let possible = sight.trades.iter().all(|trades| trades >> self.trades() == 0);
        let possible = possible && (matches!(actor, Actor::Contract(_)) || view["cash"].is_u64());
        (possible && self.view(actor, sight) == *view).then_some(sight)
    }

    /// Where funds are short all trades cost about the same, so that a branch can pay for some of each.
    fn price(self, trade: u32) -> u64 {
        match self.funding {
            Funding::Plenty => u64::from(trade) + 1,
            _ => u64::from(trade + 16) << FUNDED_TRADES.saturating_sub(trade),
        }
    }

    /// A digit of the number, in base 4.
    fn digit(self, place: usize) -> u64 {
        self.number >> (2 * place) & 3
    }

    fn terms(self, contract: usize) -> Value {
        let [buyer, seller] = [buyer(contract), seller(contract)].map(|it| self.address(it).1);
        json!({"buyer": buyer, "seller": seller, "symbol": symbol(contract)})
    }
}

/// The actors that have a view: the firms, and then the contracts.
pub fn bookkeepers() -> impl Iterator<Item = Actor> {
    (0..FIRMS).map(Actor::Firm).chain((0..CONTRACTS).map(Actor::Contract))
}

/// The three actors at which a contract's trades take effect.
pub fn parties(contract: usize) -> [Actor; 3] {
    [Actor::Contract(contract), buyer(contract), seller(contract)]
}

/// Whether all three parties to every contract show the same trades, and nothing is held.
pub fn is_at_rest(sights: &BTreeMap<Actor, Sight>) -> bool {
    let agreed = |contract| {
        let [own, buyer, seller] = parties(contract).map(|it| sights[&it].trades[contract]);
        own == buyer && own == seller
    };
    (0..CONTRACTS).all(agreed) && sights.values().all(|sight| sight.holds == 0)
}

/// The firm that pays under a contract.
pub fn buyer(contract: usize) -> Actor {
    Actor::Firm(contract % FIRMS)
}

/// The firm that delivers under a contract.
pub fn seller(contract: usize) -> Actor {
    Actor::Firm((contract + 1) % FIRMS)
}

fn symbol(contract: usize) -> String {
    format!("S{contract}")
}

#[derive(Serialize)]
struct Balance {
    cash: i64,
    holdings: BTreeMap<String, u64>,
    open_holds: u64,
    notices: u64,
    notices_out_of_order: u64,
}

impl Balance {
    fn of(round: Round, firm: Actor, sight: Sight) -> Self {
        let (mut cash, mut holdings) = (round.cash(firm).cast_signed(), BTreeMap::new());
        for (contract, trades) in sight.trades.into_iter().enumerate() {
            let cost = round.cost(trades).cast_signed();
            if firm == seller(contract) {
                cash += cost;
                holdings.insert(symbol(contract), round.shares() - trades);
            } else if firm == buyer(contract) {
                cash -= cost;
                holdings.insert(symbol(contract), trades);
            }
        }
        holdings.retain(|_, shares| *shares != 0);
        let Sight { holds: open_holds, notices, out_of_order: notices_out_of_order, .. } = sight;
        Self { cash, holdings, open_holds, notices, notices_out_of_order }
    }
}

impl fmt::Display for Round {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "chaos{}", self.number)
    }
}
