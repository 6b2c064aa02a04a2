//! How many of SmallBank's writes end in [a round](crate::rounds), if nine in ten are among a hundred customers.

use anyhow::{Context, Result, ensure};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use serde_json::json;

use crate::exchange::Exchange;
use crate::rounds::{self, Call, Load};

const CUSTOMERS: usize = 2_000;
const HOT_CUSTOMERS: usize = 100;
const OPENING: i64 = 10_000;

pub fn run(mut exchange: Exchange, all: usize) -> Result<()> {
    for customer in 0..CUSTOMERS {
        exchange.answer("customer", &format!("c{customer}"), "open", &json!(OPENING))?;
    }
    let (mut random, mut due) = (SmallRng::seed_from_u64(1), 2 * OPENING * CUSTOMERS as i64);
    for (hot_percent, open) in [(0, 64), (0, 200), (90, 64), (90, 200)] {
        print!("{hot_percent:2}% hot, {open:3} open: ");
        let draw = || {
            let [from, to] = [(); 2].map(|()| {
                let is_hot = random.random_ratio(hot_percent, 100);
                format!(
                    "c{}",
                    random.random_range(0..if is_hot { HOT_CUSTOMERS } else { CUSTOMERS })
                )
            });
            let (method, argument) = match random.random_range(0..85) {
                0..15 => ("amalgamate", json!(to)),
                15..40 => ("send_payment", json!({"to": to, "amount": 5})),
                // It stands for all that change one customer, and its answer says what it has cost.
                _ => ("write_check", json!(1)),
            };
            Call { actor_type: "customer", id: from, method, argument }
        };
        let results = rounds::run(&mut exchange, Load::Open { all, open }, draw)?;
        due -=
            results.iter().filter_map(|it| serde_cbor_2::from_slice::<i64>(it).ok()).sum::<i64>();
    }
    for customer in 0..CUSTOMERS {
        let balance = exchange.view("customer", &format!("c{customer}"), "balance")?;
        for account in ["savings", "checking"] {
            due -= balance[account].as_i64().context("a balance is malformed")?;
        }
    }
    ensure!(due == 0, "the customers lack {due} in all");
    Ok(())
}
