//! How sluggish a machine is, measured by how long its writes take to come back synced.
//!
//! That takes in a slow disk, and also cores that a neighbour has taken, since each write wakes two
//! threads. A majority hides a slow follower, but every request that touches a kernel waits for its leader.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::Instant;

/// The average reaches back about this many writes.
const MEMORY: u32 = 32;

/// A leader has more to do than its followers, which on a small machine doubles its lag.
const SLOWER_TIMES: u32 = 3;
const SLOWER_BY: Duration = Duration::from_millis(5);

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Lag(u32);

#[derive(Default)]
pub struct LagMeter {
    average: Duration,
    last: Instant,
}

impl Lag {
    pub fn is_much_worse_than(self, other: Self) -> bool {
        let micros = |Self(micros)| Duration::from_micros(micros.into());
        other != Self::default() && micros(self) > micros(other) * SLOWER_TIMES + SLOWER_BY
    }
}

impl LagMeter {
    pub fn note(&mut self, began: Instant, now: Instant) {
        self.average = self.average - self.average / MEMORY + (now - began) / MEMORY;
        self.last = now;
    }

    /// Says nothing unless there was a write `within` so long.
    pub fn read(&self, now: Instant, within: Duration) -> Lag {
        let micros = self.average.as_micros().try_into().unwrap_or(u32::MAX);
        Lag(if now - self.last < within { micros } else { 0 })
    }
}
