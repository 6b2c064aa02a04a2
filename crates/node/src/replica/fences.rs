//! Fences: how a leader keeps its kernel still for a [combined read](crate::combined).
//!
//! While a fence stands, the leader runs no batch. Later ones are cut and saved as ever, but no gate releases what the leader
//! has not run. So nothing lies beyond a fence: whoever reads the kernel meanwhile sees the same state.
//!
//! A question for a branch or a root raises its fence as it arrives, behind the last batch that has begun to run. So the reader
//! need not wait for that run, and can lift the fence after one round trip. The question is still answered before the next batch.
//!
//! Fences also fall with their leader, or once a batch waits and their leases have run out. The reader learns of that when
//! it comes to lift its own, and starts again. So no clock bears on an answer.
//!
//! Only this kernel knows what all readers together cost it, so **it bounds the share of the time for which its batches wait.**
//! Each standstill earns it a rest. Every answer says how much of that is left, and readers keep away for so long.
//! A home stands still for far longer than the kernels that it asks. So its own rounds have one share, and all others' questions another.

use std::time::Duration;

use crank_kernel::BatchIndex;

use super::leader::intake::Origin;
use crate::timing::FENCE_FORGOTTEN_AFTER;
use crate::{Instant, NodeId};

/// Each share is one part of the time in so many.
const PARTS: u32 = 6;
/// The same if the kernel has more work than it can do, so that such time is lost.
const PARTS_WHEN_FULL: u32 = 12;
/// It asks for no rest until it has earned this much, so one slow round puts off no other.
const BURST: Duration = Duration::from_millis(300);
/// While questions have earned it more rest than this, it lets none begin a standstill.
const REST_BEFORE_REFUSING: Duration = Duration::from_millis(500);
/// A standstill that would earn more has met an outage.
const REST_MAX: Duration = Duration::from_secs(2);

/// Names a round among those of all doors.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Reader {
    door: (NodeId, u64, usize),
    round: u64,
}

impl Reader {
    pub fn new(Origin { node, slip, .. }: Origin, round: u64) -> Self {
        Self { door: (node, slip.boot, slip.shard), round }
    }
}

/// What a reader asks for.
pub struct Wish {
    pub reader: Reader,
    pub lease: Duration,
    pub share: Share,
}

/// What a standstill counts towards.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Share {
    /// Those in which a round of this kernel's own views has a fence.
    Views,
    /// Those that only other homes' questions cause.
    Questions,
}

struct Fence {
    reader: Reader,
    batch: BatchIndex,
    until: Instant,
    share: Share,
}

/// The fences of one term.
///
/// Invariant: each stands behind the last batch that the leader has begun to run.
#[derive(Default)]
pub struct Fences {
    standing: Vec<Fence>,
    /// Since when a batch has waited behind them.
    held_since: Option<Instant>,
    /// Whether the fence of a view has held it.
    is_held_for_views: bool,
    /// For each share, when the standstills that have ended will have had no more than that.
    rested_at: [Instant; 2],
    is_full: bool,
    /// The end of the last lease. Until then a batch also waits for the questions of fences that have been lifted.
    leased_until: Instant,
}

impl Fences {
    /// Notes whether the kernel has more work than it can do.
    pub fn set_full(&mut self, is_full: bool) {
        self.is_full = is_full;
    }

    /// For how long such readers are to keep away, if the present standstill ends now. This kernel's own set off no wave before others may.
    pub fn rest(&self, share: Share, now: Instant) -> Duration {
        let [views, questions] = self.rested_at(now);
        let rested_at = if share == Share::Views { views.max(questions) } else { questions };
        rested_at - (now + BURST)
    }

    /// Whether a question is not to stop the kernel anew. One more fence beside those that stand costs it little.
    pub fn refuse_question(&self, now: Instant) -> bool {
        self.standing.is_empty() && self.rest(Share::Questions, now) > REST_BEFORE_REFUSING
    }

    fn rested_at(&self, now: Instant) -> [Instant; 2] {
        let mut all = self.rested_at;
        if let Some(since) = self.held_since {
            let share = if self.is_held_for_views { Share::Views } else { Share::Questions };
            let (own, parts) =
                (&mut all[share as usize], if self.is_full { PARTS_WHEN_FULL } else { PARTS });
            *own = (since.max(*own) + (now - since) * parts).min(now + BURST + REST_MAX);
        }
        all
    }

    /// Raises a fence behind the last batch that has begun to run.
    ///
    /// If a batch waits already, the lease counts from then. Otherwise readers could hold it in turns for ever.
    pub fn raise(&mut self, Wish { reader, lease, share }: Wish, batch: BatchIndex, now: Instant) {
        self.standing.retain(|fence| now < fence.until + FENCE_FORGOTTEN_AFTER);
        if self.standing.iter().all(|fence| fence.reader != reader) {
            let until = self.held_since.unwrap_or(now) + lease;
            self.leased_until = self.leased_until.max(until);
            self.standing.push(Fence { reader, batch, until, share });
        }
    }

    /// Removes a reader's fence, and says whether it was still standing.
    pub fn lift(&mut self, reader: Reader, batch: BatchIndex) -> bool {
        let before = self.standing.len();
        self.standing.retain(|fence| (fence.reader, fence.batch) != (reader, batch));
        self.standing.len() < before
    }

