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

use std::time::Duration;

use crank_kernel::BatchIndex;

use super::leader::intake::Origin;
use crate::timing::FENCE_FORGOTTEN_AFTER;
use crate::{Instant, NodeId};

/// A kernel stands still for half of the time at most, beyond a burst of this length.
const BURST: Duration = Duration::from_millis(300);
/// The longest that new fences are refused to make up for it.
const REST_MAX: Duration = Duration::from_millis(500);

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
}

struct Fence {
    reader: Reader,
    batch: BatchIndex,
    until: Instant,
}

/// The fences of one term.
///
/// Invariant: each stands behind the last batch that the leader has begun to run.
#[derive(Default)]
pub struct Fences {
    standing: Vec<Fence>,
    /// Since when a batch has waited behind them.
    held_since: Option<Instant>,
    /// When the kernel will have been free for as long as it was held.
    rested_at: Instant,
    /// The end of the last lease. Until then a batch also waits for the questions of fences that have been lifted.
    leased_until: Instant,
}

impl Fences {
    /// Whether batches have lately waited so long that the kernel is not to be stopped anew.
    pub fn need_rest(&self, now: Instant) -> bool {
        self.standing.is_empty() && self.rested_at > now + BURST
    }

    /// Raises a fence behind the last batch that has begun to run.
    ///
    /// If a batch waits already, the lease counts from then. Otherwise readers could hold it in turns for ever.
    pub fn raise(&mut self, Wish { reader, lease }: Wish, batch: BatchIndex, now: Instant) {
        self.standing.retain(|fence| now < fence.until + FENCE_FORGOTTEN_AFTER);
        if self.standing.iter().all(|fence| fence.reader != reader) {
            let until = self.held_since.unwrap_or(now) + lease;
            self.leased_until = self.leased_until.max(until);
            self.standing.push(Fence { reader, batch, until });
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
            return false;
        }
        self.standing.clear();
        if let Some(since) = self.held_since.take() {
            let rested_at = self.rested_at.max(since) + (now - since) * 2;
            self.rested_at = rested_at.min(now + BURST + REST_MAX);
        }
        true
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
        let wish = Wish { reader: reader(round), lease: Duration::from_millis(50) };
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

    #[test]
    fn a_kernel_gets_a_rest_if_it_is_held_for_over_half_of_the_time() {
        let needs_rest = |held_ms| {
            let mut fences = Fences::default();
            for began_ms in (0..6_000).step_by(50) {
                raise(&mut fences, 1, began_ms);
                assert!(!fences.let_run(at(began_ms), || false) && fences.lift(reader(1), BATCH));
                assert!(fences.let_run(at(began_ms + held_ms), || false));
            }
            [6_000, 6_500].map(|ms| fences.need_rest(at(ms)))
        };
        assert_eq!([25, 35].map(needs_rest), [[false, false], [true, false]]);
    }
}
