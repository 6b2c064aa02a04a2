//! Counts and waits, second by second.
//!
//! A wait belongs to the second in which its request was *due*, so an outage shows in the seconds
//! that suffered it. A request that was given up enters with the time that it had waited by then.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use crank_client::Attempts;
use hdrhistogram::Histogram;
use parking_lot::Mutex;

use crate::trading::{Ending, Fate};
use crate::traffic::{Due, Order};

const KERNELS_WATCHED: usize = 1_024;
/// A silence may be reported as this much longer than it was, so that threads seldom write to the same word.
const SILENCE_GRAIN_US: u64 = 100;

pub(crate) struct Tally {
    /// When measuring begins. Orders that are due before it only warm the cluster up.
    start: Instant,
    length: Duration,
    /// One page for each worker, so that they do not contend.
    pages: Vec<Mutex<Vec<Counts>>>,
    /// Of the cluster as a whole, and of each kernel.
    silence: Silence,
    kernels: Vec<Silence>,
}

/// The longest time between two answers to settlements.
#[derive(Default)]
struct Silence {
    last_answer_us: AtomicU64,
    longest_us: AtomicU64,
}

/// The orders that were due in some span of time.
#[derive(Clone)]
pub(crate) struct Counts {
    /// In microseconds.
    pub settle_waits: Histogram<u32>,
    pub read_waits: Histogram<u32>,
    /// Of the single attempts that were answered, and of each request's slowest 429.
    pub attempt_waits: Histogram<u32>,
    pub refusal_waits: Histogram<u32>,
    pub settled: u64,
    pub rejected: u64,
    pub refused: u64,
    pub unknown: u64,
    pub attempts_refused: u64,
    pub attempts_unknown: u64,
    /// Unlike the rest: the trades whose `settled` *arrived* in this span, whenever they were due.
    pub settled_in_span: u64,
}

impl Tally {
    pub fn new(start: Instant, seconds: u32, workers: usize) -> Self {
        let page = |_| Mutex::new(vec![Counts::new(); seconds as usize]);
        Self {
            start,
            length: Duration::from_secs(seconds.into()),
            pages: (0..workers).map(page).collect(),
            silence: Silence::default(),
            kernels: (0..KERNELS_WATCHED).map(|_| Silence::default()).collect(),
        }
    }

    pub fn record(&self, worker: usize, due: Due, ending: Ending, now: Instant) {
        let (Ending { fate, attempts: tried, kernel }, Due { at: due, order }) = (ending, due);
        let mut page = self.pages[worker].lock();
        if let Some(elapsed) = now.checked_duration_since(self.start) {
            if matches!(fate, Fate::Settled | Fate::Rejected) {
                self.silence.answered(elapsed);
                if let Some(silence) = kernel.and_then(|kernel| self.kernels.get(kernel as usize)) {
                    silence.answered(elapsed);
                }
            }
            if let Some(second) = page.get_mut(elapsed.as_secs() as usize) {
                second.settled_in_span += u64::from(fate == Fate::Settled);
            }
        }
        let second = due.checked_duration_since(self.start).map(|due| due.as_secs() as usize);
        if let Some(counts) = second.and_then(|second| page.get_mut(second)) {
            counts.record(order, fate, tried, now - due);
        }
    }

    pub fn start(&self) -> Instant {
        self.start
    }

    pub fn seconds(&self) -> usize {
        self.length.as_secs() as usize
    }

    pub fn second(&self, second: usize) -> Counts {
        let mut sum = Counts::new();
        self.pages.iter().for_each(|page| sum.add(&page.lock()[second]));
        sum
    }

    /// The longest time in which no settlement was answered, the run's two ends included.
    pub fn longest_gap(&self) -> Duration {
        self.silence.longest(self.length)
    }

    /// The same for the worst of the kernels that ever answered one.
    pub fn longest_kernel_gap(&self) -> Duration {
        let heard = self.kernels.iter().filter(|kernel| kernel.last_answer_us.load(Relaxed) > 0);
        heard.map(|kernel| kernel.longest(self.length)).fold(self.longest_gap(), Ord::max)
    }
}

impl Silence {
    fn answered(&self, elapsed: Duration) {
        let now_us = elapsed.as_micros() as u64;
        if now_us < self.last_answer_us.load(Relaxed) + SILENCE_GRAIN_US {
            return;
        }
        let gap_us = now_us.saturating_sub(self.last_answer_us.fetch_max(now_us, Relaxed));
        if gap_us > self.longest_us.load(Relaxed) {
            self.longest_us.fetch_max(gap_us, Relaxed);
        }
    }

    fn longest(&self, run: Duration) -> Duration {
        let time = |us: &AtomicU64| Duration::from_micros(us.load(Relaxed));
        time(&self.longest_us).max(run.saturating_sub(time(&self.last_answer_us)))
    }
}

impl Counts {
    pub fn new() -> Self {
        Self {
            settle_waits: new_waits(),
            read_waits: new_waits(),
            attempt_waits: new_waits(),
            refusal_waits: new_waits(),
            settled: 0,
            rejected: 0,
            refused: 0,
            unknown: 0,
            attempts_refused: 0,
            attempts_unknown: 0,
            settled_in_span: 0,
        }
    }

    fn record(&mut self, order: Order, fate: Fate, tried: Attempts, wait: Duration) {
        let is_trade = matches!(order, Order::Settle { .. });
        record_wait(if is_trade { &mut self.settle_waits } else { &mut self.read_waits }, wait);
        for (waits, wait_us) in [
            (&mut self.attempt_waits, tried.answered_in_us),
            (&mut self.refusal_waits, tried.slowest_429_us),
        ] {
            if wait_us > 0 {
                record_wait(waits, Duration::from_micros(wait_us.into()));
            }
        }
        self.attempts_refused += u64::from(tried.refused);
        self.attempts_unknown += u64::from(tried.unknown);
        match fate {
            Fate::Settled => self.settled += 1,
            Fate::Rejected => self.rejected += 1,
            Fate::Refused => self.refused += 1,
            Fate::Unknown => self.unknown += 1,
            Fate::Read | Fate::Wrong => {}
        }
    }

    pub fn add(&mut self, other: &Self) {
        self.settle_waits += &other.settle_waits;
        self.read_waits += &other.read_waits;
        self.attempt_waits += &other.attempt_waits;
        self.refusal_waits += &other.refusal_waits;
        self.settled += other.settled;
        self.rejected += other.rejected;
        self.refused += other.refused;
        self.unknown += other.unknown;
        self.attempts_refused += other.attempts_refused;
        self.attempts_unknown += other.attempts_unknown;
        self.settled_in_span += other.settled_in_span;
    }
}

/// Two significant digits keep a second's waits in 10 KB. Quantiles err upwards, by under 1%.
pub(crate) fn new_waits() -> Histogram<u32> {
    Histogram::new(2).expect("two digits are supported")
}

pub(crate) fn record_wait(waits: &mut Histogram<u32>, wait: Duration) {
    waits.record(wait.as_micros() as u64).expect("the histogram grows as needed");
}
