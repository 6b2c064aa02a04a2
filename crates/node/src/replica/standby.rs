//! Followers that the gate does not wait for.
//!
//! A majority's hashes release a batch, so the other followers need not hurry. A busy leader puts them on *standby*. They
//! still save each batch at once, but run several in a row and answer once for all of them. That saves them most of what a
//! batch costs apart from its inputs, and the leader most of their messages.
//!
//! While the leader's threads contend for cores, it also sends them a few batches in each packet. Their logs are then
//! shorter than the others', so they take the last turns in an election.
//!
//! If a release is late, the leader calls every follower back, and then keeps those that answer first. So a follower that
//! stalls or dies costs one such delay. `journal/cost-of-a-batch.md` has the measurements.

use std::time::Duration;

use crank_kernel::BatchIndex;

use crate::context::Context;
use crate::{Instant, Timing};

/// A follower on standby lets so many batches gather. It is well below what a leader sends without an acknowledgement.
const BATCHES_GATHERED: u64 = 8;

/// A follower on standby may be sent a packet only every so many beats.
const BEATS_A_PACKET: u32 = 4;

/// No release is called late before this, since the threads that would have to hurry take about as long to wake.
const PATIENCE_MIN: Duration = Duration::from_millis(1);

/// A follower's side: whether its batches can wait.
#[derive(Default)]
pub enum Pace {
    #[default]
    Prompt,
    /// With the moment by which it runs those that have gathered, if any have.
    Standby(Option<Instant>),
}

/// A leader's side: times how long its batches wait for followers, as TCP times its acknowledgements.
#[derive(Default)]
pub struct Patience {
    /// A batch that the leader has run and not released, and since when.
    awaited: Option<(BatchIndex, Instant)>,
    is_late: bool,
    mean: Duration,
    deviation: Duration,
}

/// What has become of the awaited batch.
#[derive(Debug, PartialEq, Eq)]
pub enum Release {
    Pending,
    Late,
    /// It is released, and nobody was called back for it.
    InTime,
}

/// The time between packets to a follower on standby, unless each batch has its own.
pub fn packet_gap(cx: &Context) -> Option<Duration> {
    let gap = || (cx.beat.period() * BEATS_A_PACKET).min(cx.config.timing.standby_delay() / 2);
    cx.is_contended().then(gap)
}

impl Pace {
    pub fn set(&mut self, is_standby: bool) {
        if is_standby != self.is_standby() {
            *self = if is_standby { Self::Standby(None) } else { Self::Prompt };
        }
    }

    pub fn is_standby(&self) -> bool {
        matches!(self, Self::Standby(_))
    }

    /// Whether to leave these batches for later, given that there are so many.
    pub fn defers(&mut self, unrun: u64, now: Instant, timing: &Timing) -> bool {
        let Self::Standby(due) = self else { return false };
        let at = due.unwrap_or(now + timing.standby_delay());
        *due = Some(at).filter(|&at| (1..BATCHES_GATHERED).contains(&unrun) && now < at);
        due.is_some()
    }

    pub fn deadline(&self) -> Option<Instant> {
        if let Self::Standby(due) = self { *due } else { None }
    }
}

impl Patience {
    /// Notes how far the leader has run and released.
    pub fn note(&mut self, ran: BatchIndex, released: BatchIndex, now: Instant) -> Release {
        let mut progress = Release::Pending;
        if let Some((_, since)) = self.awaited.take_if(|(batch, _)| *batch <= released) {
            let waited = now - since;
            self.deviation = (self.deviation * 3 + waited.abs_diff(self.mean)) / 4;
            self.mean = (self.mean * 7 + waited) / 8;
            if !std::mem::take(&mut self.is_late) {
                progress = Release::InTime;
            }
        } else if self.deadline().is_some_and(|deadline| now >= deadline) {
            (self.is_late, progress) = (true, Release::Late);
        }
        if ran > released {
            self.awaited.get_or_insert((ran, now));
        }
        progress
    }

    /// When the awaited batch will be late.
    pub fn deadline(&self) -> Option<Instant> {
        let (_, since) = self.awaited.filter(|_| !self.is_late)?;
        Some(since + self.mean + (self.deviation * 4).max(PATIENCE_MIN))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(ms: u64) -> Instant {
        Instant(Duration::from_millis(ms))
    }

    #[test]
    fn batches_gather_until_there_are_enough_or_the_first_has_waited_long() {
        let (mut pace, timing) = (Pace::default(), &Timing::default());
        assert!(!pace.defers(1, at(0), timing));
        pace.set(true);
        assert!(pace.defers(1, at(0), timing) && pace.defers(7, at(49), timing));
        assert!(!pace.defers(7, at(50), timing));
        assert!(pace.defers(1, at(51), timing) && !pace.defers(8, at(52), timing));
        assert_eq!(pace.deadline(), None);
    }

    #[test]
    fn a_release_is_late_when_it_takes_longer_than_those_before() {
        let mut patience = Patience::default();
        let mut note =
            |ran, released, ms| patience.note(BatchIndex(ran), BatchIndex(released), at(ms));
        for batch in 1..100 {
            note(batch, batch - 1, 10 * batch);
            assert_eq!(note(batch, batch, 10 * batch + 4), Release::InTime);
        }
        note(100, 99, 1_000);
        let seen = [1_004, 1_006, 1_007].map(|ms| note(100, 99, ms));
        assert_eq!(seen, [Release::Pending, Release::Late, Release::Pending]);
        assert_eq!(note(100, 100, 1_008), Release::Pending);
    }
}
