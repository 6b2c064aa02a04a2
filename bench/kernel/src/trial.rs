//! Draws one of the designs in `TRIALS` for every eight steps, so that all meet the same noise.

use std::cell::RefCell;
use std::sync::atomic::Ordering::Relaxed;

use crate::exchange::Spent;

#[derive(Default)]
struct Trials {
    /// The switches, and the time of a delivery in each of their stretches.
    all: Vec<(u32, Vec<f64>)>,
    current: usize,
    steps: u64,
    before: Spent,
}

thread_local!(static TRIALS: RefCell<Trials> = RefCell::default());

pub fn start() {
    let list = std::env::var("TRIALS").unwrap_or_default();
    let all = Vec::from_iter(list.split(',').flat_map(str::parse).map(|it| (it, Vec::new())));
    crank_kernel::TRIAL.store(all.first().map_or(0, |it| it.0), Relaxed);
    TRIALS.set(Trials { all, ..Trials::default() });
}

pub fn step(now: Spent) {
    TRIALS.with_borrow_mut(|it| {
        it.steps += 1;
        if it.all.is_empty() || it.steps % 8 != 0 || now.deliveries == it.before.deliveries {
            return;
        }
        let us = (now.cpu - it.before.cpu).as_secs_f64() * 1e6;
        it.all[it.current].1.push(us / (now.deliveries - it.before.deliveries) as f64);
        it.current = (it
            .steps
            .wrapping_mul(0x9e37_79b9_7f4a_7c15)
            .swap_bytes()
            .wrapping_mul(0x9e37_79b9_7f4a_7c15)
            >> 40) as usize
            % it.all.len();
        it.before = now;
        crank_kernel::TRIAL.store(it.all[it.current].0, Relaxed);
    });
}

pub fn report() {
    for (switches, times) in TRIALS.take().all {
        print!("{switches}: {:.3} us; ", times.iter().sum::<f64>() / times.len() as f64);
    }
    println!();
}
