//! For how long a key is kept.
//!
//! A repeat may reach a node at the very end of the window, and then be held up on its way to the log.
//! So a key is kept for the window and for the [longest such delay](delay_max_ms).
//!
//! Keys age by a clock of their own, which follows batch time but takes no long step. A long step may
//! only put right a time that was late, and then the keys of the batches before it are younger than they
//! look. So a quiet kernel keeps its few keys for longer than the window, which harms nobody.

use serde::{Deserialize, Serialize};

use crate::Time;

/// The keys' clock takes steps of at most this part of the window.
pub(super) const STEPS_A_WINDOW: u64 = 32;

/// Whatever has to do with requests that are under way need not look further back than this.
const RECENT_MS: u64 = 15 * 60 * 1000;

/// How long a request may take from its node to the log. A leader logs none that has taken longer.
pub fn delay_max_ms(key_window_ms: u64) -> u64 {
    key_window_ms.min(RECENT_MS) / 2
}

/// For how many milliseconds a repeat is safe.
#[derive(Debug, Clone, Copy)]
pub(super) struct Window(pub u64);

/// Where the window began before it grew. What is older may have been forgotten, so it must not pass for new.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Floor {
    /// For the time of a UUIDv7.
    pub made: Time,
    /// For a reading of the keys' clock.
    pub reading: Time,
}

impl Window {
    /// Its first quarter of an hour.
    pub fn recent(self) -> Self {
        Self(self.0.min(RECENT_MS))
    }

    pub fn step_ms(self) -> u64 {
        self.0.div_ceil(STEPS_A_WINDOW).max(1)
    }

    /// The longest time that one run of keys spans.
    pub fn run_ms(self) -> u64 {
        4 * self.step_ms()
    }

    /// The end of the step in which a time of the keys' clock lies.
    pub fn end_of_step(self, clock: Time) -> Time {
        Time(clock.0.checked_next_multiple_of(self.step_ms()).unwrap_or(u64::MAX))
    }

    /// Both times are by the keys' clock. One step may have been false, so it is not counted.
    pub fn has_expired(self, from: Time, clock: Time) -> bool {
        self.has_passed(Time(from.0.saturating_add(self.step_ms())), clock)
    }

    /// The same, but with every step counted.
    pub fn has_passed(self, from: Time, clock: Time) -> bool {
        clock.0.saturating_sub(from.0) > self.0.saturating_add(delay_max_ms(self.0))
    }
}
