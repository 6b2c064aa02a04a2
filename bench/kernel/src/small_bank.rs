//! What a payment of the SmallBank example costs: the smallest transaction that has two actors.

use anyhow::{Result, ensure};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};

use crate::IN_FLIGHT;
use crate::exchange::{Exchange, Spent};

const CUSTOMERS: usize = 1000;
const EACH: i64 = 1_000_000_000;

pub fn run(mut exchange: Exchange, payments: usize) -> Result<()> {
    let name = |customer: usize| format!("customer-{customer}");
    for customer in 0..CUSTOMERS {
        exchange.answer("customer", &name(customer), "open", &json!(EACH))?;
    }
    let (mut random, mut checking) = (SmallRng::seed_from_u64(1), vec![EACH; CUSTOMERS]);
    let rounds = payments.div_ceil(IN_FLIGHT);
    exchange.spent = Spent::default();
    crate::callgrind::start();
    for _ in 0..rounds {
        for _ in 0..IN_FLIGHT {
            let [from, to] = [(); 2].map(|()| random.random_range(0..CUSTOMERS));
            let amount = random.random_range(1..1000);
            checking[from] -= amount;
            checking[to] += amount;
            let payment = json!({"to": name(to), "amount": amount});
            exchange.call("customer", &name(from), "send_payment", &payment)?;
        }
        exchange.expect(IN_FLIGHT, &Value::Null)?;
    }
    crate::callgrind::stop();
    let each_us = exchange.spent.cpu.as_secs_f64() * 1e6 / (rounds * IN_FLIGHT) as f64;
    println!("{each_us:6.1} us a payment");
    for (customer, due) in checking.into_iter().enumerate() {
        let found = exchange.view("customer", &name(customer), "balance")?;
        ensure!(found["checking"] == due, "{} should have {due}, but has {found}", name(customer));
    }
    Ok(())
}
