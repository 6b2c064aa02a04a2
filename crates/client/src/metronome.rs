//! Bounds the packets that a client sends, over all its links.
//!
//! With a few nodes, lines share a packet by themselves whenever there are many. With dozens, each line
//! would get a packet of its own, and on small machines packets cost more than the requests in them.
//! So writes take turns, and lines gather while their link waits for one. Below the limit nothing waits.

use std::num::NonZeroU32;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// Turns that were not used may be made up for this long after. Timers are no finer than a millisecond.
const CREDIT: Duration = Duration::from_millis(2);

#[derive(Debug)]
pub(crate) struct Metronome {
    period: Duration,
    next: Mutex<Instant>,
}

impl Metronome {
    pub fn new(packets_per_s: NonZeroU32) -> Self {
        Self { period: Duration::from_secs(1) / packets_per_s.get(), next: Instant::now().into() }
    }

    /// Books a turn, and says when it is unless that is now.
    pub fn book(&self, now: Instant) -> Option<Instant> {
        let mut next = self.next.lock();
        let turn = now.checked_sub(CREDIT).unwrap_or(now).max(*next);
        *next = turn + self.period;
        (turn > now).then_some(turn)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_writes_beyond_the_limit_wait() {
        let metronome = Metronome::new(NonZeroU32::new(1_000).unwrap());
        let at = |ms| *metronome.next.lock() + Duration::from_millis(ms);
        assert!((0..100).all(|_| metronome.book(at(0)).is_none()));

        let now = at(1_000);
        let turns: Vec<_> = (0..5).map(|_| metronome.book(now).map(|turn| turn - now)).collect();
        let ms = |ms| Some(Duration::from_millis(ms));
        assert_eq!(turns, [None, None, None, ms(1), ms(2)]);
    }
}
