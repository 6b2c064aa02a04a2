//! When a home's rounds start, and how long each waits for other kernels.
//!
//! A round that only runs views stops no kernel, and may follow the last soon. One that *asks* other kernels stops them and the
//! home. Those have a period, which leaves kernels nearly all of their time when they need it.
//!
//! A round that reads a split actor stops every kernel, so those of many homes must not come one after another. They come in
//! *waves*: a home starts such a round either as another's fence reaches it, or a whole period after the last wave. All homes
//! then stop a kernel at about the same time, and it pays for them once. That needs no common clock.
//!
//! A rest is for batches. So a round that has views left over takes none if its kernels are still at the batches where the last found them.

use std::collections::BTreeMap;
use std::time::Duration;

use crank_kernel::KernelId;

use crate::timing::Timing;
use crate::{Instant, Position};

/// The period is this many times as long as the home usually stands still in a round.
const PERIOD_FACTOR: u32 = 5;
/// And this many times if one of its kernels has more work than it can do.
const FULL_PERIOD_FACTOR: u32 = 20;
/// But a read is to be answered within half a second. Only if rounds are that slow is the period longer.
const PERIOD_MAX: Duration = Duration::from_millis(400);
/// It is at least this long for each kernel that was stopped. So a home raises 4,000 fences a second at most.
const PERIOD_PER_KERNEL: Duration = Duration::from_micros(250);
/// Between the rounds of readers who wait for open parts to end.
const WAITING_PERIOD: Duration = Duration::from_millis(6);
/// A round that was refused for load is made again after this long, then after twice as long, and so many times.
const FIRST_PAUSE: Duration = Duration::from_millis(40);
const PAUSES_MAX: u32 = 4;

/// What a round has cost.
pub struct Cost {
    /// How long it took until its first fence stood, and from then until the last was lifted.
    pub checking: Duration,
    pub standing: Duration,
    /// The other kernels that it stopped.
    pub kernels: usize,
    /// Whether any of all its kernels had more work than it could do.
    pub met_full: bool,
    /// The batch behind which each of them stood.
    pub batches: BTreeMap<KernelId, Position>,
    /// Whether it had no time for some of its views.
    pub has_left_out: bool,
}

/// The pace of one home.
#[derive(Default)]
pub struct Pace {
    /// How long the next round is to wait for answers, before the limits of [`Timing`].
    patience: Duration,
    started_at: Instant,
    rested_at: Instant,
    /// When the last round started that asked other kernels, and for how long the last few stood.
    asked_at: Instant,
    lengths: Option<[Duration; 3]>,
    period: Duration,
    /// When the last wave began, and its period.
    wave: (Instant, Duration),
    /// How many rounds in a row were refused for load.
    refusals: u32,
    /// The batch behind which each kernel last stood.
    batches: BTreeMap<KernelId, Position>,
    /// Whether the last round asked only kernels with nothing to run, and the next is to go on with its views at once.
    goes_on: bool,
}

impl Pace {
    /// When a round may start that asks no other kernel.
    pub fn next_start(&self) -> Instant {
        self.rested_at
    }

    /// When one may start that does, unless a wave comes first.
    pub fn next_asking(&self, is_of_split: bool) -> Instant {
        if self.goes_on {
            return self.rested_at;
        }
        let (began, period) = self.wave;
        let own = self.rested_at.max(self.asked_at + self.period);
        if is_of_split { own.max(began + period) } else { own }
    }

    /// Whether it may start with a wave that comes now.
    pub fn may_join(&self, now: Instant) -> bool {
        now >= self.asked_at + self.period / 2 && (self.refusals == 0 || now >= self.rested_at)
    }

    /// The fence of a round with this period has come. Says whether it is the first of a wave.
    pub fn hear_wave(&mut self, now: Instant, period: Duration) -> bool {
        let (began, last_period) = self.wave;
        let is_new = now >= began + last_period / 2;
        if is_new {
            // A home whose views are costly must not slow the others down.
            self.wave = (now, if self.period.is_zero() { period } else { period.min(self.period) });
        }
        is_new
    }

    /// A round starts. Gives the period of its wave, or zero if it makes none.
    pub fn start_round(&mut self, now: Instant, is_of_split: bool) -> Duration {
        self.started_at = now;
        if !is_of_split {
            return Duration::ZERO;
        }
        self.hear_wave(now, self.period);
        self.period
    }

    /// Half of a fence's lease, so that the lift comes in time.
    pub fn patience(&self, timing: Timing) -> Duration {
        self.patience.clamp(timing.shortest_lease(), timing.longest_lease() / 2)
    }

    /// A round has lifted its last fence. None counts for longer than a lease, since it has then met an outage.
    pub fn end_round(&mut self, now: Instant, cost: Cost, lease: Duration) {
        let most = lease.max(PERIOD_MAX / 2);
        let mut rest = cost.checking.min(most);
        if cost.kernels > 0 {
            // The median counts, so readers do not wait longer because one round was slow.
            let [a, b, _] = self.lengths.unwrap_or([cost.standing.min(lease); 3]);
            self.lengths = Some([cost.standing.min(most), a, b]);
            let usual = cost.standing.clamp(a.min(b), a.max(b));
            let factor = if cost.met_full { FULL_PERIOD_FACTOR } else { PERIOD_FACTOR };
            let least = (usual * 3).max(PERIOD_PER_KERNEL * cost.kernels as u32);
            (self.asked_at, self.period) =
                (self.started_at, (usual * factor).min(PERIOD_MAX).max(least));
            rest += usual;
        } else {
            rest += cost.standing.min(most);
        }
        let is_unmoved = |(kernel, at)| self.batches.get(kernel) == Some(at);
        let were_idle =
            !cost.met_full && !cost.batches.is_empty() && cost.batches.iter().all(is_unmoved);
        let needs_no_rest = cost.has_left_out && were_idle;
        if needs_no_rest {
            rest = rest.min(PERIOD_PER_KERNEL * cost.kernels as u32);
        }
        self.goes_on = needs_no_rest && cost.kernels > 0;
        self.batches.extend(cost.batches);
        self.rested_at = self.rested_at.max(now + rest);
    }

    /// The next round is for readers who wait for open parts to end, which a round at once would not find.
    pub fn wait_for_parts(&mut self) {
        self.rested_at = self.rested_at.max(self.started_at + WAITING_PERIOD);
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
