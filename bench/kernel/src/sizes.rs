//! The bytes that a market and its settlements take, plain and compressed as storage would.
//!
//! Keys here are consecutive and every trade is of one share, so real logs compress less well. The
//! figures are exact from run to run, which makes them good for comparing two encodings.

use anyhow::Result;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use serde_json::json;

use crate::exchange::{Exchange, Spent};
use crate::node::{Market, REQUESTS_PER_STEP};

const ZSTD_LEVEL: i32 = 1;

pub fn run(mut exchange: Exchange, contracts: usize, settlements: usize) -> Result<()> {
    let market = Market { contracts, beside_buyer: false };
    market.open(&mut exchange)?;
    let states = exchange.kernels.iter().map(|kernel| {
        kernel.records().into_iter().flat_map(|(key, value)| [key, value]).flatten().collect()
    });
    report("the opened market, a contract", states, contracts)?;

    let (mut random, settled) = (SmallRng::seed_from_u64(1), json!({"status": "settled"}));
    (exchange.spent, exchange.acks_wait) = (Spent::default(), true);
    exchange.logs = Some(vec![Vec::new(); exchange.kernels.len()]);
    let mut answered = 0;
    for sent in (0..settlements).step_by(REQUESTS_PER_STEP) {
        let arrivals = (sent..settlements).take(REQUESTS_PER_STEP);
        exchange.trade(arrivals.map(|_| market.pick(&mut random)))?;
        answered += exchange.step(&settled)?;
    }
    exchange.expect(settlements - answered, &settled)?;
    println!("{:<34}{:6} B", "streams, a settlement", exchange.spent.stream_bytes / settlements);
    report("logs, a settlement", exchange.logs.take().into_iter().flatten(), settlements)?;
    exchange.check_books()
}

fn report(name: &str, files: impl Iterator<Item = Vec<u8>>, items: usize) -> Result<()> {
    let (mut plain, mut packed) = (0, 0);
    for file in files {
        plain += file.len();
        packed += zstd::bulk::compress(&file, ZSTD_LEVEL)?.len();
    }
    println!("{name:<34}{:6} B; compressed, {:.1} B", plain / items, packed as f64 / items as f64);
    Ok(())
}
