//! How many trades of the clearing example end in [a round](crate::rounds). Its money is in fields, and its firms are drawn by
//! Zipf's law. Postgres would commit one in each round.

use anyhow::{Result, ensure};
use rand::distr::weighted::WeightedIndex;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use serde_json::json;

use crate::exchange::Exchange;
use crate::rounds::{self, Call, Load};

const FIRMS: usize = 200;
/// So many more trade only with each other.
const FEW: usize = 3;
const CASH: i64 = 1_000_000_000;
/// What each side of a trade pays the house.
const FEE: i64 = 3;

pub fn run(mut exchange: Exchange, count: usize) -> Result<()> {
    let opening = json!({"cash": CASH, "limit": 0, "holdings": {"S": CASH}});
    for firm in 0..FIRMS + FEW {
        exchange.answer("account", &format!("f{firm}"), "open", &opening)?;
    }
    let many = [8, 64, 200, 800].map(|open| (0..FIRMS, Load::Open { all: count, open }));
    let few = [8, 64].map(|open| Load::Open { all: count / 4, open });
    let few = few.into_iter().chain([Load::Offered { each: 64, rounds: count / 4 }]);
    let (mut random, mut trades, mut made) = (SmallRng::seed_from_u64(1), Vec::new(), 0);
    crate::callgrind::start();
    let few = few.map(|it| (FIRMS..FIRMS + FEW, it));
    let clients = (0..FIRMS, Load::Clients { all: 2 * count, open: 200 });
    for (firms, load) in many.into_iter().chain(few).chain([clients]) {
        match load {
            Load::Open { open, .. } => print!("{:3} firms, {open:3} open:    ", firms.len()),
            Load::Clients { open, .. } => print!("{:3} firms, {open:3} clients: ", firms.len()),
            Load::Offered { each, .. } => print!("{:3} firms, {each:3} a round: ", firms.len()),
        }
        let weights = WeightedIndex::new((1..=firms.len()).map(|rank| 1.0 / rank as f64))?;
        let draw = || {
            let (buyer, other) = (random.sample(&weights), random.sample(&weights));
            let seller = if other == buyer { (buyer + 1) % firms.len() } else { other };
            let both = [buyer, seller].map(|it| firms.start + it);
            let [buyer, seller] = both.map(|firm| format!("f{firm}"));
            let terms =
                json!({"buyer": buyer, "seller": seller, "symbol": "S", "qty": 1, "price": 10});
            trades.push(both);
            let id = format!("t{}", trades.len());
            Call { actor_type: "trade", id, method: "execute", argument: terms }
        };
        made += rounds::run(&mut exchange, load, draw)?.len();
    }
    check_books(&exchange, &trades, made)
}

/// Each firm must have what the trades that stand have left it.
fn check_books(exchange: &Exchange, trades: &[[usize; 2]], made: usize) -> Result<()> {
    let (mut cash, mut standing) = (vec![CASH; FIRMS + FEW], 0);
    for (number, &[buyer, seller]) in (1..).zip(trades) {
        if !exchange.view("trade", &format!("t{number}"), "terms")?.is_null() {
            (cash[buyer], cash[seller]) = (cash[buyer] - 10 - FEE, cash[seller] + 10 - FEE);
            standing += 1;
        }
    }
    ensure!(standing == made, "{standing} trades stand, and {made} were confirmed");
    for (firm, due) in cash.into_iter().enumerate() {
        let found = exchange.view("account", &format!("f{firm}"), "statement")?;
        ensure!(found["cash"] == due, "account/f{firm} should have {due}, but has {found}");
    }
    Ok(())
}
