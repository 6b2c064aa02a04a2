//! When a home's rounds start, and how long each waits for other kernels.
//!
//! A round stops every kernel that it reads, so the rounds of many homes must not come one after another. Rounds therefore start
//! at multiples of a period on the wall clock, and periods are powers of two. All homes then stop a kernel at the same time, and
//! it pays for them once. If the clocks disagree, reads only get slower.

use std::time::Duration;

use crate::timing::Timing;
use crate::{Instant, Now};

/// The period is at least this many times as long as a round usually takes, with its waits for busy kernels.
const PERIOD_FACTOR: u32 = 3;
/// And this long for each kernel that it stopped. So a home raises 8,000 fences a second at most.
const PERIOD_PER_KERNEL: Duration = Duration::from_micros(125);
/// A round counts for no more than this, or than its lease. A longer one has met an outage.
const ROUND_MAX: Duration = Duration::from_millis(160);
/// A round that was refused for load is made again after this long, then after twice as long, and so many times.
const FIRST_PAUSE: Duration = Duration::from_millis(40);
const PAUSES_MAX: u32 = 4;

/// The pace of one home.
#[derive(Default)]
pub struct Pace {
    /// How long the next round is to wait for answers, before the limits of [`Timing`].
    patience: Duration,
    /// How long the last rounds took. The median counts, so readers do not wait longer because one was slow.
    lengths: Option<[Duration; 3]>,
    period_ms: u64,
    rested_at: Instant,
    /// How many rounds in a row were refused for load.
    refusals: u32,
}

impl Pace {
    /// When a round may start for a reader who comes now. Rounds that are so rare that all homes together could make them
    /// one after another need not wait for the others.
    pub fn next_start(&self, now: Now, homes: usize) -> Instant {
        let period_ms = self.period_ms.max(1);
        if now.steady >= self.rested_at + Duration::from_millis(self.period_ms * homes as u64) {
            return now.steady;
        }
        let rest_ms = (self.rested_at - now.steady).as_micros().div_ceil(1000) as u64;
        let start_ms = (now.wall.0 + rest_ms).next_multiple_of(period_ms);
        now.steady + Duration::from_millis(start_ms - now.wall.0)
    }

    /// Half of a fence's lease, so that the lift comes in time.
    pub fn patience(&self, timing: Timing) -> Duration {
        self.patience.clamp(timing.shortest_lease(), timing.longest_lease() / 2)
    }

    /// A round has stopped so many kernels, and taken this long.
    pub fn end_round(&mut self, now: Instant, kernels: usize, took: Duration, lease: Duration) {
        let [a, b, _] = self.lengths.unwrap_or([took.min(lease); 3]);
        let took = took.min(lease.max(ROUND_MAX));
        self.lengths = Some([took, a, b]);
        let lasted = took.clamp(a.min(b), a.max(b));
        let period = (lasted * PERIOD_FACTOR).max(PERIOD_PER_KERNEL * kernels as u32);
        self.period_ms = (period.as_micros().div_ceil(1000) as u64).next_power_of_two();
        self.rested_at = self.rested_at.max(now + lasted);
    }

    /// All of a round's answers have come within this time.
    pub fn note_answers(&mut self, needed: Duration) {
        self.patience = (needed * 2).max(self.patience * 3 / 4);
    }

    /// A round with this patience has failed, and would have needed so long. An outage must not make it much longer.
    pub fn note_delay(&mut self, patience: Duration, needed: Duration) {
        self.patience = self.patience.max((needed * 2).min(patience * 4));
    }

    /// Notes whether a round was refused for load, and says whether its readers are to wait for another.
    pub fn note_refusal(&mut self, now: Instant, is_refused: bool) -> bool {
        self.refusals = if is_refused { self.refusals.saturating_add(1) } else { 0 };
        if is_refused {
            self.rested_at = now + FIRST_PAUSE * (1 << self.refusals.min(PAUSES_MAX)) / 2;
        }
        self.refusals <= PAUSES_MAX
    }
}
