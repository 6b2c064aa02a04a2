//! The group's time: the median of its replicas' clocks.
//!
//! One wrong clock must not move batch time, or it would fire every timer and expire every key. With
//! all three replicas up, the median ignores it. With two up, one of them is right and there is no
//! telling which, so the time goes on as it was going, with the one that bears that out. A leader that does
//! not know the time goes on from a follower's. If none knows it, the leader takes no input until it has heard from a third.
//!
//! A suspended machine loses time without knowing it, and on waking its peers' readings still look
//! fresh. So every message says what time its sender has kept, and a replica does not listen to one who
//! is far behind until that one has heard of it. A slow link looks the same: see [`super::latecomers`].
//! A sleeper whose wall clock has run on need not be told: it knows no time until a peer has answered it since.

use std::cmp::Reverse;
use std::time::Duration;

use crank_kernel::Time;

use crate::by_node::ByNode;
use crate::message::Reading;
use crate::{Instant, Members, NodeId, Now, Timing};

/// Clocks that are this close are taken to be right, when there is nothing else to go by.
const AGREEMENT_MS: u64 = 10_000;

/// A leader's word may trail our own reckoning by this much through delay and drift alone.
const TRAIL_MS_MAX: u64 = 1_000;

/// A replica that is further behind has slept, or is behind a very slow link.
const LATE_MS_MAX: u64 = 2_000;

#[derive(Default)]
pub struct Clock {
    /// What each peer's clock last said, and when.
    readings: ByNode<(Reading, Instant)>,
    /// The group's time when it was last known.
    known: Option<(Time, Instant)>,
    /// Each peer's steady clock in its last message, or in its last timely one if that said more.
    echoes_ms: ByNode<u64>,
    /// When a peer's present run of late messages began, and when its last came.
    doubts: ByNode<(Instant, Instant)>,
    /// Our own two clocks, when they were last compared.
    looked: Option<(Time, Instant)>,
    /// When the wall clock last leapt ahead of the steady one, as it does after a suspension.
    leapt_ms: Option<u64>,
}

/// How a peer's time stands to ours.
#[derive(Debug, PartialEq, Eq)]
pub enum Comparison {
    Agrees,
    /// It has slept, or its message is old. Either way the message must not be heeded now.
    PeerIsLate,
    /// We have slept, and have now given up the time that we kept.
    WeWereLate,
}

impl Reading {
    /// The time that was kept, if the wall clock bears it out. One clock that jumps cannot fake this.
    fn proven(self) -> Option<Time> {
        let borne_out = self.kept.filter(|kept| kept.0.abs_diff(self.wall.0) <= AGREEMENT_MS);
        borne_out.map(|kept| kept.min(self.wall))
    }

    /// How far behind this shows the other to be. One who has kept no time needs the other's own
    /// wall clock to bear it out.
    fn lead_ms(self, other: Self) -> u64 {
        let time =
            if self.kept.is_some() { self.proven() } else { Some(self.wall.min(other.wall)) };
        time.zip(other.kept).map_or(0, |(time, kept)| time.0.saturating_sub(kept.0))
    }

    /// Whether both of its clocks show a wall clock to be late.
    pub(super) fn is_ahead_of(self, wall: Time) -> bool {
        self.proven().is_some_and(|time| time.0.saturating_sub(wall.0) > LATE_MS_MAX)
    }

    fn accuses(self, other: Self) -> bool {
        self.lead_ms(other) > LATE_MS_MAX
    }

    /// What the same clocks say so much later.
    fn after(self, ms: u64) -> Self {
        let later = |Time(time)| Time(time.saturating_add(ms));
        Self { wall: later(self.wall), kept: self.kept.map(later), ..self }
    }
}

impl Clock {
    /// The group's time as it was last known, carried forward.
    pub fn kept(&self, now: Now) -> Option<Time> {
        self.known.map(|known| advance(known, now.steady))
    }

    /// What to tell a peer.
    pub fn reading_for(&self, peer: NodeId, now: Now) -> Reading {
        Reading { echo_ms: self.echoes_ms.get(peer).copied(), ..self.reading(now) }
    }

    fn reading(&self, now: Now) -> Reading {
        Reading { wall: now.wall, kept: self.kept(now), steady_ms: now.steady.ms(), echo_ms: None }
    }

