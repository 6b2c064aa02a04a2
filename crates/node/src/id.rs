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

/// The era that a forced recovery begins when the clock shows so many seconds.
///
/// A kernel skips task numbers in proportion to the step. A clock that shows a time before the known era says nothing of
/// how long that has lasted, so the step is then as wide as the clocks disagree, up to one that outlasts years of lost work.
pub(crate) fn era_after(known: Era, seconds: u32) -> Era {
    let step = known.0.saturating_sub(seconds).clamp(1, 1024);
    Era(seconds.max(known.0.saturating_add(step)))
}

pub(crate) fn first_term_of(era: Era) -> u64 {
    u64::from(era.0) << ELECTION_BITS
}

#[test]
fn a_clock_that_is_days_behind_still_leaps_past_the_task_numbers_of_years() {
    let (known, day) = (Era(1_800_000_000), 86_400);
    assert_eq!(era_after(known, known.0 + day), Era(known.0 + day));
    assert_eq!(era_after(known, known.0), Era(known.0 + 1));
    assert_eq!(era_after(known, known.0 - day), Era(known.0 + 1024));
}
