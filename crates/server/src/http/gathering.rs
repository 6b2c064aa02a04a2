//! When the answers of a `/v1/batch` stream leave a node whose threads contend for cores.
//!
//! A client of many nodes sends each only a few lines at a time, and every batch has an answer or two for it. A packet for
//! those costs a small machine more than the requests did, and two in a row draw an acknowledgement from TCP. So the stream
//! writes once for each read. Only quick answers wait for that, and never until they would be among the slowest tenth, so
//! the tail of the waits stays as it is.

use std::time::Duration;

use tokio::time::Instant;

use crate::timeouts::http_gathering::{GAP_MAX, TIMER_LAG};

/// So many bytes of answers are worth a packet.
pub const ENOUGH_BYTES: usize = 4 << 10;

/// One answer in so many is slow.
const SLOW_ONE_IN: u32 = 10;
/// A quick answer lowers the estimate of a slow one's wait by this part.
const STEP_PART: u32 = 256;

#[derive(Default)]
pub struct Gathering {
    /// Unless there has been a read since.
    last_write: Option<Instant>,
    /// The wait beyond which an answer is slow.
    slow: Duration,
    due: Option<Instant>,
}

impl Gathering {
    pub fn note_read(&mut self) {
        (self.last_write, self.due) = (None, None);
    }

    /// A line that came at that moment has its answer.
    pub fn note_answer(&mut self, came: Instant, now: Instant) {
        let step = self.slow / STEP_PART + Duration::from_micros(10);
        self.slow = match now - came > self.slow {
            true => self.slow + step * (SLOW_ONE_IN - 1),
            false => self.slow.saturating_sub(step),
        };
        let due = self.due.or(self.last_write.map(|at| at + GAP_MAX));
        self.due = due.map(|due| due.min(came + self.slow.saturating_sub(TIMER_LAG)));
    }

    pub fn note_write(&mut self, now: Instant) {
        (self.last_write, self.due) = (Some(now), None);
    }

    /// Until when the answers so far may wait.
    pub fn due(&self) -> Option<Instant> {
        self.due
    }
}

#[test]
fn quick_answers_wait_for_the_next_read_and_slow_ones_do_not() {
    let ms = Duration::from_millis;
    let (mut gathering, mut now) = (Gathering::default(), Instant::now() + ms(100));
    for _ in 0..500 {
        now += ms(6);
        [8, 8, 8, 25].into_iter().for_each(|waited| gathering.note_answer(now - ms(waited), now));
    }
    let mut waits = |has_read, waited_ms: &[u64]| {
        gathering.note_write(now);
        if has_read {
            gathering.note_read();
        }
        waited_ms.iter().for_each(|&waited| gathering.note_answer(now - ms(waited), now));
        gathering.due().is_some_and(|due| due > now)
    };
    assert!(waits(false, &[8, 8]));
    assert!(!waits(true, &[8, 8]));
    assert!(!waits(false, &[8, 28]));
}