    /// Says whether a batch that waits may run. If so, all fences have fallen.
    pub fn let_run(&mut self, now: Instant, has_questions: impl FnOnce() -> bool) -> bool {
        let stands = self.standing.iter().any(|fence| now < fence.until);
        if stands || (now < self.leased_until && has_questions()) {
            self.held_since.get_or_insert(now);
            let is_of_views = |it: &Fence| it.share == Share::Views && now < it.until;
            self.is_held_for_views |= self.standing.iter().any(is_of_views);
            return false;
        }
        self.standing.clear();
        true
    }

    /// The kernel is free for its next batch. Gives how long that has waited behind fences, and for their views.
    pub fn end_standstill(&mut self, now: Instant) -> Duration {
        (self.rested_at, self.is_held_for_views) = (self.rested_at(now), false);
        self.held_since.take().map_or(Duration::ZERO, |since| now - since)
    }

    /// When the batch that waits will run at the latest.
    pub fn deadline(&self) -> Option<Instant> {
        self.held_since.and(self.standing.iter().map(|fence| fence.until).max())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BATCH: BatchIndex = BatchIndex(5);

    fn reader(round: u64) -> Reader {
        Reader { door: (NodeId(1), 1, 0), round }
    }

    fn at(ms: u64) -> Instant {
        Instant(Duration::from_millis(ms))
    }

    fn raise(fences: &mut Fences, round: u64, now_ms: u64) {
        raise_for(fences, Share::Questions, round, now_ms);
    }

    fn raise_for(fences: &mut Fences, share: Share, round: u64, now_ms: u64) {
        let wish = Wish { reader: reader(round), lease: Duration::from_millis(50), share };
        fences.raise(wish, BATCH, at(now_ms));
    }

    #[test]
    fn no_batch_runs_until_the_last_fence_is_lifted() {
        let mut fences = Fences::default();
        [1, 1, 2].into_iter().for_each(|round| raise(&mut fences, round, 0));
        assert!(!fences.lift(reader(1), BatchIndex(4)), "that is another try's answer");
        assert!(fences.lift(reader(1), BATCH) && !fences.let_run(at(2), || false));
        assert!(fences.lift(reader(2), BATCH) && fences.let_run(at(3), || false));
    }

    #[test]
    fn a_batch_waits_for_the_questions_of_a_lifted_fence_until_its_lease_ends() {
        let mut fences = Fences::default();
        raise(&mut fences, 1, 0);
        assert!(fences.lift(reader(1), BATCH));
        assert_eq!([49, 50].map(|ms| fences.let_run(at(ms), || true)), [false, true]);
    }

    #[test]
    fn a_fence_falls_after_its_lease_only_if_a_batch_waits() {
        let mut fences = Fences::default();
        (1..=2).for_each(|round| raise(&mut fences, round, 0));
        raise(&mut fences, 3, 900);
        assert_eq!(fences.deadline(), None);
        assert!(fences.lift(reader(1), BATCH) && fences.lift(reader(3), BATCH));
        assert!(fences.let_run(at(900), || false) && !fences.lift(reader(2), BATCH));
    }

    #[test]
    fn readers_that_take_turns_hold_a_batch_for_one_lease() {
        let mut fences = Fences::default();
        raise(&mut fences, 1, 0);
        assert!(!fences.let_run(at(10), || false));
        raise(&mut fences, 2, 40);
        assert_eq!(fences.deadline(), Some(at(60)));
        assert!(fences.let_run(at(60), || false) && !fences.lift(reader(2), BATCH));
    }

    /// Has a batch wait behind one fence.
    fn hold(fences: &mut Fences, share: Share, began_ms: u64, ended_ms: u64) {
        raise_for(fences, share, 1, began_ms);
        assert!(!fences.let_run(at(began_ms), || false) && fences.lift(reader(1), BATCH));
        assert!(fences.let_run(at(ended_ms), || false));
        fences.end_standstill(at(ended_ms));
    }

    #[test]
    fn batches_wait_for_their_share_of_the_time_whether_or_not_readers_keep_away() {
        for (is_full, parts) in [(false, PARTS), (true, PARTS_WHEN_FULL)] {
            for (share, keep_away) in
                [(Share::Questions, false), (Share::Questions, true), (Share::Views, true)]
            {
                let (mut fences, mut held_ms) = (Fences { is_full, ..Fences::default() }, 0);
                for ms in (0..100_000).step_by(10) {
                    let has_rested = fences.rest(share, at(ms)).is_zero();
                    if !fences.refuse_question(at(ms)) && (has_rested || !keep_away) {
                        hold(&mut fences, share, ms, ms + 10);
                        held_ms += 10;
                    }
                }
                assert!((99_000..=101_500).contains(&(held_ms * parts)), "{held_ms} ms");
            }
        }
    }

    #[test]
    fn fences_that_hold_no_batch_and_one_that_meets_an_outage_cost_readers_no_rest() {
        let mut fences = Fences::default();
        for ms in 0..1_000 {
            raise(&mut fences, 1, ms);
            assert!(
                fences.rest(Share::Views, at(ms + 1)).is_zero() && fences.lift(reader(1), BATCH)
            );
        }
        hold(&mut fences, Share::Questions, 1_000, 1_050);
        assert!(fences.rest(Share::Views, at(1_050)).is_zero());
    }

    #[test]
    fn a_home_whose_views_are_costly_keeps_no_other_home_away() {
        let mut fences = Fences::default();
        hold(&mut fences, Share::Views, 0, 200);
        let rests = [Share::Views, Share::Questions].map(|it| fences.rest(it, at(200)).as_millis());
        assert_eq!(rests, [700, 0]);
    }
}
