//! What is sent, and when.
//!
//! The schedule is drawn from the seed and never looks at an answer. If the cluster or this process
//! falls behind, orders go out late but keep the time at which they were due, so the delay shows in
//! their waits instead of vanishing from the record.

use std::time::{Duration, Instant};

use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use tokio::sync::mpsc::Sender;

use crate::actors::Trade;
use crate::copies::Share;
use crate::market::{Market, TRADE_MAX};

/// The shortest sleep between bursts. It adds up to this much to a wait, and at 150,000 orders a
/// second it lets each write carry ten or more.
const BURST_GAP: Duration = Duration::from_micros(150);

/// One thing to ask of the cluster.
#[derive(Debug, Clone, Copy)]
pub(crate) enum Order {
    Settle { contract: u32, trade: Trade },
    Summary { contract: u32 },
    Balance { firm: u32 },
}

/// An endless sequence of orders on one copy's share of the contracts.
pub(crate) struct Traffic {
    random: Xoshiro256PlusPlus,
    firms: u32,
    contracts: u32,
    share: Share,
    reads: bool,
    last_settled: Option<u32>,
}

impl Traffic {
    /// Each `sequence` of each copy has orders of its own.
    pub fn new(market: &Market, share: Share, reads: bool, sequence: u32) -> Self {
        let random = Xoshiro256PlusPlus::seed_from_u64(market.draw(share.copy, !sequence));
        let (firms, contracts) = (market.firms(), market.contracts());
        Self { random, firms, contracts, share, reads, last_settled: None }
    }

    /// Nine orders in ten settle. The reads are half balances and half summaries.
    pub fn next(&mut self) -> Order {
        let random = &mut self.random;
        let contract = self.share.nth(random.random_range(0..self.share.count(self.contracts)));
        match if self.reads { random.random_range(0..40) } else { 39 } {
            0 | 1 => Order::Balance { firm: random.random_range(0..self.firms) },
            2 => Order::Summary { contract },
            // Among millions of contracts, a read would otherwise hardly ever race a settlement.
            3 => Order::Summary { contract: self.last_settled.unwrap_or(contract) },
            _ => {
                self.last_settled = Some(contract);
                let qty = random.random_range(1..=TRADE_MAX.qty);
                let price = random.random_range(1..=TRADE_MAX.price);
                Order::Settle { contract, trade: Trade { qty, price } }
            }
        }
    }

    /// Hands each order to a worker when it is due, as a Poisson process whose `rate` a second may
    /// depend on the seconds gone by.
    ///
    /// This blocks, and has a thread to itself: Tokio's timers round up to a millisecond, which is
    /// about as long as a settlement takes.
    pub fn pace(
        mut self,
        rate: impl Fn(f64) -> f64,
        (start, end): (Instant, Instant),
        workers: &[Sender<(Instant, Order)>],
    ) {
        let (mut elapsed_s, mut now, mut bursts) = (0.0, start, 0);
        loop {
            elapsed_s -= (1.0 - self.random.random::<f64>()).ln() / rate(elapsed_s);
            if elapsed_s >= (end - start).as_secs_f64() {
                return std::thread::sleep(end.saturating_duration_since(Instant::now()));
            }
            let due = start + Duration::from_secs_f64(elapsed_s);
            if due > now {
                if let Some(early) = due.checked_duration_since(Instant::now()) {
                    std::thread::sleep(early.max(BURST_GAP));
                }
                now = Instant::now();
                bursts += 1;
            }
            if workers[bursts % workers.len()].blocking_send((due, self.next())).is_err() {
                return;
            }
        }
    }
}
