//! When the passes over one actor's branches start, and how long their fences may stand.
//!
//! The passes of one actor start together, in a *round*, and the next round only after all have lifted their fences.
//! Passes that started apart would refuse each other. After each round the kernels get a rest.

use std::time::Duration;

use crate::Instant;
use crate::sizes::BRANCH_RESULTS_BYTES_MAX;
use crate::timing::Timing;

/// The rest is this many times as long as the round took, so that fences stand for a third of the time at most.
const REST_FACTOR: u32 = 2;
/// The least time between the starts of two rounds, for each branch. However many clients send one read, it then costs
/// 8,000 reads of branches a second.
const SPACING_PER_BRANCH: Duration = Duration::from_micros(125);
/// The same for each byte of a pass's results. The home's kernel runs nothing else while it adds them up, so one read
/// gives it about 60 MB a second at most.
const SPACING_PER_BYTE: Duration = Duration::from_nanos(16);
/// A pass that was refused for load is made again after this long, then after twice as long, and so many times.
const FIRST_PAUSE: Duration = Duration::from_millis(40);
const PAUSES_MAX: u32 = 4;

/// A lease is this many times what the last pass needed.
const LEASE_FACTOR: u32 = 2;

/// The rounds of one actor.
#[derive(Default)]
pub struct Rounds {
    /// The passes that may have a fence standing.
    fencing: u32,
    began: Instant,
    lease: Duration,
    /// How long the last pass needed its fences, or nothing if it was refused.
    needed: Duration,
    next_start: Instant,
    /// How many rounds in a row were refused for load, and when the last of them began.
    refused: (u32, Instant),
}

impl Rounds {
    /// When the next round may start, unless one is under way.
    pub fn next_start(&self) -> Option<Instant> {
        (self.fencing == 0).then_some(self.next_start)
    }

    /// Whether the round under way has outlasted its lease, as it does when a kernel is down.
    pub fn is_stuck(&self, now: Instant) -> bool {
        self.fencing > 0 && now > self.began + self.lease
    }

    /// Starts a round, and gives the lease for its fences.
    pub fn start(&mut self, now: Instant, timing: Timing) -> Duration {
        (self.began, self.next_start) = (now, now);
        self.lease =
            (self.needed * LEASE_FACTOR).clamp(timing.shortest_lease(), timing.longest_lease());
        self.lease
    }

    /// A pass of this round reads so many branches.
    pub fn add_pass(&mut self, branches: u32) {
        self.fencing += 1;
        self.next_start = self.next_start.max(self.began + SPACING_PER_BRANCH * branches);
    }

    /// A pass has needed its fences until now, and lifts them.
    pub fn lift(&mut self, now: Instant) {
        (self.needed, self.refused) = (now - self.began, Default::default());
    }

    /// A pass was refused for load. Says whether its readers are to wait for another.
    pub fn pause(&mut self, now: Instant) -> bool {
        let (rounds, began) = self.refused;
        let rounds = rounds + u32::from(began != self.began);
        self.next_start =
            self.next_start.max(now + FIRST_PAUSE * (1 << rounds.min(PAUSES_MAX)) / 2);
        self.refused = (rounds, self.began);
        rounds <= PAUSES_MAX
    }

    /// A pass has the home's answer or has failed, after results of this size.
    pub fn end_pass(&mut self, now: Instant, bytes: usize) {
        self.fencing -= 1;
        let lasted = now - self.began;
        // A kernel that is down must not lengthen the time for which the others are fenced.
        self.needed = self.needed.min(lasted);
        let rested = now + lasted.min(self.lease) * REST_FACTOR;
        let spaced = self.began + SPACING_PER_BYTE * bytes.min(BRANCH_RESULTS_BYTES_MAX) as u32;
        self.next_start = self.next_start.max(rested).max(spaced);
    }
}
