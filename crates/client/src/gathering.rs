//! How many lines are worth a write, and how long they wait to become so many.
//!
//! Lines have gathered once they are a part of those that are unanswered. By Little's law, that takes the same part of the time
//! that an answer takes. The part grows while requests queue at the node: its machine is then short of the CPU that packets
//! take, and a line would wait there anyway.

use std::time::Duration;

use tokio::time::Instant;

/// The part is the time in the node's queue over this, within the bounds below.
const QUEUE_SCALE: Duration = Duration::from_millis(256);
const PART_MIN: f64 = 1.0 / 16.0;
const PART_MAX: f64 = 1.0 / 4.0;
/// More lines may never come. So they wait for at most a quarter of what a quick answer takes, within these bounds.
const LIMIT_MIN: Duration = Duration::from_millis(3);
const LIMIT_MAX: Duration = Duration::from_millis(16);

/// What one stream has measured.
#[derive(Debug, Default)]
pub(crate) struct Gathering {
    /// The first line of a write and when that was, until it or a later one is answered.
    timed: Option<(u64, Instant)>,
    /// How long that took the last time, and at best.
    quick_answer: Duration,
    quickest: Option<Duration>,
}

impl Gathering {
    pub fn note_write(&mut self, first_line: u64) {
        self.timed.get_or_insert_with(|| (first_line, Instant::now()));
    }

    pub fn note_answer(&mut self, line: u64) {
        if let Some((_, written)) = self.timed.take_if(|(first, _)| line >= *first) {
            self.quick_answer = written.elapsed();
            self.quickest = self.quickest.into_iter().chain([self.quick_answer]).min();
        }
    }

    /// How many lines are worth a write while so many are unanswered.
    pub fn lines(&self, unanswered: u64) -> u64 {
        let queued = self.quick_answer - self.quickest.unwrap_or_default();
        (unanswered as f64 * queued.div_duration_f64(QUEUE_SCALE).clamp(PART_MIN, PART_MAX)) as u64
    }

    pub fn limit(&self) -> Duration {
        (self.quick_answer / 4).clamp(LIMIT_MIN, LIMIT_MAX)
    }
}
