//! What a crank leaves behind, held back until it is committed.

use std::ops::Range;

use crank_abi::{CallId, VatId};

use crate::crank::isolation::Access;
use crate::crank::task::{Due, OpenCall};
use crate::crank::undo::{OwnUndos, Receiver, Undo};
use crate::outside::lineage::Offspring;
use crate::queue::message::{Message, Waiter};
use crate::{Event, Fetch};

/// What the crank under way has asked for, apart from its writes, which `Actors` journals.
#[derive(Default)]
pub(crate) struct Effects {
    pub messages: Vec<Message>,
    /// Alarms to set or, with no message, to cancel.
    pub alarms: Vec<(Due, Option<Message>)>,
    pub events: Vec<Event>,
    pub fetches: Vec<(Fetch, Waiter)>,
    pub offspring: Offspring,
    pub calls: Vec<OpenCall>,
    /// The ids of the calls that were last said to be awaited together.
    pub party: Range<u32>,
    /// The call whose reply the crank delivers, if it delivers just one.
    pub resumed_by: Option<CallId>,
    pub undos: Vec<Undo>,
    pub own_undos: OwnUndos,
    /// What takes that call back, should this very crank fail.
    pub revert: Option<Undo>,
    /// The checksums of the releases of the holds that it has heard of from the home.
    pub heard: Vec<u64>,
    /// Whether the crank ends only because a library has to wait.
    pub is_interlude: bool,
    pub clear_undo: bool,
    pub has_named: bool,
    /// The receiver of each one-way message that is an effect.
    pub sent_one_way: Vec<Receiver>,
    /// Of those that can fail, the receiver and the place in `messages`.
    pub fallible: Vec<(Receiver, usize)>,
    /// Whether the answer is `Undone`.
    pub is_undone: bool,
    pub bookkeeping: Bookkeeping,
    /// The vats that the handler has looked for, and so will probably cause messages to.
    pub located: Vec<VatId>,
    /// The encoded `Return` or `Forward`, or nothing. It becomes a message only at the commit,
    /// since it must say whether the handler had effects.
    pub answer: Vec<u8>,
    /// The vat that a `Forward` is for.
    pub forwarded_to: Option<VatId>,
    /// How many of `messages` were sent before the answer.
    pub sent_before_answer: usize,
    /// How many random numbers were drawn.
    pub draws: u64,
    pub access: Access,
}

impl Effects {
    /// How many of so many writes are effects, and the events. A timer is a write.
    pub fn count_writes(&self, writes: usize) -> usize {
        self.bookkeeping.effects_among(writes) + self.events.len()
    }

    /// Forgets everything, but keeps the buffers.
    pub fn clear(&mut self) {
        self.access = Access::default();
        self.messages.clear();
        self.alarms.clear();
        self.events.clear();
        self.fetches.clear();
        self.offspring = Offspring::default();
        self.calls.clear();
        self.undos.clear();
        self.heard.clear();
        self.own_undos = OwnUndos::default();
        self.answer.clear();
        self.located.clear();
        self.sent_one_way.clear();
        self.fallible.clear();
        (self.forwarded_to, self.resumed_by, self.revert) = (None, None, None);
        (self.bookkeeping, self.has_named) = Default::default();
        (self.clear_undo, self.is_interlude, self.is_undone) = (false, false, false);
        (self.sent_before_answer, self.draws, self.party) = (0, 0, 0..0);
    }
}

/// Which of a crank's writes the handler has declared not to be effects, or only [store a row again](crate::crank::rewrite).
#[derive(Default)]
pub(crate) struct Bookkeeping {
    /// While it is on, how many writes the crank had made before.
    began_at: Option<usize>,
    writes: usize,
    /// What it has cost to compare rows. That takes nothing from what the handler may convert.
    pub fuel: u64,
}

impl Bookkeeping {
    pub fn is_on(&self) -> bool {
        self.began_at.is_some()
    }

    pub fn switch(&mut self, is_on: bool, writes_so_far: usize) {
        self.writes += self.began_at.map_or(0, |began_at| writes_so_far - began_at);
        self.began_at = is_on.then_some(writes_so_far);
    }

    /// Counts in a write that was made while it was off.
    pub fn add_write(&mut self) {
        self.writes += 1;
    }

    /// How many of so many writes are effects.
    pub fn effects_among(&self, writes: usize) -> usize {
        self.began_at.unwrap_or(writes) - self.writes
    }
}
