//! When a home's rounds start, and how long each waits for other kernels.
//!
//! A round that only runs views stops no kernel, and may follow the last soon. One that *asks* other kernels stops them and the
//! home. Each of those [says what rest it needs](crate::replica::fences), and the next such round waits for the longest.
//!
//! If the rounds of many homes came one after another, each home would seldom get a turn. So they come in *waves*: a home
//! starts one as another's fence reaches it, or once its own kernel has rested too. All homes then stop a kernel at about the
//! same time, and it pays for them once. That needs no common clock.

use std::time::Duration;

use crate::timing::Timing;
use crate::{Instant, Position};

/// Rounds that ask are this far apart for each kernel that they stop, so that their messages do not fill a node.
const PERIOD_PER_KERNEL: Duration = Duration::from_micros(250);
/// Between the rounds of readers who wait for open parts to end.
const WAITING_PERIOD: Duration = Duration::from_millis(6);
/// A round belongs to a wave if it starts this soon after another's fence, or after the round that it had to wait for.
const WAVE: Duration = Duration::from_millis(3);
/// The longest that batches get to themselves after a round's first views.
const TURN_OF_BATCHES_MAX: Duration = Duration::from_millis(200);
/// A round that was refused for load is made again after this long, then after twice as long, and so many times.
const FIRST_PAUSE: Duration = Duration::from_millis(40);
const PAUSES_MAX: u32 = 4;

/// What a round has cost.
pub struct Cost {
    /// How long it took until its first fence stood.
    pub checking: Duration,
    /// The other kernels that it stopped.
    pub kernels: usize,
    /// The batch behind which the home stood.
    pub batch: Position,
}

/// The pace of one home.
#[derive(Default)]
pub struct Pace {
    /// How long the next round is to wait for answers, before the limits of [`Timing`].
    patience: Duration,
    started_at: Instant,
    next_start: Instant,
    /// When the last round ended that asked other kernels, and when every kernel that has answered will have rested.
    asked_at: Instant,
    rested_at: Instant,
    /// It joins no wave before this, since a kernel has refused its last round.
    barred_until: Instant,
    /// Until when a round may join the last wave.
    wave_ends: Instant,
    /// How many rounds in a row were refused for load.
    refusals: u32,
    /// The batch behind which the home last stood.
    batch: Position,
}

impl Pace {
    /// When a round may start that asks no other kernel.
    pub fn next_start(&self) -> Instant {
        self.next_start
    }

    /// When one may start that does, unless a wave comes first.
    pub fn next_asking(&self) -> Instant {
        self.next_start.max(self.rested_at)
    }

    pub fn is_in_wave(&self, now: Instant) -> bool {
        now < self.wave_ends
    }

    /// Another home's fence has come. Says whether that begins a wave for this one, which takes half of its rest.
    pub fn hear_wave(&mut self, now: Instant) -> bool {
        let may_join = now >= self.barred_until && now - self.asked_at >= self.rested_at - now;
        let is_new = may_join && !self.is_in_wave(now);
        if may_join {
            self.wave_ends = now + WAVE;
        }
        is_new
    }

    /// A kernel asks not to be stopped again before then.
    pub fn note_rest(&mut self, until: Instant) {
        self.rested_at = self.rested_at.max(until);
    }

    /// A kernel has refused a fence, and needs this rest. Half of it is enough for the next.
    pub fn note_bar(&mut self, now: Instant, rest: Duration) {
        self.barred_until = self.barred_until.max(now + rest / 2);
    }

    pub fn start_round(&mut self, now: Instant) {
        (self.started_at, self.wave_ends) = (now, now);
    }

    /// Half of a fence's lease, so that the lift comes in time.
    pub fn patience(&self, timing: Timing) -> Duration {
        self.patience.clamp(timing.shortest_lease(), timing.longest_lease() / 2)
    }

    /// A round has lifted its last fence.
    pub fn end_round(&mut self, now: Instant, Cost { checking, kernels, batch }: Cost) {
        if kernels > 0 {
            (self.asked_at, self.wave_ends) = (now, now);
            self.note_rest(self.started_at + PERIOD_PER_KERNEL * kernels as u32);
        } else if self.wave_ends > self.started_at {
            self.wave_ends = now + WAVE;
        }
        // The first views run before any fence stands. If the home has batches to run, those get as long.
        if std::mem::replace(&mut self.batch, batch) != batch {
            self.next_start = self.next_start.max(now + checking.min(TURN_OF_BATCHES_MAX));
        }
    }

    /// The next round is for readers who wait for open parts to end, which a round at once would not find.
    pub fn wait_for_parts(&mut self) {
        self.next_start = self.next_start.max(self.started_at + WAITING_PERIOD);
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
            self.next_start = now + FIRST_PAUSE * (1 << self.refusals.min(PAUSES_MAX)) / 2;
            self.barred_until = self.barred_until.max(self.next_start);
        }
        self.refusals <= PAUSES_MAX
    }
}
