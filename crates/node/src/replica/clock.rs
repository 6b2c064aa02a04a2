//! The group's time: the median of its replicas' clocks.
//!
//! One wrong clock must not move batch time, or it would fire every timer and expire every key. With
//! all three replicas up, the median ignores it. With two up, one of them is right and there is no
//! telling which, so the time goes on as it was going, kept between the two. A leader that has never
//! known the time cuts no batch until it has heard from a third.

use std::collections::BTreeMap;
use std::time::Duration;

use crank_kernel::Time;

use crate::{Instant, NodeId, Now};

/// Clocks that are this close are taken to be right, when there is nothing else to go by.
const AGREEMENT_MS: u64 = 10_000;

/// A leader's word may trail our own reckoning by this much through delay and drift alone.
const TRAIL_MS_MAX: u64 = 1_000;

#[derive(Default)]
pub struct Clock {
    /// What each peer's clock last said, and when.
    readings: BTreeMap<NodeId, (Time, Instant)>,
    /// The group's time when it was last known.
    known: Option<(Time, Instant)>,
}

impl Clock {
    pub fn hear(&mut self, peer: NodeId, wall: Time, now: Instant) {
        self.readings.insert(peer, (wall, now));
    }

    /// Takes the leader's word for the group's time, to go on from should this replica come to lead.
    ///
    /// A leader that was suspended has lost that time, and may not know. So a word that sets the time
    /// well back is ignored, if our wall clock bears out the time that we have kept.
    pub fn follow(&mut self, word: Time, now: Now) {
        let kept = self.known.map(|known| advance(known, now.steady));
        let borne_out = kept.filter(|kept| kept.0.abs_diff(now.wall.0) <= AGREEMENT_MS);
        let ours = borne_out.map(|kept| kept.min(now.wall));
        let time = ours.filter(|ours| ours.0.saturating_sub(word.0) > TRAIL_MS_MAX).unwrap_or(word);
        self.known = Some((time, now.steady));
    }

    /// The group's time, if a majority's clocks, ours among them, were read within `fresh`.
    pub fn read(&mut self, now: Now, majority: usize, fresh: Duration) -> Option<Time> {
        let advanced = |reading| advance(reading, now.steady);
        let recent = self.readings.values().filter(|(_, at)| now.steady - *at <= fresh);
        let mut times: Vec<_> = recent.copied().map(advanced).chain([now.wall]).collect();
        times.sort();
        // A majority of clocks has reached `low`, and a majority has not passed `high`.
        let high = *times.get(majority - 1)?;
        let low = times[times.len() - majority].min(high);
        let time = match self.known {
            Some(known) => advanced(known).clamp(low, high),
            None if high.0 - low.0 <= AGREEMENT_MS => low,
            // A guess that is hours behind would be put right later, and that jump would fire the
            // timers set meanwhile and expire the keys.
            None => return None,
        };
        if self.known.map(advanced) != Some(time) {
            self.known = Some((time, now.steady));
        }
        Some(time)
    }
}

/// What a clock that gave this reading says by now.
fn advance((time, at): (Time, Instant), now: Instant) -> Time {
    Time(time.0.saturating_add((now - at).as_millis() as u64))
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR: u64 = 3_600_000;
    const NOON: u64 = 12 * HOUR;

    fn at(ms: u64) -> Instant {
        Instant(Duration::from_millis(ms))
    }

    fn read(clock: &mut Clock, ms: u64, wall: u64) -> Option<u64> {
        let now = Now { steady: at(ms), wall: Time(wall) };
        clock.read(now, 2, Duration::from_secs(1)).map(|time| time.0)
    }

    fn follow(clock: &mut Clock, ms: u64, wall: u64, word: u64) {
        clock.follow(Time(word), Now { steady: at(ms), wall: Time(wall) });
    }

    #[test]
    fn one_clock_alone_tells_no_time() {
        assert_eq!(read(&mut Clock::default(), 0, NOON), None);
    }

    #[test]
    fn two_clocks_that_disagree_tell_a_newcomer_no_time() {
        let mut clock = Clock::default();
        clock.hear(NodeId(2), Time(NOON), at(0));
        assert_eq!(read(&mut clock, 0, NOON - HOUR), None);
        assert_eq!(read(&mut clock, 0, NOON - 5), Some(NOON - 5));
    }

    #[test]
    fn a_wrong_clock_is_outvoted() {
        for wrong in [NOON - HOUR, NOON + HOUR] {
            let mut clock = Clock::default();
            clock.hear(NodeId(2), Time(NOON), at(0));
            clock.hear(NodeId(3), Time(NOON), at(0));
            assert_eq!(read(&mut clock, 10, wrong), Some(NOON + 10));
        }
    }

    #[test]
    fn with_one_replica_down_and_one_clock_wrong_time_keeps_its_pace() {
        for wrong in [NOON - HOUR, NOON + HOUR] {
            let mut clock = Clock::default();
            follow(&mut clock, 0, NOON, NOON);
            clock.hear(NodeId(2), Time(wrong), at(5_000));
            assert_eq!(read(&mut clock, 5_000, NOON + 5_000), Some(NOON + 5_000));
        }
    }

    #[test]
    fn a_leader_that_slept_does_not_set_its_successor_back() {
        let mut clock = Clock::default();
        follow(&mut clock, 0, NOON, NOON);
        follow(&mut clock, HOUR, NOON + HOUR, NOON);
        clock.hear(NodeId(2), Time(NOON), at(HOUR));
        assert_eq!(read(&mut clock, HOUR, NOON + HOUR), Some(NOON + HOUR));
    }

    #[test]
    fn a_follower_whose_own_clock_is_wrong_takes_the_leaders_word() {
        let mut clock = Clock::default();
        follow(&mut clock, 0, NOON, NOON);
        follow(&mut clock, 9_000, NOON + HOUR, NOON + 5_000);
        clock.hear(NodeId(2), Time(NOON + 5_000), at(9_000));
        assert_eq!(read(&mut clock, 9_000, NOON + HOUR), Some(NOON + 5_000));
    }
}
