//! What [transactions](crate::txn) need of the mail: messages that wait for no turn, and lanes that stand still.

use std::collections::VecDeque;

use crank_abi::VatId;

use super::Mail;
use crate::messages::message::{Lane, Message, Sender};
use crate::messages::txn::LogicalTime;
use crate::streams::parcel::Frame;

/// What is to be done once the turn under way has ended. It is empty between batches.
#[derive(Debug, Default)]
pub(super) struct BetweenTurns {
    prompts: VecDeque<Message>,
    returning: Vec<Message>,
    blocks: Vec<(Lane, Option<LogicalTime>)>,
}

impl Mail {
    /// Sends a message that is delivered before the next turn of its kernel.
    pub fn post_prompt(&mut self, message: Message) {
        match self.slots.owner(message.lane.to) {
            own if own == self.id => self.between_turns.prompts.push_back(message),
            peer => self.streams.send(peer, Frame::Prompt(message)),
        }
    }

    /// Blocks the lane of a message that was sent at this time or, with none, lets it go on.
    pub fn block(&mut self, lane: Lane, sent: Option<LogicalTime>) {
        self.end_direct();
        self.between_turns.blocks.push((lane, sent));
    }

    /// Has a message that has left its lane be the first there again.
    pub fn put_in_front(&mut self, message: Message) {
        self.end_direct();
        self.between_turns.returning.push(message);
    }

    #[inline(always)]
    pub fn has_work_between_turns(&self) -> bool {
        let BetweenTurns { prompts, returning, blocks } = &self.between_turns;
        prompts.len() | returning.len() | blocks.len() != 0
    }

    /// Brings the lanes up to date, and gives the next prompt message. Not to be called during a turn.
    pub fn next_prompt(&mut self) -> Option<Message> {
        for message in std::mem::take(&mut self.between_turns.returning) {
            let lane = message.lane;
            self.enqueue(self.id, message);
            self.run_queue.move_to_front(lane, 1);
        }
        for (lane, sent) in std::mem::take(&mut self.between_turns.blocks) {
            self.queue_arrivals();
            self.run_queue.set_blocked(lane, sent);
            if let (Sender::Vat(sender), Some(_)) = (lane.from, sent) {
                self.wake_if_due(sender);
            }
        }
        self.between_turns.prompts.pop_front()
    }

    /// When the oldest message of a lane was sent that is on this kernel, and has yet to take effect.
    #[inline]
    pub fn oldest_in(&self, lane: Lane) -> Option<LogicalTime> {
        let kernel = self.slots.owner(lane.to);
        if kernel != self.id {
            return self.outboxes.get(&kernel)?.oldest_in(lane);
        }
        let aside = self.has_aside(lane).then(|| self.queued_in(lane).next().map(Message::sent));
        let direct = self.direct.first_in(lane).map(Message::sent);
        [self.run_queue.oldest_in(lane), aside.flatten(), direct].into_iter().flatten().min()
    }

    /// Whether one of this kernel's vats is paused or parked.
    #[inline]
    pub fn is_suspended(&self, vat: VatId) -> bool {
        self.run_queue.is_suspended(vat)
    }

    pub fn has_suspended(&self) -> bool {
        self.run_queue.suspended().next().is_some()
    }
}
