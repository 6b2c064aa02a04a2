//! What is sent, and when.
//!
//! The schedule is drawn from the seed and never looks at an answer. If the cluster or this process
//! falls behind, orders go out late but keep the time at which they were due, so the delay shows in
//! their waits instead of vanishing from the record.
//!
//! Copies that share a run all draw its whole schedule, and each sends the orders on its own contracts.

use std::time::{Duration, Instant};

use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use tokio::sync::mpsc::Sender;

use crate::actors::Trade;
use crate::copies::Share;
use crate::market::{Market, TRADE_MAX, Terms};
use crate::skew::TURN_S;

/// The shortest sleep between bursts. It adds up to this much to a wait. Each burst wakes two threads, which costs as much as five orders.
const BURST_GAP: Duration = Duration::from_micros(500);
/// After so many orders the next worker takes over. Otherwise all that is overdue would go to one, which could never catch up.
const BURST_ORDERS_MAX: usize = 256;

/// What the reads ask for.
#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Reads {
    /// Half are contracts' summaries, and half the balances of firms picked evenly.
    Even,
    /// All are the `cash` of a firm, picked as often as it trades.
    Skewed,
}

/// One thing to ask of the cluster.
#[derive(Debug, Clone, Copy)]
pub(crate) enum Order {
    Settle { contract: u32, trade: Trade },
    Summary { contract: u32 },
    Balance { firm: u32 },
    Cash { firm: u32 },
}

/// An order, and when it is due.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Due {
    pub at: Instant,
    pub order: Order,
}

/// When a run's orders are due, as a Poisson process. Time counts from the end of the warm-up.
#[derive(Clone, Copy)]
pub(crate) struct Schedule {
    pub warmup: u32,
    pub seconds: u32,
    /// Orders a second, from all copies together.
    pub rate: f64,
    pub surge: Option<Surge>,
}

/// Measured seconds in a row that have another rate.
#[derive(Clone, Copy)]
pub(crate) struct Surge {
    pub first: u32,
    pub seconds: u32,
    pub rate: f64,
}

/// An endless sequence of orders, of which one copy sends its share.
pub(crate) struct Traffic {
    random: Xoshiro256PlusPlus,
    share: Share,
    reads: Option<Reads>,
    last_settled: Option<u32>,
}

impl Order {
    /// The contract that it trades or reads.
    pub fn contract(self) -> Option<u32> {
        match self {
            Self::Settle { contract, .. } | Self::Summary { contract } => Some(contract),
            Self::Balance { .. } | Self::Cash { .. } => None,
        }
    }
}

impl Schedule {
    fn rate_at(&self, time_s: f64) -> f64 {
        let is_on =
            |it: &Surge| (0.0..f64::from(it.seconds)).contains(&(time_s - f64::from(it.first)));
        self.surge.filter(is_on).map_or(self.rate, |surge| surge.rate)
    }
}

impl Traffic {
    /// Each `sequence` has orders of its own, which are the same for every copy.
    pub fn new(market: &Market, share: Share, reads: Option<Reads>, sequence: u32) -> Self {
        let random = Xoshiro256PlusPlus::seed_from_u64(market.draw(0, !sequence));
        Self { random, share, reads, last_settled: None }
    }

    /// The run's next order, unless it is another copy's. Nine orders in ten settle.
    pub fn next(&mut self, market: &Market, time_s: f64) -> Option<Order> {
        let random = &mut self.random;
        let turn = (time_s / TURN_S).floor() as i64;
        let mut contract = random.random_range(market.contracts_in(turn));
        let order = match (self.reads, random.random_range(0..40)) {
            (Some(Reads::Skewed), side @ 0..4) => {
                let Terms { buyer, seller, .. } = market.terms(contract);
                Order::Cash { firm: if side < 2 { buyer } else { seller } }
            }
            (Some(Reads::Even), 0 | 1) => {
                Order::Balance { firm: random.random_range(0..market.firms()) }
            }
            (Some(Reads::Even), 2) => Order::Summary { contract },
            // Among millions of contracts, a read would otherwise hardly ever race a settlement.
            (Some(Reads::Even), 3) => {
                contract = self.last_settled.unwrap_or(contract);
                Order::Summary { contract }
            }
            _ => {
                self.last_settled = Some(contract);
                let qty = random.random_range(1..=TRADE_MAX.qty);
                let price = random.random_range(1..=TRADE_MAX.price);
                Order::Settle { contract, trade: Trade { qty, price } }
            }
        };
        self.share.has(contract).then_some(order)
    }