    /// Whether a reading that came late was right when it was taken, by a timely one from the same clocks.
    pub fn was_only_slow(&self, late: Reading, timely: Reading, now: Now) -> bool {
        let ours = self.reading(now);
        let between_ms = timely.steady_ms.saturating_sub(late.steady_ms);
        // The timely one may itself be believed in spite of its delay.
        let allowed_ms = ours.lead_ms(timely).max(LATE_MS_MAX);
        ours.lead_ms(late.after(between_ms)) <= allowed_ms
    }

    /// Takes a peer's reading.
    pub fn hear(&mut self, peer: NodeId, theirs: Reading, now: Now, timing: Timing) -> Comparison {
        self.note_leap(now);
        self.echoes_ms.insert(peer, theirs.steady_ms);
        let ours = self.reading(now);
        if ours.accuses(theirs) {
            // One that has resumed from a snapshot learns from the echo that it had run on.
            let timely_ms = self.readings.get(peer).map_or(0, |(it, _)| it.steady_ms);
            self.echoes_ms.insert(peer, theirs.steady_ms.max(timely_ms));
            let run = self
                .doubts
                .get(peer)
                .filter(|(_, last)| now.steady - *last <= timing.late_run_gap());
            let since = run.map_or(now.steady, |&(since, _)| since);
            self.doubts.insert(peer, (since, now.steady));
            // A sleeper that had heard from us since then would have put its time right.
            let echo_ms =
                theirs.echo_ms.filter(|echo| (since.ms()..=ours.steady_ms).contains(echo));
            let Some(echo_ms) =
                echo_ms.filter(|_| now.steady - since > timing.late_believed_after())
            else {
                return Comparison::PeerIsLate;
            };
            // It stands by its time. If the round trip does not explain that, both of our clocks ran fast.
            if ours.lead_ms(theirs.after(ours.steady_ms - echo_ms)) > TRAIL_MS_MAX {
                self.known = None;
                self.doubts = ByNode::default();
            }
        }
        let earlier = self.readings.insert(peer, (theirs, now.steady));
        let was_ahead = earlier.is_some_and(|(earlier, at)| {
            earlier.after(ours.steady_ms.saturating_sub(at.ms())).accuses(ours)
        });
        if was_ahead || !theirs.accuses(ours) {
            return Comparison::Agrees;
        }
        self.readings.retain(|other| other == peer);
        self.known = theirs.proven().map(|time| (time, now.steady));
        Comparison::WeWereLate
    }

    /// Takes the leader's word for the group's time, to go on from should this replica come to lead.
    ///
    /// A leader that was suspended has lost that time, and may not know. So a word that sets the time
    /// well back is ignored, if our wall clock bears out the time that we have kept.
    pub fn follow(&mut self, word: Time, now: Now) {
        let ours = self.reading(now).proven();
        let time = ours.filter(|ours| ours.0.saturating_sub(word.0) > TRAIL_MS_MAX).unwrap_or(word);
        self.known = Some((time, now.steady));
    }

