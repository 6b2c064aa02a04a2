//! Which keys a kernel will still have when a call that sets out now is logged.

use super::{Keys, Known, delay_max_ms};
use crate::Time;

impl Keys {
    /// Whether no key has been forgotten, and none will be for half a window.
    pub fn are_young(&self, now: Time) -> bool {
        self.clock(now).0 < self.window.0 / 2 && !self.may_have_forgotten_since(Time(0), now)
    }

    /// Whether a key will still be kept when a repeat that has reached its node by now is logged.
    pub fn outlasts_a_repeat(&self, known: &Known, now: Time) -> bool {
        let logged = Time(self.clock(now).0.saturating_add(delay_max_ms(self.window.0)));
        known.filed.is_none_or(|filed| !self.window.has_expired(filed, logged))
    }
}
