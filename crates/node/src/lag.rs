//! How slow a machine is, measured by how long its writes take to come back synced.
//!
//! That takes in a slow disk, and also cores that a neighbour has taken, since each write wakes two
//! threads. A majority hides a slow follower, but every request that touches a kernel waits for its leader.
//!
//! A machine that stalls makes no writes meanwhile, so a plain average would hide the stalls. Each write therefore
//! counts for as long as it took. That is done for several short windows, and the lag is their median, so that one stall
//! alone changes nothing.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::Instant;

/// A window lasts at least this long, and has at least this many writes.
const WINDOW: Duration = Duration::from_millis(200);
const WINDOW_WRITES_MIN: u32 = 4;
const WINDOWS: usize = 5;

/// Twice the lag of another machine and this much more is much worse. Less could be the leader's own work.
const MARGIN_US: u64 = 3_000;

/// In microseconds. Zero means that it is not known.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Lag(u32);

#[derive(Default)]
pub struct LagMeter {
    /// The last windows, newest first, and their median.
    windows: [Lag; WINDOWS],
    median: Lag,
    /// When this window began, its writes, and the sums of their times and of the squares of those.
    since: Instant,
    writes: u32,
    sum_us: u128,
    squares: u128,
    last_write: Instant,
}

impl Lag {
    /// This lag and a further delay. One that is not known stays so.
    pub fn plus(self, delay: Duration) -> Self {
        let delay_us = delay.as_micros().try_into().unwrap_or(u32::MAX);
        if self == Self::default() { self } else { Self(self.0.saturating_add(delay_us)) }
    }

    /// Whether a leader with this lag should give way to a follower with the other.
    pub fn is_much_worse_than(self, other: Self) -> bool {
        other != Self::default() && u64::from(self.0) > u64::from(other.0) * 2 + MARGIN_US
    }

    /// Whether a follower with this lag should not take over. It is true sooner, so that the lead does not go back and forth.
    pub fn is_worse_than(self, other: Self) -> bool {
        other != Self::default() && u64::from(self.0) > (u64::from(other.0) * 3 + MARGIN_US) / 2
    }
}

impl LagMeter {
    /// Counts a write. After a pause that is longer than `lasts`, it starts afresh.
    pub fn note(&mut self, began: Instant, now: Instant, lasts: Duration) {
        if began - self.last_write >= lasts {
            *self = Self { since: began, ..Self::default() };
        }
        let took_us = (now - began).as_micros();
        self.last_write = now;
        self.writes += 1;
        self.sum_us += took_us;
        self.squares += took_us * took_us;
        if now - self.since >= WINDOW && self.writes >= WINDOW_WRITES_MIN {
            self.windows.rotate_right(1);
            self.windows[0] =
                Lag((self.squares / self.sum_us.max(1)).try_into().unwrap_or(u32::MAX));
            let mut sorted = self.windows;
            sorted.sort_unstable();
            self.median = sorted[WINDOWS / 2];
            (self.since, self.writes, self.sum_us, self.squares) = (now, 0, 0, 0);
        }
    }

    /// Says nothing unless there was a write within `lasts`.
    pub fn read(&self, now: Instant, lasts: Duration) -> Lag {
        if now - self.last_write < lasts { self.median } else { Lag::default() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The lag after 2 s of writes that take 1 ms, with a stall of 30 ms after every so many.
    fn lag_with_stalls(every: u64) -> Lag {
        let (mut meter, mut now, lasts) = (LagMeter::default(), Instant::default(), WINDOW * 4);
        for write in 1.. {
            let began = now;
            now = now + Duration::from_millis(if write % every == 0 { 30 } else { 1 });
            meter.note(began, now, lasts);
            if now.0 >= Duration::from_secs(2) {
                break;
            }
        }
        assert_eq!(meter.read(now + lasts, lasts), Lag::default());
        meter.read(now, lasts)
    }

    #[test]
    fn frequent_stalls_count_although_few_writes_meet_them_and_a_rare_one_does_not() {
        let healthy = lag_with_stalls(u64::MAX);
        assert!(lag_with_stalls(80).is_much_worse_than(healthy));
        assert_eq!(lag_with_stalls(1_500), healthy);
    }
}
