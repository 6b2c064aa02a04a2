//! Where clients' inputs wait for a batch, and where a leader refuses those that its [`Budget`] has no room for.
//!
//! Usually the next batch takes everything, and inputs only line up. Once there are more than that, they wait in a
//! [`FairQueue`], so whoever causes the excess has the most ahead of it, and is refused. The pace is known only once the
//! queue has stood for a moment. So a burst is taken whole, up to the limits on memory.
//!
//! A burst can still be more than its clients have time for, as after a stall. So a call whose turn in the crowd comes with
//! too little time left is refused then. Logged, it would keep other kernels busy long after its client had stopped waiting.

use std::collections::VecDeque;
use std::time::Duration;

use crank_kernel::Input;

use super::budget::Budget;
use super::fair_queue::FairQueue;
use super::intake::{Origin, Waiter};
use super::sender::{flow_of, flow_of_input};
use crate::{Instant, Limits, Operation, Overload};

/// What comes within this time is one burst. A node reads 10,000 lines of a stream in less.
const BURST: Duration = Duration::from_millis(50);
/// The crowd that a host's usual stalls leave is gone in less.
const LONG: Duration = Duration::from_millis(200);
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

/// Invariant: one of the two queues is empty.
#[derive(Default)]
pub struct WaitingRoom {
    line: VecDeque<Queued>,
    crowd: FairQueue<Queued>,
    bytes: usize,
    crowded_since: Instant,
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

    pub fn has_long_been_crowded(&self, now: Instant) -> bool {
        self.is_crowded() && now >= self.crowded_since + LONG
    }

    pub fn is_mostly_for_few(&self) -> bool {
        self.crowd.len() > 4 * self.crowd.flows()
    }

    /// Fails unless an operation may come in, whose client waits for so long. A batch takes so many.
    pub fn admit(
        &mut self,
        operation: &Operation,
        patience: Duration,
        (next_batch, budget): (usize, &mut Budget),
        limits: &Limits,
        now: Instant,
    ) -> Result<(), Overload> {
        let in_log = budget.clients_in_log();
        if self.crowd.len() == 0 {
            let room = next_batch.min(limits.queued_requests.saturating_sub(in_log).max(1));
            if self.line.len() < room && self.bytes < limits.queued_bytes() {
                return Ok(());
            }
            self.crowded_since = now;
            self.line.drain(..).for_each(|it| self.crowd.push(flow_of_input(&it.input), it));
        }
        let flow = flow_of(operation);
        let (len, ahead) = (self.crowd.len() as f64, self.crowd.ahead_of(flow));
        let fullness = ((len + in_log as f64) / limits.queued_requests as f64)
            .max(self.bytes as f64 / limits.queued_bytes() as f64);
        let is_in_time =
            now - self.crowded_since < BURST || ahead <= budget.for_room(patience, now).max(1);
        if !is_in_time {
            budget.refused(now);
        }
        match is_in_time && fullness * (ahead as f64) < len && fullness < FULLNESS_MAX {
            true => Ok(()),
            false if self.crowd.has(flow) => Err(Overload::Sender),
            false => Err(Overload::Kernel),
        }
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
        let was_crowded = self.is_crowded();
        let queued = self.line.pop_front().or_else(|| self.crowd.pop())?;
        self.bytes -= queued.bytes;
        if was_crowded && queued.is_overdue(now) {
            let has_more = self.crowd.has(flow_of_input(&queued.input));
            let overload = if has_more { Overload::Sender } else { Overload::Kernel };
            return Some(Err((queued.waiter.origin, overload)));
        }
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
