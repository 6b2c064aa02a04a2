//! How cost grows with the parties to a transfer, and with the length of a line for funds. The app is the tests' shops.

use anyhow::{Result, ensure};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};

use crate::exchange::{Exchange, Spent};

const SHOPS: usize = 10_000;
const CASH: i64 = 1 << 40;
const HOUR_MS: u32 = 3_600_000;

pub fn run(mut exchange: Exchange) -> Result<()> {
    for shop in 0..SHOPS {
        exchange.answer("shop", &id(shop), "open", &json!([["cash", CASH]]))?;
    }
    let (mut books, mut random) = (vec![CASH; SHOPS], SmallRng::seed_from_u64(1));
    for count in [2, 10, 100, 1000, 10_000] {
        exchange.spent = Spent::default();
        let transfers = 2 * SHOPS / count;
        for transfer in 0..transfers {
            // A ring, so there are as many parties as legs.
            let legs = Value::from_iter((0..count).map(|leg| {
                let [from, to] = [leg, (leg + 1) % count].map(|it| (transfer * count + it) % SHOPS);
                let amount = random.random_range(1..1_000_000);
                books[from] -= amount;
                books[to] += amount;
                json!([id(from), id(to), "cash", amount])
            }));
            let refusal = exchange.answer(
                "till",
                &id(transfer),
                "transfer",
                &json!([legs, null, "answer"]),
            )?;
            ensure!(refusal.is_null(), "a transfer was refused: {refusal}");
        }
        report(&format!("a transfer of {count} legs"), &mut exchange, transfers * count, "a leg");
    }
    for count in [10, 100, 1000, 10_000] {
        time_line(&mut exchange, count)?;
    }
    // Each has at least its amount, and so none has more.
    let legs = books.iter().enumerate().map(|(shop, cash)| json!([id(shop), id(0), "cash", cash]));
    let refusal = exchange.answer(
        "till",
        "t",
        "transfer",
        &json!([Value::from_iter(legs), null, "answer"]),
    )?;
    ensure!(refusal.is_null(), "the books are wrong: {refusal}");
    Ok(())
}

/// So many transfers wait for one shop's gold, and one deposit pays for them all.
fn time_line(exchange: &mut Exchange, count: usize) -> Result<()> {
    exchange.spent = Spent::default();
    for waiter in 0..count {
        let leg = json!([id(0), id(1 + waiter % (SHOPS - 1)), "gold", 3]);
        exchange.call("till", &id(waiter), "transfer", &json!([[leg], HOUR_MS, "answer"]))?;
        exchange.expect(0, &Value::Null)?;
    }
    report(&format!("a line of {count}"), exchange, count, "to join it");
    exchange.spent = Spent::default();
    exchange.call("shop", &id(0), "deposit", &json!([["gold", 3 * count]]))?;
    exchange.expect(1 + count, &Value::Null)?;
    report("", exchange, count, "to be woken and made");
    Ok(())
}

fn id(number: usize) -> String {
    format!("5eed5eed-s{number}")
}

fn report(name: &str, exchange: &mut Exchange, count: usize, unit: &str) {
    let Spent { cpu, fuel, longest_batch, .. } = exchange.spent;
    let (each_us, fuel) = (cpu.as_secs_f64() * 1e6 / count as f64, fuel / count as u64);
    println!(
        "{name:<34}{each_us:6.2} us and {fuel} fuel {unit}; the longest batch took {longest_batch:.1?}"
    );
    exchange.checkpoint();
}
