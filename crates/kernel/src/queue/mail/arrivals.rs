//! A batch's inputs, while the run queue is idle. They take their turns in the order in which they came, and need no lanes.
//!
//! The queue would give newcomers the same order. It differs only once somebody would have to wait: when a vat has many
//! messages, a turn overspends, the batch's fuel ends, or anything else is queued or paused. Those that are left then join
//! the queue, in their order. So nothing is here between batches, and only requests and the messages between a transaction's
//! parts ever are, which no crank looks for.

use std::collections::VecDeque;
use std::mem;

use crank_abi::VatId;

use super::Mail;
use crate::api::rules::CREDITS_MIN;
use crate::messages::message::{Lane, Letter, Message, Sender};

/// Fewer than a queue must have to be timed, or to be full by its pace.
const ARRIVALS_MAX: usize = CREDITS_MIN as usize - 1;
/// One vat takes at most so many turns before the others have had one, which is a tenth of a batch.
const PER_VAT_MAX: u8 = 8;

/// Invariant: while it is open, the run queue is idle. While it is closed, it is empty.
pub(super) struct Arrivals {
    messages: VecDeque<Message>,
    /// How many have come for each vat, by its hash. Vats that collide share their limit.
    counts: [u8; 256],
    is_open: bool,
    /// The lane of the one whose turn is under way.
    in_turn: Option<Lane>,
}

impl Default for Arrivals {
    fn default() -> Self {
        Self { messages: VecDeque::new(), counts: [0; _], is_open: false, in_turn: None }
    }
}

impl Arrivals {
    pub fn is_open(&self) -> bool {
        self.is_open
    }

    pub fn begin_turn(&mut self) -> Option<Message> {
        self.messages.pop_front().inspect(|message| self.in_turn = Some(message.lane))
    }

    /// The lane of the turn's first message, unless that is in the run queue.
    pub fn end_turn(&mut self) -> Option<Lane> {
        self.in_turn.take()
    }

    fn count(&mut self, vat: VatId) -> &mut u8 {
        &mut self.counts[(vat.0.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 56) as usize]
    }
}

impl Mail {
    /// Begins a batch that has about so many messages among its inputs.
    pub fn expect_arrivals(&mut self, messages: usize) {
        if messages <= ARRIVALS_MAX
            && self.run_queue.is_idle()
            && self.quotas.kernel_backlog > ARRIVALS_MAX as u64
            && self.least_backlog_limit() > PER_VAT_MAX.into()
            && !self.suspects.do_any_rest(self.run_queue.batches())
        {
            let messages = VecDeque::with_capacity(messages);
            self.arrivals = Arrivals { messages, is_open: true, ..Arrivals::default() };
        } else {
            self.run_queue.make_room(messages);
        }
    }

    /// Takes in a client's request or another kernel's message, and returns its vat's backlog.
    #[inline]
    pub fn arrive(&mut self, message: Message) -> u64 {
        let vat = message.lane.to;
        if self.arrivals.is_open
            && message.weight() == 1
            && (matches!(message.lane.from, Sender::Client(_))
                || Letter::is_txn(message.letter.unchecked()))
            && let count @ ..PER_VAT_MAX = self.arrivals.count(vat)
        {
            *count += 1;
            self.arrivals.messages.push_back(message);
            return 1;
        }
        self.enqueue(self.id, message)
    }

    /// Must precede any change to the run queue.
    #[inline]
    pub fn queue_arrivals(&mut self) {
        if mem::take(&mut self.arrivals.is_open) {
            for message in mem::take(&mut self.arrivals.messages) {
                self.enqueue(self.id, message);
            }
        }
    }
}
