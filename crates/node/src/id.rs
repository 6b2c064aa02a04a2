//! Names for places in a log, and for moments.

use std::ops::{Add, Sub};
use std::time::Duration;

use crank_kernel::{BatchIndex, Era, Time};
use serde::{Deserialize, Serialize};

/// An entry's place in a log. The order is Raft's: of two logs, the one that ends later is ahead.
#[derive(
    Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Position {
    /// The term of the leader that wrote the entry.
    pub term: u64,
    /// The entry's index, which is also its batch's.
    pub index: BatchIndex,
}

/// A reading of this node's steady clock: the time since some moment of its own choosing.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Instant(pub Duration);

/// Both of a node's clocks.
#[derive(Debug, Clone, Copy)]
pub struct Now {
    /// Never goes back. Timeouts use it, and no promise depends on its rate.
    pub steady: Instant,
    /// May jump either way. It votes on the batch time, and shows that a machine was suspended.
    pub wall: Time,
}

/// No term or index gets near this, and nothing below it overflows.
pub(crate) const BOUND: u64 = 1 << 62;

impl Position {
    /// Whether any log could have it.
    pub(crate) fn is_plausible(&self) -> bool {
        self.term.max(self.index.0) < BOUND && (self.term == 0) == (self.index.0 == 0)
    }
}

impl Instant {
    pub(crate) fn ms(self) -> u64 {
        self.0.as_millis() as u64
    }
}

impl Add<Duration> for Instant {
    type Output = Self;

    fn add(self, duration: Duration) -> Self {
        Self(self.0 + duration)
    }
}

impl Sub for Instant {
    type Output = Duration;

    fn sub(self, earlier: Self) -> Duration {
        self.0.saturating_sub(earlier.0)
    }
}

/// How many of a term's low bits count the elections within an era.
const ELECTION_BITS: u32 = 24;

/// The era that a term belongs to.
pub(crate) fn era_of(term: u64) -> Era {
    Era(u32::try_from(term >> ELECTION_BITS).unwrap_or(u32::MAX))
}

pub(crate) fn first_term_of(era: Era) -> u64 {
    u64::from(era.0) << ELECTION_BITS
}
