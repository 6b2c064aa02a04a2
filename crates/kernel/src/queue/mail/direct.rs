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

use smallvec::SmallVec;

use super::Mail;
use crate::TURN_FUEL;
use crate::api::rules::DIRECT_FUEL;
use crate::messages::message::{Lane, Message};

/// A turn that has more than this undelivered is fanning out, and is better served by the queue.
const MESSAGES_MAX: usize = 4;

/// Invariant: between batches it is the default.
#[derive(Debug, Default)]
pub(super) struct Direct {
    /// Oldest first. Whatever is queued in their lanes was sent before them.
    messages: SmallVec<[Message; MESSAGES_MAX]>,
    /// Whether a turn is under way that has queued nothing yet.
    is_open: bool,
    /// Whether a costly delivery has ended direct delivery for this batch.
    is_barred: bool,
}

impl Direct {
    pub fn begin_turn(&mut self) {
        self.is_open = !self.is_barred;
    }

    pub fn first_in(&self, lane: Lane) -> Option<&Message> {
        self.messages.iter().find(|message| message.lane == lane)
    }

    pub fn end_batch(&mut self) {
        self.is_barred = false;
    }
}

impl Mail {
    /// Sends a message to one of this kernel's vats.
    #[inline]
    pub(super) fn post_here(&mut self, message: Message) {
        if self.direct.is_open && self.direct.messages.len() < MESSAGES_MAX {
            return self.direct.messages.push(message);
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
        let lane = self.direct.messages.first()?.lane;
        let may_go = spent < DIRECT_FUEL
            && self.direct.is_open
            && self.run_queue.would_overtake_nobody(lane)
            && !self.suspects.do_any_rest(self.run_queue.batches());
        may_go.then(|| self.direct.messages.remove(0))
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
        self.direct.is_open = false;
        if !self.direct.messages.is_empty() {
            for message in std::mem::take(&mut self.direct.messages) {
                self.enqueue(self.id, message);
            }
        }
    }
}
