//! Fences: how a leader keeps a branch still, as far as anyone can tell, for a [combined read](crate::combined).
//!
//! When the leader has answered for a branch as of some batch, it raises a fence behind that batch. Later batches are
//! cut, saved and run as ever, but their replies and packets, and the reads that reflect them, wait here until the reader
//! lifts the fence, and no follower is told that they are agreed on. So nobody can act on a later change to the branch,
//! which is as good as if there had been none.
//!
//! A fence also falls once its lease has run out and something waits behind it, and with its leader. The reader learns of
//! that when it comes to lift it, and starts again. So no clock bears on the answer.
//!
//! Fences slow transactions down, and slow transactions make more reads need fences. So once outputs have been overdue
//! behind them for more than a third of the time, a leader raises none for a while.

use std::collections::VecDeque;
use std::time::Duration;

use crank_kernel::{ActorId, BatchIndex};

use super::leader::intake::Origin;
use crate::timing::FENCE_FORGOTTEN_AFTER;
use crate::{Instant, NodeId};

/// An output is overdue once it has waited this long. Fences overlap, so shorter ones cost no more than that, however many.
const OVERDUE_AFTER: Duration = Duration::from_millis(25);

/// For each moment that outputs are overdue, so many must pass before the debt is paid.
const DEBT_FACTOR: u32 = 3;

/// New fences are refused while it would take longer than the first to pay the debt, which never grows beyond the second.
const DEBT_TOLERATED: Duration = Duration::from_millis(300);
const DEBT_MAX: Duration = Duration::from_millis(800);

/// Names a pass among those of all doors.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Reader {
    door: (NodeId, u64, usize),
    pass: u64,
}

impl Reader {
    pub fn new(Origin { node, slip, .. }: Origin, pass: u64) -> Self {
        Self { door: (node, slip.boot, slip.shard), pass }
    }
}

/// What a reader asks for together with a branch's view.
pub struct Wish {
    pub reader: Reader,
    pub actor: ActorId,
    pub lease: Duration,
}

struct Fence {
    reader: Reader,
    actor: ActorId,
    /// The last batch that it lets pass.
    batch: BatchIndex,
    until: Instant,
}

/// The fences of one term, and what waits behind them.
///
/// Invariants: nothing of a later batch than a standing fence's has left. Both queues are in the order of their batches.
pub struct Fences<T> {
    standing: VecDeque<Fence>,
    /// With when each began to wait.
    waiting: VecDeque<(BatchIndex, Instant, T)>,
    /// The debt covers the time up to the first, and is paid at the second.
    counted_until: Instant,
    paid_at: Instant,
}

impl<T> Fences<T> {
    pub fn new() -> Self {
        let (standing, waiting, counted_until, paid_at) = Default::default();
        Self { standing, waiting, counted_until, paid_at }
    }

    /// Whether fences have lately held outputs back for so long that there is to be no new one.
    pub fn need_rest(&self, now: Instant) -> bool {
        self.paid_at > now + DEBT_TOLERATED
    }

    /// Raises a fence behind the last batch that has been run.
    ///
    /// It fails if an earlier batch is fenced for the same actor, since the new reader would see what that fence hides.
    pub fn raise(&mut self, wish: Wish, batch: BatchIndex, now: Instant) -> bool {
        let Wish { reader, actor, lease } = wish;
        while self.standing.pop_front_if(|it| it.until + FENCE_FORGOTTEN_AFTER <= now).is_some() {}
        let is_free = !self.before(batch).any(|fence| fence.actor == actor);
        if is_free {
            self.standing.push_back(Fence { reader, actor, batch, until: now + lease });
        }
        is_free
    }

    /// Removes a reader's fence, and says whether it was still standing.
    pub fn lift(&mut self, reader: Reader, batch: BatchIndex) -> bool {
        let before = self.standing.len();
        self.standing.retain(|fence| (fence.reader, fence.batch) != (reader, batch));
        self.standing.len() < before
    }

    /// Takes something that has passed the gate, and gives it back if it may leave at once.
    pub fn admit(&mut self, batch: BatchIndex, item: T, now: Instant) -> Option<T> {
        if self.waiting.is_empty() && self.before(batch).next().is_none() {
            return Some(item);
        }
        self.waiting.push_back((batch, now, item));
        None
    }

    /// The next thing that has waited and may now leave.
    pub fn pass(&mut self, now: Instant) -> Option<(BatchIndex, T)> {
        let &(batch, came, _) = self.waiting.front()?;
        let since = self.counted_until.max(came + OVERDUE_AFTER);
        if since < now {
            let paid_at = self.paid_at.max(since) + (now - since) * DEBT_FACTOR;
            (self.counted_until, self.paid_at) = (now, paid_at.min(now + DEBT_MAX));
        }
        if self.deadline().is_some_and(|until| now < until) {
            return None;
        }
        while self.standing.pop_front_if(|fence| fence.batch < batch).is_some() {}
        self.waiting.pop_front().map(|(batch, _, item)| (batch, item))
    }

