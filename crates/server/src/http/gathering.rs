//! How long a stream's answers wait for each other, to leave in one write.
//!
//! A write and the wake-ups around it cost the node and the client as much as a dozen lines do. So where many lines
//! are unanswered and answers take long anyway, as at saturation, they gather for a small share of that time.

use std::time::Duration;

/// Answers gather for this part of the time that they usually take.
const SHARE: u32 = 16;
/// Timers are no finer than this, so a stream that would wait less does not wait.
const PAUSE_MIN: Duration = Duration::from_millis(1);
const PAUSE_MAX: Duration = Duration::from_millis(4);
/// With fewer lines unanswered, fewer than two answers would gather.
const UNANSWERED_MIN: usize = 2 * SHARE as usize;
/// The usual time is a moving average over about this many answers.
const WINDOW: u64 = 32;

#[derive(Default)]
pub struct Gathering {
    usual_us: u64,
}

impl Gathering {
    /// Notes how long an answer took. One that took very long counts no more than any slow one.
    pub fn note(&mut self, waited: Duration) {
        let waited_us = waited.min(PAUSE_MAX * SHARE).as_micros() as u64;
        self.usual_us = (self.usual_us * (WINDOW - 1) + waited_us) / WINDOW;
    }

    /// How long the next answers are to gather, if at all.
    pub fn pause(&self, unanswered: usize) -> Option<Duration> {
        let pause = Duration::from_micros(self.usual_us) / SHARE;
        (unanswered >= UNANSWERED_MIN && pause >= PAUSE_MIN).then_some(pause)
    }
}

#[test]
fn only_many_slow_answers_gather() {
    let pause_ms = |waits_ms: &[u64], unanswered| {
        let mut gathering = Gathering::default();
        for &wait_ms in waits_ms.iter().cycle().take(1_000) {
            gathering.note(Duration::from_millis(wait_ms));
        }
        gathering.pause(unanswered).map(|pause| pause.as_secs_f64().mul_add(1000.0, 0.5) as u64)
    };
    assert_eq!(pause_ms(&[32], 1_000), Some(2));
    assert_eq!(pause_ms(&[10_000], 1_000), Some(4));
    assert_eq!(pause_ms(&[10_000], 10), None);
    assert_eq!(pause_ms(&[10], 1_000), None);
    assert_eq!(pause_ms(&[2, 2, 2, 2, 2, 2, 2, 2, 2, 10_000], 1_000), None);
}
