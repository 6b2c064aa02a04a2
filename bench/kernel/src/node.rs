//! Settlements as one node meets them at peak.
//!
//! This is the dear shape. Sixty-four kernels take turns, so each finds its state cold. Nearly every
//! message crosses a stream, in a packet of its own, and a batch holds only about twenty deliveries.
//! Keys pile up, and checkpoints are sealed on another thread, which frees what this one made.

use std::sync::mpsc::{Receiver, channel};
use std::time::Duration;

use anyhow::Result;
use crank_kernel::{Delta, RootSum};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use serde_json::json;

use crate::exchange::{Contract, Exchange, Spent, cpu_time};
use crate::report;

const FIRMS: usize = 30_000;
/// As in real clearing, this many are on half of all sides.
const LARGE_FIRMS: usize = 5;
/// How many requests arrive while every kernel runs one batch: a millisecond's worth.
pub const REQUESTS_PER_STEP: usize = 135;
/// One kernel takes a checkpoint after this many steps, each in its turn.
const STEPS_PER_CHECKPOINT: usize = 4;

pub fn run(
    mut exchange: Exchange,
    contracts: usize,
    settlements: usize,
    step_ms: usize,
) -> Result<()> {
    let per_step = step_ms * REQUESTS_PER_STEP;
    open(&mut exchange, contracts)?;
    let (deltas, to_seal) = channel();
    let sealer = std::thread::Builder::new().name("sealer".into()).spawn(move || seal(to_seal))?;
    let (mut random, settled) = (SmallRng::seed_from_u64(1), json!({"status": "settled"}));
    let (steps, mut answered) = (settlements.div_ceil(per_step), 0);
    (exchange.spent, exchange.acks_wait) = (Spent::default(), true);
    for step in 0..steps {
        let arrivals = (0..per_step).map(|_| contract(random.random_range(0..contracts)));
        exchange.trade(arrivals)?;
        answered += exchange.step(&settled)?;
        if step % STEPS_PER_CHECKPOINT == 0 {
            let kernel = step / STEPS_PER_CHECKPOINT % exchange.kernels.len();
            deltas.send(exchange.kernels[kernel].checkpoint()).expect("the sealer waits for more");
        }
    }
    let settlements = steps * per_step;
    exchange.expect(settlements - answered, &settled)?;
    drop(deltas);

    let (spent, (records, sealing)) = (exchange.spent, sealer.join().expect("sealing cannot fail"));
    exchange.check_deliveries(settlements)?;
    println!(
        "{}; {:.1} us a settlement; {} deliveries a batch; {:.2} us to seal a record",
        report("a node's 64 kernels", spent),
        spent.cpu.as_secs_f64() * 1e6 / settlements as f64,
        spent.deliveries / spent.batches,
        sealing.as_secs_f64() * 1e6 / records as f64,
    );
    exchange.check_books()
}

pub fn open(exchange: &mut Exchange, contracts: usize) -> Result<()> {
    (0..FIRMS).try_for_each(|firm| exchange.open_firm(&id('f', firm), symbols(firm)))?;
    exchange.open_contracts((0..contracts).map(contract))
}

pub fn contract(number: usize) -> Contract {
    let mut random = SmallRng::seed_from_u64(number as u64);
    let [buyer, seller] = [(); 2].map(|()| {
        let among = if random.random() { LARGE_FIRMS } else { FIRMS };
        random.random_range(0..among)
    });
    Contract {
        id: id('c', number),
        buyer: id('f', buyer),
        seller: id('f', seller),
        symbol: random.random_range(0..symbols(buyer).min(symbols(seller))),
    }
}

/// As long as those of the load generator.
fn id(kind: char, number: usize) -> String {
    format!("5eed5eed-{kind}{number}")
}

fn symbols(firm: usize) -> usize {
    if firm < LARGE_FIRMS { 2000 } else { 8 }
}

/// Returns how many records there were, and the CPU time that they took.
fn seal(deltas: Receiver<Delta>) -> (usize, Duration) {
    let mut sum = RootSum::default();
    (deltas.into_iter().map(|delta| delta.seal(&mut sum).len()).sum(), cpu_time())
}
