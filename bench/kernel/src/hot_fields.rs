//! How many trades of the clearing example end in one round, in which every kernel runs one batch. Its money is in fields, and
//! its firms are drawn by Zipf's law, so locks are the limit. Postgres would commit one in each round.

use anyhow::{Result, ensure};
use rand::distr::weighted::WeightedIndex;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};

use crate::exchange::{Exchange, Spent};

const FIRMS: usize = 200;
const CASH: i64 = 1_000_000_000;
/// What each side of a trade pays the house.
const FEE: i64 = 3;

pub fn run(mut exchange: Exchange, trades: usize) -> Result<()> {
    let opening = json!({"cash": CASH, "limit": 0, "holdings": {"S": CASH}});
    for firm in 0..FIRMS {
        exchange.answer("account", &format!("f{firm}"), "open", &opening)?;
    }
    let firms = WeightedIndex::new((1..=FIRMS).map(|rank| 1.0 / rank as f64))?;
    let (mut random, mut cash) = (SmallRng::seed_from_u64(1), vec![CASH; FIRMS]);
    crate::callgrind::start();
    for open in [8, 64, 200, 800] {
        let (mut sent, mut answered, mut rounds) = (0, 0, 0);
        exchange.spent = Spent::default();
        while answered < trades {
            while sent < trades.min(answered + open) {
                let (buyer, other) = (random.sample(&firms), random.sample(&firms));
                let seller = if other == buyer { (buyer + 1) % FIRMS } else { other };
                (cash[buyer], cash[seller]) = (cash[buyer] - 10 - FEE, cash[seller] + 10 - FEE);
                let [buyer, seller] = [buyer, seller].map(|firm| format!("f{firm}"));
                let terms =
                    json!({"buyer": buyer, "seller": seller, "symbol": "S", "qty": 1, "price": 10});
                exchange.call("trade", &format!("t{open}-{sent}"), "execute", &terms)?;
                sent += 1;
            }
            (answered, rounds) = (answered + exchange.round(&Value::Null)?, rounds + 1);
        }
        exchange.expect(0, &Value::Null)?;
        let Spent { cpu, deliveries, .. } = exchange.spent;
        println!(
            "{open:4} requests open: {:6.2} trades a round; {:5.1} deliveries and {:6.1} us a trade",
            trades as f64 / f64::from(rounds),
            deliveries as f64 / trades as f64,
            cpu.as_secs_f64() * 1e6 / trades as f64,
        );
    }
    for (firm, due) in cash.into_iter().enumerate() {
        let found = exchange.view("account", &format!("f{firm}"), "statement")?;
        ensure!(found["cash"] == due, "account/f{firm} should have {due}, but has {found}");
    }
    Ok(())
}
