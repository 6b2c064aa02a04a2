//! Direct delivery: a message that need not wait is delivered in the turn that sent it, and never enters the run queue.
//!
//! So a call to an idle actor of the same kernel, and its reply, follow the caller's crank at once. Each is still a crank
//! of its own, with its own commit. A message is delivered directly only if that overtakes nobody:
//!
//! - Its vat has nothing waiting, or it is the vat whose turn it is and nothing waits in the message's lane.
//! - Its vat gets turns, and no request's lanes are in a cooldown.
//! - The turn has spent less than [`DIRECT_FUEL`], all of which is charged to the vat whose turn it is.
//! - No direct delivery of this batch has cost more than a turn. Otherwise many callers could each spend their turn on one
//!   costly actor, whose work would then be in everybody's way and never show as its backlog.
//!
//! Once a message must wait, all that the turn has sent are queued, in the order in which they were sent.

use super::Mail;
use crate::TURN_FUEL;
use crate::api::rules::DIRECT_FUEL;
use crate::messages::message::Message;

/// A turn that has more than this undelivered is fanning out, and is better served by the queue.
const MESSAGES_MAX: usize = 4;

/// Invariant: between batches it is the default.
#[derive(Debug, Default)]
pub(super) struct Direct {
    /// Oldest first. Whatever is queued in their lanes was sent before them.
    messages: std::collections::VecDeque<Message>,
    /// Whether a turn is under way that has queued nothing yet.
    is_open: bool,
    /// Whether a costly delivery has ended direct delivery for this batch.
    is_barred: bool,
    /// How many other turns go along with the one under way.
    wave: usize,
}

impl Direct {
    pub fn begin_turn(&mut self) {
        self.is_open = !self.is_barred;
    }

    pub fn end_batch(&mut self) {
        self.is_barred = false;
    }
}

impl Mail {
    /// Has the turns of several vats run in stages: the first crank of each, then the second of each, and so on. Each
    /// stage mostly runs one method, whose code and branches are then warm.
    ///
    /// Only a vat with one message joins, since it has no later turn that would have to be charged.
    pub(super) fn gather_wave(&mut self) {
        let most = if crate::trial(7) { 3 } else { 11 };
        while self.direct.wave < most
            && !self.direct.is_barred
            && self.run_queue.vats_in_line() > 1
            && self.run_queue.front_backlog() == 1
            && self.run_queue.front().is_some_and(|it| !it.is_urgent)
        {
            let (message, _) = self.run_queue.pop(0);
            self.settle(&message);
            self.direct.messages.push_back(message);
            self.direct.wave += 1;
        }
    }

    /// Sends a message to one of this kernel's vats.
    #[inline]
    pub(super) fn post_here(&mut self, message: Message) {
        if self.direct.is_open && self.direct.messages.len() < MESSAGES_MAX * (1 + self.direct.wave)
        {
            return self.direct.messages.push_back(message);
        }
        self.end_direct();
        self.enqueue(self.id, message);
    }

    /// Whether the turn under way has a message that it may yet deliver.
    pub fn has_direct(&self) -> bool {
        !self.direct.messages.is_empty()
    }

    /// The next message to deliver in a turn that has spent so much, if there is one.
    #[inline]
    pub fn next_direct(&mut self, spent: u64) -> Option<Message> {
        let lane = self.direct.messages.front()?.lane;
        let may_go = spent < DIRECT_FUEL * (1 + self.direct.wave as u64)
            && self.direct.is_open
            && self.run_queue.would_overtake_nobody(lane)
            && !self.suspects.do_any_rest(self.run_queue.batches());
        may_go.then(|| self.direct.messages.pop_front())?
    }

    /// Takes note of what a direct delivery has cost.
    #[inline]
    pub fn count_direct(&mut self, fuel: u64) {
        if fuel > TURN_FUEL {
            (self.direct.is_open, self.direct.is_barred) = (false, true);
        }
    }

    /// Takes back the message that [`Self::next_direct`] gave last, to be queued.
    #[cold]
    pub fn put_back(&mut self, message: Message) {
        self.direct.messages.insert(0, message);
    }

    /// Queues what the turn has not delivered, and all that it sends from now on.
    #[inline]
    pub fn end_direct(&mut self) {
        (self.direct.is_open, self.direct.wave) = (false, 0);
        if !self.direct.messages.is_empty() {
            for message in std::mem::take(&mut self.direct.messages) {
                self.enqueue(self.id, message);
            }
        }
    }
}