    /// The group's time, if a majority of the voters' clocks were read within `fresh`. Ours always was.
    pub fn read(&mut self, now: Now, group: (NodeId, &Members), fresh: Duration) -> Option<Time> {
        let ((me, members), advanced) = (group, |reading| advance(reading, now.steady));
        self.note_leap(now);
        // What has waited in a socket through a suspension is as old as what was read before it.
        let is_later = |it: &Reading| self.leapt_ms.is_none() || it.echo_ms > self.leapt_ms;
        let recent = |node| {
            self.readings.get(node).filter(|(it, at)| now.steady - *at <= fresh && is_later(it))
        };
        let time_of = |node| {
            let wall = recent(node).map(|(reading, at)| advanced((reading.wall, *at)));
            if node == me { Some(now.wall) } else { wall }
        };
        // A majority of clocks has reached `low`, and a majority has not passed `high`.
        let Reverse(high) = members.reached(|node| time_of(node).map(Reverse))??;
        let low = members.reached(time_of)??.min(high);
        // A follower would go on from its time if it led. A sleeper's can only be too early.
        let borrowed = || {
            let readings = members.halves().flatten().filter_map(|&voter| recent(voter));
            let times = readings.filter_map(|(reading, at)| Some(advanced((reading.kept?, *at))));
            let is_near = |time: Time, wall: Time| time.0.abs_diff(wall.0) <= AGREEMENT_MS;
            let borne_out = times.filter(|&time| is_near(time, low) || is_near(time, high));
            borne_out.max().filter(|_| !is_near(low, high))
        };
        let time = match self.kept(now).or_else(borrowed) {
            Some(kept) => {
                let kept = kept.clamp(low, high);
                // One of two is far off, so the one that bears us out is right, and corrects our drift.
                let nearer = if kept.0 - low.0 <= high.0 - kept.0 { low } else { high };
                let is_clear = (high.0 - low.0) / 4 > nearer.0.abs_diff(kept.0).max(AGREEMENT_MS);
                if is_clear { nearer } else { kept }
            }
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

    fn note_leap(&mut self, now: Now) {
        let before = self.looked.replace((now.wall, now.steady));
        let leap_ms = |before| now.wall.0.saturating_sub(advance(before, now.steady).0);
        // One that keeps no time has none to be late with.
        if self.known.is_some() && before.is_some_and(|it| leap_ms(it) > LATE_MS_MAX) {
            self.leapt_ms = Some(now.steady.ms());
        }
    }
}

/// What a clock that gave this reading says by now.
fn advance((time, at): (Time, Instant), now: Instant) -> Time {
    Time(time.0.saturating_add((now - at).as_millis() as u64))
}

#[cfg(test)]
mod tests {
    use super::*;

    const TIMING: Timing = Timing { heartbeat: Duration::ZERO, election: Duration::from_secs(1) };
    const HOUR: u64 = 3_600_000;
    const NOON: u64 = 12 * HOUR;

    fn at(ms: u64) -> Instant {
        Instant(Duration::from_millis(ms))
    }

    fn read(clock: &mut Clock, ms: u64, wall: u64) -> Option<u64> {
        let now = Now { steady: at(ms), wall: Time(wall) };
        let members = Members::founders(&[1, 2, 3].map(NodeId));
        clock.read(now, (NodeId(1), &members), Duration::from_secs(1)).map(|time| time.0)
    }

    fn follow(clock: &mut Clock, ms: u64, wall: u64, word: u64) {
        clock.follow(Time(word), Now { steady: at(ms), wall: Time(wall) });
    }

    /// From a peer that has just heard from us.
    fn reading(wall: u64, kept: Option<u64>, ms: u64) -> Reading {
        Reading { wall: Time(wall), kept: kept.map(Time), steady_ms: ms, echo_ms: Some(ms) }
    }

    fn hear(clock: &mut Clock, peer: u64, ms: u64, wall: u64) {
        let reading = reading(wall, None, ms);
        clock.readings.insert(NodeId(peer), (reading, at(ms)));
    }

    /// Hears from a peer both of whose clocks say `theirs`, when ours both say noon and so much.
    fn compare(clock: &mut Clock, ms: u64, theirs: u64) -> Comparison {
        let reading = reading(theirs, Some(theirs), ms);
        let now = Now { steady: at(ms), wall: Time(NOON + ms) };
        clock.hear(NodeId(2), reading, now, TIMING)
    }

    #[test]
    fn a_sleeper_takes_the_time_of_a_peer_but_a_jumped_wall_clock_proves_nothing() {
        let mut clock = Clock::default();
        follow(&mut clock, 0, NOON, NOON);
        let jumped = reading(NOON + HOUR, Some(NOON), 0);
        let now = Now { steady: at(0), wall: Time(NOON) };
        assert_eq!(clock.hear(NodeId(2), jumped, now, TIMING), Comparison::Agrees);
        assert_eq!(compare(&mut clock, 0, NOON + HOUR), Comparison::WeWereLate);
        assert_eq!(read(&mut clock, 0, NOON), Some(NOON + HOUR));
    }

    #[test]
    fn a_peer_that_stays_ahead_unseats_a_leader_only_once() {
        let mut clock = Clock::default();
        follow(&mut clock, 0, NOON, NOON);
        assert_eq!(compare(&mut clock, 0, NOON + HOUR), Comparison::WeWereLate);
        hear(&mut clock, 3, 0, NOON);
        assert_eq!(read(&mut clock, 0, NOON), Some(NOON));
        assert_eq!(compare(&mut clock, 50, NOON + HOUR + 50), Comparison::Agrees);
    }

    #[test]
    fn a_late_peer_is_believed_once_it_has_stood_by_its_time() {
        let mut clock = Clock::default();
        follow(&mut clock, 0, NOON, NOON);
        for ms in [0, 10_000, 11_000, 12_000, 13_000] {
            assert_eq!(compare(&mut clock, ms, NOON - HOUR + ms), Comparison::PeerIsLate);
        }
        assert_eq!(compare(&mut clock, 14_000, NOON - HOUR + 14_000), Comparison::Agrees);
    }

    #[test]
    fn a_peer_behind_a_slow_link_is_believed_and_our_time_is_kept() {
        let mut clock = Clock::default();
        follow(&mut clock, 0, NOON, NOON);
        for ms in (10_000..=14_000).step_by(1_000) {
            let slow = reading(NOON + HOUR + ms - 3_000, Some(NOON + ms - 3_000), ms - 3_000);
            let now = Now { steady: at(ms), wall: Time(NOON + ms) };
            let comparison = clock.hear(NodeId(2), slow, now, TIMING);
            assert_eq!(comparison == Comparison::Agrees, ms == 14_000);
            assert_eq!(clock.kept(now), Some(now.wall));
        }
    }

    #[test]
    fn a_timely_reading_tells_a_slow_message_from_a_sleepers() {
        let mut clock = Clock::default();
        follow(&mut clock, 0, NOON, NOON);
        let now = Now { steady: at(5_000), wall: Time(NOON + 5_000) };
        let [awake, slept] = [5_000, 100].map(|ms| reading(now.wall.0, Some(now.wall.0), ms));
        assert!(clock.was_only_slow(reading(NOON, Some(NOON), 0), awake, now));
        assert!(!clock.was_only_slow(reading(NOON, Some(NOON), 0), slept, now));
    }

    #[test]
    fn a_newcomer_goes_on_from_a_followers_time_if_a_clock_bears_it_out() {
        for (ours, theirs) in [(NOON, NOON + HOUR), (NOON + HOUR, NOON), (NOON - HOUR, NOON)] {
            for (kept, expected) in [(NOON, Some(NOON)), (NOON - HOUR / 2, None)] {
                let mut clock = Clock::default();
                clock.readings.insert(NodeId(2), (reading(theirs, Some(kept), 0), at(0)));
                assert_eq!(read(&mut clock, 0, ours), expected);
            }
        }
    }

    #[test]
    fn one_clock_alone_tells_no_time() {
        assert_eq!(read(&mut Clock::default(), 0, NOON), None);
    }

    #[test]
    fn a_learners_clock_tells_nothing() {
        let mut clock = Clock::default();
        hear(&mut clock, 4, 0, NOON);
        assert_eq!(read(&mut clock, 0, NOON), None);
    }

    #[test]
    fn two_clocks_that_disagree_tell_a_newcomer_no_time() {
        let mut clock = Clock::default();
        hear(&mut clock, 2, 0, NOON);
        assert_eq!(read(&mut clock, 0, NOON - HOUR), None);
        assert_eq!(read(&mut clock, 0, NOON - 5), Some(NOON - 5));
    }

    #[test]
    fn a_wrong_clock_is_outvoted() {
        for wrong in [NOON - HOUR, NOON + HOUR] {
            let mut clock = Clock::default();
            hear(&mut clock, 2, 0, NOON);
            hear(&mut clock, 3, 0, NOON);
            assert_eq!(read(&mut clock, 10, wrong), Some(NOON + 10));
        }
    }

    #[test]
    fn with_one_replica_down_and_one_clock_wrong_time_keeps_its_pace() {
        for wrong in [NOON - HOUR, NOON + HOUR] {
            let mut clock = Clock::default();
            follow(&mut clock, 0, NOON, NOON);
            hear(&mut clock, 2, 5_000, wrong);
            assert_eq!(read(&mut clock, 5_000, NOON + 5_000), Some(NOON + 5_000));
        }
    }

    #[test]
    fn a_leader_that_slept_does_not_set_its_successor_back() {
        let mut clock = Clock::default();
        follow(&mut clock, 0, NOON, NOON);
        follow(&mut clock, HOUR, NOON + HOUR, NOON);
        hear(&mut clock, 2, HOUR, NOON);
        assert_eq!(read(&mut clock, HOUR, NOON + HOUR), Some(NOON + HOUR));
    }

    #[test]
    fn a_follower_whose_own_clock_is_wrong_takes_the_leaders_word() {
        let mut clock = Clock::default();
        follow(&mut clock, 0, NOON, NOON);
        follow(&mut clock, 9_000, NOON + HOUR, NOON + 5_000);
        hear(&mut clock, 2, 9_000, NOON + 5_000);
        assert_eq!(read(&mut clock, 9_000, NOON + HOUR), Some(NOON + 5_000));
    }
}
