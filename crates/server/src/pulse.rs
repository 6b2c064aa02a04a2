//! How many requests a node answers, and how long its calls wait: lately, in a form that adds up.
//!
//! Percentiles cannot be averaged, so each node gives a histogram, which rides in its answer to a
//! [survey](crate::cluster::survey). Whoever asked adds them together. A request costs one atomic addition.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use crank_node::Reply;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use crate::timeouts::pulse::BEAT;

/// Each doubling of the wait has 2^this buckets, so none is wider than a sixteenth of its waits.
const STEP_BITS: u32 = 4;
/// Enough for any `u32` of microseconds, which is 71 minutes.
const BUCKETS: usize = ((u32::BITS - STEP_BITS + 1) << STEP_BITS) as usize;

/// Counts what the kernels say to this node's clients.
pub struct Pulse {
    waits: [AtomicU64; BUCKETS],
    reads: AtomicU64,
    refused: AtomicU64,
    unknown: AtomicU64,
    latest: Mutex<Reading>,
}

/// What one node answered in a span of time.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Reading {
    span: Duration,
    /// How many calls ended, by bucket. Few buckets have any.
    waits: BTreeMap<u16, u64>,
    reads: u64,
    refused: u64,
    unknown: u64,
}

/// What some nodes answer in a second, all together.
#[derive(Debug, Default, PartialEq, Serialize)]
pub struct Rates {
    /// Calls that came to an end, good or bad.
    pub calls: f64,
    pub reads: f64,
    pub refused: f64,
    pub unknown: f64,
    /// Of those calls' waits, rounded up. None if there were no calls.
    pub p50_ms: Option<f64>,
    pub p99_ms: Option<f64>,
}

impl Default for Pulse {
    fn default() -> Self {
        let (reads, refused, unknown, latest) = Default::default();
        Self { waits: [const { AtomicU64::new(0) }; BUCKETS], reads, refused, unknown, latest }
    }
}

impl Pulse {
    /// Counts the reply to a request that reached this node so long ago.
    pub fn count(&self, reply: &Reply, waited: Duration) {
        let counter = match reply {
            Reply::Finished(_) => &self.waits[usize::from(bucket_of(waited))],
            Reply::Read(..) | Reply::Combined(_) => &self.reads,
            Reply::Refused(_) => &self.refused,
            Reply::Unknown(_) => &self.unknown,
            // A call that is only saved has yet to end, so its wait would flatter.
            _ => return,
        };
        counter.fetch_add(1, Relaxed);
    }

    /// The last two seconds or so.
    pub fn latest(&self) -> Reading {
        self.latest.lock().clone()
    }

    /// Takes readings, for ever.
    pub async fn beat(&self) {
        let start = Instant::now();
        let mut earlier = [Reading::default(), Reading::default()];
        loop {
            sleep(BEAT).await;
            let now = self.totals(start.elapsed());
            *self.latest.lock() = now.since(&earlier[0]);
            earlier[0] = now;
            earlier.reverse();
        }
    }

    fn totals(&self, span: Duration) -> Reading {
        let waits = (0..).zip(&self.waits).map(|(bucket, count)| (bucket, count.load(Relaxed)));
        let [reads, refused, unknown] =
            [&self.reads, &self.refused, &self.unknown].map(|count| count.load(Relaxed));
        let waits = waits.filter(|&(_, count)| count > 0).collect();
        Reading { span, waits, reads, refused, unknown }
    }
}

impl Reading {
    fn since(&self, earlier: &Self) -> Self {
        let gain = |(&bucket, count)| (bucket, count - earlier.waits.get(&bucket).unwrap_or(&0));
        Self {
            span: self.span - earlier.span,
            waits: self.waits.iter().map(gain).filter(|&(_, count)| count > 0).collect(),
            reads: self.reads - earlier.reads,
            refused: self.refused - earlier.refused,
            unknown: self.unknown - earlier.unknown,
        }
    }
}

impl Rates {
    /// Each node's counts are divided by its own span, so their clocks need not agree.
    pub fn of<'a>(readings: impl IntoIterator<Item = &'a Reading>) -> Self {
        let (mut all, mut waits) = (Self::default(), BTreeMap::<u16, f64>::new());
        for reading in readings.into_iter().filter(|reading| !reading.span.is_zero()) {
            let rate = |count: u64| count as f64 / reading.span.as_secs_f64();
            for (&bucket, &count) in &reading.waits {
                *waits.entry(bucket).or_default() += rate(count);
                all.calls += rate(count);
            }
            all.reads += rate(reading.reads);
            all.refused += rate(reading.refused);
            all.unknown += rate(reading.unknown);
        }
        let quantile = |share: f64| {
            let mut below = 0.0;
            let (&bucket, _) = waits.iter().find(|&(_, rate)| {
                below += rate;
                below >= share * all.calls
            })?;
            Some(ceiling_us(bucket) / 1000.0)
        };
        Self { p50_ms: quantile(0.5), p99_ms: quantile(0.99), ..all }
    }
}

fn bucket_of(waited: Duration) -> u16 {
    let micros = u32::try_from(waited.as_micros()).unwrap_or(u32::MAX);
    let shift = (micros | 1).ilog2().saturating_sub(STEP_BITS);
    ((shift << STEP_BITS) + (micros >> shift)) as u16
}

/// The shortest wait that is too long for a bucket.
fn ceiling_us(bucket: u16) -> f64 {
    let shift = (bucket >> STEP_BITS).saturating_sub(1);
    f64::from(bucket - (shift << STEP_BITS) + 1) * 2_f64.powi(shift.into())
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use crank_kernel::{Code, Problem};

    use super::*;

    proptest::proptest! {
        #[test]
        fn a_wait_is_never_understated_nor_much_overstated(micros: u32, shift in 0..32) {
            let micros: u32 = micros >> shift;
            let bucket = bucket_of(Duration::from_micros(micros.into()));
            let (ceiling, micros) = (ceiling_us(bucket), f64::from(micros));
            assert!(usize::from(bucket) < BUCKETS);
            assert!(micros < ceiling && ceiling <= micros * 1.0625 + 1.0);
        }
    }

    #[test]
    fn a_slow_node_counts_by_its_share_of_the_calls() {
        let node = |seconds, wait_ms, calls| Reading {
            span: Duration::from_secs(seconds),
            waits: [(bucket_of(Duration::from_millis(wait_ms)), calls)].into(),
            ..Reading::default()
        };
        let p99 = |slow| Rates::of([&node(2, 4, 2000), &slow, &Reading::default()]).p99_ms.unwrap();
        assert_eq!((p99(node(1, 500, 20)), p99(node(4, 500, 20))), (507.904, 4.096));
        assert_eq!(Rates::of([&node(2, 4, 2000), &node(4, 500, 20)]).calls, 1005.0);
        assert_eq!(Rates::of([]), Rates::default());
    }

    #[tokio::test(start_paused = true)]
    async fn a_reading_covers_two_beats() {
        let pulse = Arc::new(Pulse::default());
        let beating = Arc::clone(&pulse);
        tokio::spawn(async move { beating.beat().await });
        sleep(BEAT * 7 / 2).await;
        pulse.count(&Reply::Refused(Problem::new(Code::Overloaded, "")), Duration::ZERO);
        for expected in [0.5, 0.5, 0.0] {
            sleep(BEAT).await;
            assert_eq!(Rates::of([&pulse.latest()]).refused, expected);
        }
    }
}