    /// When the first thing that waits will leave at the latest.
    pub fn deadline(&self) -> Option<Instant> {
        self.before(self.waiting.front()?.0).map(|fence| fence.until).max()
    }

    /// The last batch that every fence lets pass.
    pub fn limit(&self) -> BatchIndex {
        self.standing.front().map_or(BatchIndex(u64::MAX), |fence| fence.batch)
    }

    pub fn waiting(&self) -> usize {
        self.waiting.len()
    }

    pub fn into_waiting(self) -> impl Iterator<Item = T> {
        self.waiting.into_iter().map(|(.., item)| item)
    }

    fn before(&self, batch: BatchIndex) -> impl Iterator<Item = &Fence> {
        self.standing.iter().take_while(move |fence| fence.batch < batch)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn reader(pass: u64) -> Reader {
        Reader { door: (NodeId(1), 1, 0), pass }
    }

    fn at(ms: u64) -> Instant {
        Instant(Duration::from_millis(ms))
    }

    fn raise(fences: &mut Fences<&str>, pass: u64, firm: &str, batch: u64, now_ms: u64) -> bool {
        let (actor, lease) = (ActorId::new("firm", firm), Duration::from_millis(50));
        fences.raise(Wish { reader: reader(pass), actor, lease }, BatchIndex(batch), at(now_ms))
    }

    #[test]
    fn what_follows_a_fence_leaves_in_order_when_it_is_lifted() {
        let mut fences = Fences::new();
        assert!(raise(&mut fences, 1, "a", 5, 0));
        assert_eq!(fences.admit(BatchIndex(5), "read", at(0)), Some("read"));
        assert_eq!(fences.admit(BatchIndex(6), "six", at(0)), None);
        assert!(raise(&mut fences, 2, "b", 6, 1));
        assert_eq!(fences.admit(BatchIndex(7), "seven", at(0)), None);
        assert_eq!(fences.pass(at(2)), None);

        assert!(!fences.lift(reader(1), BatchIndex(6)), "that is another try's answer");
        assert!(fences.lift(reader(1), BatchIndex(5)));
        assert_eq!([(); 2].map(|()| fences.pass(at(3))), [Some((BatchIndex(6), "six")), None]);
        assert!(fences.lift(reader(2), BatchIndex(6)));
        assert_eq!(fences.pass(at(4)), Some((BatchIndex(7), "seven")));
    }

    #[test]
    fn fences_get_a_rest_if_outputs_are_overdue_for_over_a_third_of_the_time() {
        let needs_rest = |(held_ms, period_ms)| {
            let mut fences = Fences::new();
            for round in 0..6_000 / period_ms {
                let began_ms = round * period_ms;
                assert!(raise(&mut fences, round, "a", round, began_ms));
                assert_eq!(fences.admit(BatchIndex(round + 1), "later", at(began_ms)), None);
                assert!(fences.lift(reader(round), BatchIndex(round)));
                assert!(fences.pass(at(began_ms + held_ms)).is_some());
            }
            [6_000, 6_500].map(|ms| fences.need_rest(at(ms)))
        };
        assert_eq!([(20, 20), (50, 100)].map(needs_rest), [[false, false]; 2]);
        assert_eq!(needs_rest((75, 100)), [true, false]);
    }

    #[test]
    fn a_fence_falls_after_its_lease_only_if_something_waits() {
        let mut fences = Fences::new();
        assert!(raise(&mut fences, 1, "a", 5, 0) && raise(&mut fences, 2, "a", 5, 0));
        assert_eq!((fences.deadline(), fences.pass(at(900))), (None, None));
        assert!(fences.lift(reader(1), BatchIndex(5)));

        assert_eq!(fences.admit(BatchIndex(6), "six", at(0)), None);
        assert_eq!(fences.deadline(), Some(at(50)));
        assert_eq!(fences.pass(at(900)), Some((BatchIndex(6), "six")));
        assert!(!fences.lift(reader(2), BatchIndex(5)));
    }

    #[test]
    fn no_reader_of_an_actor_sees_what_anothers_fence_hides() {
        let mut fences = Fences::new();
        assert!(raise(&mut fences, 1, "a", 5, 0));
        assert_eq!(fences.admit(BatchIndex(6), "six", at(0)), None);
        assert!(!raise(&mut fences, 2, "a", 6, 1));
        assert!(fences.lift(reader(1), BatchIndex(5)));
        assert!(raise(&mut fences, 3, "a", 6, 2));
    }
}