    /// This copy's orders, each with how long after the warm-up began it is due.
    pub fn scheduled(
        mut self,
        market: &Market,
        schedule: Schedule,
    ) -> impl Iterator<Item = (Duration, Order)> {
        let warmup_s = f64::from(schedule.warmup);
        let mut time_s = -warmup_s;
        std::iter::from_fn(move || {
            loop {
                time_s -= (1.0 - self.random.random::<f64>()).ln() / schedule.rate_at(time_s);
                if time_s >= f64::from(schedule.seconds) {
                    return None;
                }
                if let Some(order) = self.next(market, time_s) {
                    return Some((Duration::from_secs_f64(time_s + warmup_s), order));
                }
            }
        })
    }
}

/// Hands each order to a worker when it is due.
///
/// This blocks, and has a thread to itself: Tokio's timers round up to a millisecond, which is
/// about as long as a settlement takes.
pub(crate) fn pace(
    orders: impl Iterator<Item = (Duration, Order)>,
    (start, end): (Instant, Instant),
    workers: &[Sender<Vec<Due>>],
) {
    let mut orders = orders.map(|(elapsed, order)| Due { at: start + elapsed, order }).peekable();
    let mut now = start;
    for worker in workers.iter().cycle() {
        let Some(first) = orders.peek() else { break };
        if first.at > now {
            // One that fell due while the last burst was drawn waits too, or it would be a burst by itself.
            let due = first.at.max(now + BURST_GAP);
            std::thread::sleep(due.saturating_duration_since(Instant::now()));
            now = Instant::now();
        }
        let due = std::iter::from_fn(|| orders.next_if(|it| it.at <= now));
        if worker.blocking_send(due.take(BURST_ORDERS_MAX).collect()).is_err() {
            return;
        }
    }
    std::thread::sleep(end.saturating_duration_since(Instant::now()));
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::skew::Skew;

    const SCHEDULE: Schedule = Schedule { warmup: 2, seconds: 10, rate: 10_000.0, surge: None };

    #[test]
    fn a_surge_changes_the_rate_of_just_its_seconds() {
        let surge = Some(Surge { first: 2, seconds: 3, rate: 7.0 });
        let schedule = Schedule { rate: 1.0, surge, ..SCHEDULE };
        let rates = [-2.0, 1.99, 2.0, 4.99, 5.0].map(|time_s| schedule.rate_at(time_s));
        assert_eq!(rates, [1.0, 1.0, 7.0, 7.0, 1.0]);
    }

    #[test]
    fn orders_that_are_overdue_are_shared_among_all_workers() {
        let channels = (0..4).map(|_| tokio::sync::mpsc::channel(8 * BURST_ORDERS_MAX));
        let (senders, mut receivers): (Vec<_>, Vec<_>) = channels.unzip();
        let orders = (0..8 * BURST_ORDERS_MAX).map(|_| (Duration::ZERO, Order::Cash { firm: 0 }));
        pace(orders, (Instant::now(), Instant::now()), &senders);
        for receiver in &mut receivers {
            let orders = std::iter::from_fn(|| receiver.try_recv().ok()).flatten();
            assert_eq!(orders.count(), 2 * BURST_ORDERS_MAX);
        }
    }

    #[test]
    fn the_busy_firms_change_every_five_seconds_and_are_read_as_often_as_they_trade() {
        let market = Market::new("test".to_owned(), 1, 1_000, 160_000, Skew::Moving);
        for (first_s, busy) in [(2, 0..5), (7, 5..10)] {
            let (mut sides, mut reads, mut contracts) = (Vec::new(), Vec::new(), BTreeSet::new());
            let orders = Traffic::new(&market, Share::WHOLE, Some(Reads::Skewed), 0)
                .scheduled(&market, SCHEDULE);
            for (_, order) in
                orders.filter(|(due, _)| (first_s..first_s + 5).contains(&due.as_secs()))
            {
                match order {
                    Order::Settle { contract, .. } => {
                        sides.extend([market.terms(contract).buyer, market.terms(contract).seller]);
                        contracts.insert(contract);
                    }
                    Order::Cash { firm } => reads.push(firm),
                    other => panic!("{other:?}"),
                }
            }
            for firms in [sides, reads] {
                let percent =
                    100 * firms.iter().filter(|&firm| busy.contains(firm)).count() / firms.len();
                assert!((47..53).contains(&percent), "{percent}");
            }
            assert!(contracts.len() > 9_000);
        }
    }
}
