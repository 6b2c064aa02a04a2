//! The recent steps of the group's time, which would misdate a command.
//!
//! A door dates a command by taking its age from a time that the leader has told. If the time has stepped forward in
//! between, that date is too late. If it steps back afterwards, later commands are logged with too early a time. Either
//! way a command that was held up could undo a later one. So its date is put back by as far as the time has strayed since.

use std::collections::VecDeque;

use crank_kernel::Time;

use crate::Instant;
use crate::timing::CLOCK_STEPS_KEPT_FOR;

/// A smaller step is within the margin by which commands may take effect in either order.
const STEP_MS_MIN: u64 = 50;
const STEPS_MAX: usize = 1024;

#[derive(Default)]
pub struct Steps {
    /// The time, as it would be by now if it had not moved since the last step.
    since: Option<(Time, Instant)>,
    /// Oldest first.
    steps: VecDeque<Step>,
}

struct Step {
    at: Instant,
    /// The later of the times before and after it.
    high: Time,
    forward_ms: i64,
}

impl Steps {
    /// Takes note of the group's time.
    pub fn note(&mut self, time: Time, now: Instant) {
        let (last, at) = *self.since.get_or_insert((time, now));
        let expected = Time(last.0.saturating_add((now - at).as_millis() as u64));
        while self.steps.pop_front_if(|step| now - step.at > CLOCK_STEPS_KEPT_FOR).is_some() {}
        if expected.0.abs_diff(time.0) < STEP_MS_MIN {
            return;
        }
        self.since = Some((time, now));
        let forward_ms = time.0.wrapping_sub(expected.0).cast_signed();
        self.steps.push_back(Step { at: now, high: expected.max(time), forward_ms });
        if self.steps.len() > STEPS_MAX {
            self.steps.pop_front();
        }
    }

    /// A date that is not too late, for a command that a door has dated so.
    pub fn correct(&self, given: Time) -> Time {
        let (mut corrected, mut offset_ms, mut least_ms, mut most_ms) = (given, 0_i64, 0, 0);
        for step in self.steps.iter().rev() {
            offset_ms = offset_ms.saturating_sub(step.forward_ms);
            (least_ms, most_ms) = (offset_ms.min(least_ms), offset_ms.max(most_ms));
            if corrected <= step.high {
                corrected = Time(given.0.saturating_sub(most_ms.abs_diff(least_ms)));
            }
        }
        corrected
    }
}
