//! What a crank leaves behind, held back until it is committed.

use std::ops::Range;

use crate::message::{Message, Waiter};
use crate::task::{Due, OpenCall};
use crate::undo::{Receiver, Undo};
use crate::{Event, Fetch};

/// What the crank under way has asked for, apart from its writes, which `Actors` journals.
#[derive(Default)]
pub(crate) struct Effects {
    pub messages: Vec<Message>,
    /// Alarms to set or, with no message, to cancel.
    pub alarms: Vec<(Due, Option<Message>)>,
    pub events: Vec<Event>,
    pub fetches: Vec<(Fetch, Waiter)>,
    pub calls: Vec<OpenCall>,
    /// The ids of the calls that were last said to be awaited together.
    pub party: Range<u32>,
    pub undos: Vec<(Receiver, Undo)>,
    pub clear_undo: bool,
    pub sent_one_way: bool,
    /// The encoded `Return` or `Forward`, or nothing. It becomes a message only at the commit,
    /// since it must say whether the handler had effects.
    pub answer: Vec<u8>,
    /// How many of `messages` were sent before the answer.
    pub sent_before_answer: usize,
    /// How many random numbers were drawn.
    pub draws: u64,
}

impl Effects {
    /// Forgets everything, but keeps the buffers.
    pub fn clear(&mut self) {
        self.messages.clear();
        self.alarms.clear();
        self.events.clear();
        self.fetches.clear();
        self.calls.clear();
        self.undos.clear();
        self.answer.clear();
        (self.clear_undo, self.sent_one_way) = (false, false);
        (self.sent_before_answer, self.draws, self.party) = (0, 0, 0..0);
    }
}
