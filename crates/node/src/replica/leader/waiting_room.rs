//! Where clients' inputs wait for [credits](super::credits), and the one rule by which a leader refuses them for load:
//! **a newcomer is refused if what would be served before it takes longer than [`DRAIN_TIME`] to drain.**
//!
//! Usually the next batch takes everything, and inputs only line up. Once there are more than that, they wait in a
//! [`FairQueue`], so the rule refuses whoever causes the excess. The pace is known only once the queue has stood for a
//! moment. So a burst is taken whole, up to the limits on memory, and it is load that lasts which is refused.
//!
//! A burst can still be more than its clients have time for, as after a stall. So a call whose turn in the crowd comes with
//! too little time left is refused then. Logged, it would keep other kernels busy long after its client had stopped waiting.

use std::collections::VecDeque;
use std::time::Duration;

use crank_kernel::{DRAIN_TIME_MS, Input};

use super::fair_queue::FairQueue;
use super::intake::{Origin, Waiter};
use super::sender::{flow_of, flow_of_input};
use crate::{Instant, Limits, Operation, Overload};

/// Half of what a vat gets, since the news of this queue need not travel.
const DRAIN_TIME: Duration = Duration::from_millis(DRAIN_TIME_MS / 2);
/// What comes within this time is one burst. A node reads 10,000 lines of a stream in less.
const BURST: Duration = Duration::from_millis(50);
/// What a call from the crowd needs for its hops, since those are crowded too. It is never more than half of its patience.
const TIME_TO_RUN: Duration = Duration::from_secs(1);
/// Those who have not filled the memory may make it this much fuller.
const FULLNESS_MAX: f64 = 1.5;

/// An input, its size and who waits for it.
pub struct Queued {
    pub input: Input,
    pub bytes: usize,
    pub waiter: Waiter,
}

impl Queued {
    fn is_overdue(&self, now: Instant) -> bool {
        let Waiter { since, origin, .. } = self.waiter;
        let needed = TIME_TO_RUN.min((origin.until - since) / 2);
        matches!(self.input, Input::Request(_)) && now + needed > origin.until
    }
}

/// How many clients' inputs the next batch can take, and how many are in batches that are not yet released.
#[derive(Clone, Copy)]
pub struct Batches {
    pub next: usize,
    pub unreleased: usize,
}

/// Invariant: one of the two queues is empty.
#[derive(Default)]
pub struct WaitingRoom {
    line: VecDeque<Queued>,
    crowd: FairQueue<Queued>,
    bytes: usize,
    /// So many have left the crowd since that moment.
    drained: (usize, Instant),
}

impl WaitingRoom {
    pub fn len(&self) -> usize {
        self.line.len() + self.crowd.len()
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Those who only line up count as one.
    pub fn flows(&self) -> usize {
        self.crowd.flows().max(1)
    }

    pub fn is_crowded(&self) -> bool {
        self.crowd.len() > 0
    }

    pub fn is_mostly_for_few(&self) -> bool {
        self.crowd.len() > 4 * self.crowd.flows()
    }

    /// Fails unless an operation may come in, whose client waits for so long.
    pub fn admit(
        &mut self,
        operation: &Operation,
        patience: Duration,
        batches: Batches,
        limits: &Limits,
        now: Instant,
    ) -> Result<(), Overload> {
        if self.crowd.len() == 0 {
            let room =
                batches.next.min(limits.queued_requests.saturating_sub(batches.unreleased).max(1));
            if self.line.len() < room && self.bytes < limits.queued_bytes() {
                return Ok(());
            }
            self.drained = (0, now);
            self.line.drain(..).for_each(|it| self.crowd.push(flow_of_input(&it.input), it));
        }
        let flow = flow_of(operation);
        let (len, ahead) = (self.crowd.len() as f64, self.crowd.ahead_of(flow));
        let fullness = ((len + batches.unreleased as f64) / limits.queued_requests as f64)
            .max(self.bytes as f64 / limits.queued_bytes() as f64);
        // The rest of a client's patience is for running the request.
        let has_room = self.time_to_drain(ahead, batches.next, now) <= DRAIN_TIME.min(patience / 3)
            && fullness * (ahead as f64) < len
            && fullness < FULLNESS_MAX;
        match has_room {
            true => Ok(()),
            false if self.crowd.has(flow) => Err(Overload::Sender),
            false => Err(Overload::Kernel),
        }
    }

    /// How long so many take to leave, at the pace so far. That is at least as if the next batch were cut now.
    fn time_to_drain(&self, count: usize, next_batch: usize, now: Instant) -> Duration {
        let (drained, since) = self.drained;
        let span = Some(now - since).filter(|span| *span >= BURST).unwrap_or_default();
        span.mul_f64(count as f64 / drained.max(next_batch) as f64)
    }

    pub fn push(&mut self, queued: Queued) {
        self.bytes += queued.bytes;
        match self.crowd.len() {
            0 => self.line.push_back(queued),
            _ => self.crowd.push(flow_of_input(&queued.input), queued),
        }
    }

    /// Takes out the input whose turn it is, or says who is refused because that has come too late.
    pub fn pop(&mut self, now: Instant) -> Option<Result<Queued, (Origin, Overload)>> {
        let ((drained, since), was_crowded) = (self.drained, self.is_crowded());
        let queued = self.line.pop_front().or_else(|| self.crowd.pop())?;
        self.bytes -= queued.bytes;
        if was_crowded && queued.is_overdue(now) {
            let has_more = self.crowd.has(flow_of_input(&queued.input));
            let overload = if has_more { Overload::Sender } else { Overload::Kernel };
            return Some(Err((queued.waiter.origin, overload)));
        }
        // What is older counts for less and less.
        self.drained = match now - since {
            span if span > 4 * DRAIN_TIME => (drained / 2 + 1, since + span / 2),
            _ => (drained + 1, since),
        };
        Some(Ok(queued))
    }

    pub fn into_waiters(mut self) -> impl Iterator<Item = Waiter> {
        let crowd = std::iter::from_fn(move || self.crowd.pop());
        self.line.into_iter().chain(crowd).map(|it| it.waiter)
    }

    pub fn for_each(&self, mut look: impl FnMut(&Queued)) {
        self.line.iter().for_each(&mut look);
        self.crowd.for_each(look);
    }
}
