//! A machine's two clocks, neither of which need be right.

use std::time::Duration;

use crank_kernel::Time;
use crank_node::{Instant, Now};

/// The true time when every run begins: the first moment of 2027.
const START: Time = Time(1_798_761_600_000);

/// The true time, so long into a run, if the calendar has `skipped` so much besides.
pub(crate) fn true_time(now: Duration, skipped: Duration) -> Time {
    Time(START.0 + (now + skipped).as_millis() as u64)
}

/// Turns the simulator's time into a machine's readings.
pub(crate) struct Clocks {
    /// The steady clock read `steady` at the true time `since`...
    steady: Duration,
    since: Duration,
    /// ...and has run at this percentage of the true rate since, unless it is suspended.
    rate_percent: u32,
    suspended: bool,
    /// How far the wall clock is ahead.
    pub error_ms: i64,
    /// How much time has passed while the whole cluster was off.
    pub skipped: Duration,
}

impl Clocks {
    pub fn new(steady: Duration, error_ms: i64) -> Self {
        let (since, skipped) = Default::default();
        Self { steady, since, rate_percent: 100, suspended: false, error_ms, skipped }
    }

    pub fn read(&self, now: Duration) -> Now {
        let running = if self.suspended { Duration::ZERO } else { now - self.since };
        let steady = Instant(self.steady + running * self.rate_percent / 100);
        Now {
            steady,
            wall: Time(true_time(now, self.skipped).0.saturating_add_signed(self.error_ms)),
        }
    }

    pub fn set_rate(&mut self, now: Duration, percent: u32) {
        (self.steady, self.since, self.rate_percent) = (self.read(now).steady.0, now, percent);
    }

    pub fn suspend(&mut self, now: Duration) {
        self.set_rate(now, self.rate_percent);
        self.suspended = true;
    }

    pub fn resume(&mut self, now: Duration) {
        self.set_rate(now, self.rate_percent);
        self.suspended = false;
    }

    /// The true time at which the steady clock will have reached a deadline.
    pub fn when(&self, now: Duration, deadline: Instant) -> Duration {
        let wait = (deadline - self.read(now).steady).min(Duration::from_secs(3_600));
        // Rounding must not wake a node just short of its deadline.
        now + wait * 100 / self.rate_percent + Duration::from_micros(1)
    }
}
