//! Finds a call or its reply among the waiting messages, and drops calls that have been answered while they wait.
//!
//! Only [a cancel or a withdrawal](crate::crank::cancel) asks, or a list of tasks. So the index is built when one does, and is dropped once keeping it
//! up has cost more than building it again would.

use std::cell::{Cell, OnceCell};
use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use super::Mail;
use crate::Fault;
use crate::checkpoint::table::Table;
use crate::checkpoint::{Delta, Listing, Part, Saved, Section};
use crate::messages::message::{Body, Handle, Manner, Message, Sender, Start};
use crate::messages::txn::LogicalTime;
use crate::queue::Queue;

/// One of the two messages that a handle travels in.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Leg {
    Call(Handle),
    Reply(Handle),
}

/// Where a message waits.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Whereabouts {
    /// In a lane that has nothing ahead of it but other messages.
    Queued,
    /// Behind one that is set aside or has an open transaction, or aside itself.
    HeldUp,
    /// In an outbox, until the stream has room.
    Outbound,
    /// In an outbox, since its receiver is full.
    TurnedAway,
}

pub(super) struct Calls {
    /// Calls that still wait, and have been answered as cancelled.
    dropped: Table<Handle, ()>,
    index: OnceCell<Box<Index>>,
}

/// Covers the run queue and the outboxes. A forward has the handle of a call that is still in its lane, but is sent later.
struct Index {
    messages: BTreeMap<(Leg, LogicalTime), Message>,
    /// How many messages were read to build it.
    cost: usize,
    changes_since_use: Cell<usize>,
}

impl Calls {
    pub fn restore(saved: &mut Saved) -> Result<Self, Fault> {
        Ok(Self { dropped: Table::restore(Section::DroppedCalls, saved)?, index: OnceCell::new() })
    }

    /// Takes note of a message that has entered or left a queue.
    #[inline(always)]
    pub fn note(&mut self, message: &Message, has_entered: bool) {
        if self.index.get().is_some() {
            self.change(message, has_entered);
        }
    }

    #[cold]
    fn change(&mut self, message: &Message, has_entered: bool) {
        let Some(index) = self.index.get_mut() else { return };
        match key_of(message) {
            Some(key) if has_entered => _ = index.messages.insert(key, message.clone()),
            Some(key) => _ = index.messages.remove(&key),
            None => {}
        }
        *index.changes_since_use.get_mut() += 1;
        if index.changes_since_use.get() > index.cost {
            self.index.take();
        }
    }
}

impl Mail {
    /// The message, unless it is a call that has been dropped. Not to be called in a turn that it has begun.
    pub fn find(&self, leg: Leg) -> Option<(Message, Whereabouts)> {
        let index = self.index_of_calls();
        let leg = leg.key();
        let mut queued = index.messages.range((leg, LogicalTime(0))..=(leg, LogicalTime(u64::MAX)));
        let is_it = |it: &&Message| key_of(it).is_some_and(|key| key.0 == leg);
        let (message, whereabouts) = match queued.next_back() {
            Some((_, message)) => (message, self.whereabouts_of(message)),
            None => (self.aside.messages().find(is_it)?, Whereabouts::HeldUp),
        };
        let is_dropped = matches!(leg, Leg::Call(call) if self.calls.dropped.contains(&call));
        (!is_dropped).then(|| (message.clone(), whereabouts))
    }

    /// The calls with these handles that wait in the run queue or an outbox.
    pub fn calls_with(&self, handles: RangeInclusive<Handle>) -> impl Iterator<Item = &Message> {
        let [first, last] = [handles.start(), handles.end()].map(|it| Leg::Call(*it));
        let messages = &self.index_of_calls().messages;
        messages.range((first, LogicalTime(0))..=(last, LogicalTime(u64::MAX))).map(|it| it.1)
    }

    pub fn aside_messages(&self) -> impl Iterator<Item = &Message> {
        self.aside.messages()
    }

    fn index_of_calls(&self) -> &Index {
        let index = self.calls.index.get_or_init(|| {
            let (all, mut cost) = (self.outboxes.values().chain([&self.run_queue]), 0);
            let all = all.flat_map(Queue::messages).inspect(|_| cost += 1);
            let messages = all.filter_map(|it| Some((key_of(it)?, it.clone()))).collect();
            Box::new(Index { messages, cost, changes_since_use: Cell::new(0) })
        });
        index.changes_since_use.set(0);
        index
    }

    fn whereabouts_of(&self, Message { lane, .. }: &Message) -> Whereabouts {
        match self.outboxes.get(&self.slots.owner(lane.to)) {
            Some(outbox) if outbox.is_suspended(lane.to) => Whereabouts::TurnedAway,
            Some(_) => Whereabouts::Outbound,
            None if self.has_aside(*lane) || self.run_queue.is_blocked(*lane) => {
                Whereabouts::HeldUp
            }
            None => Whereabouts::Queued,
        }
    }

    /// Has a call that waits here never be delivered, nor leave this kernel.
    pub fn drop_call(&mut self, call: Handle) {
        self.calls.dropped.insert(call.key(), ());
    }

    pub fn has_dropped(&self, call: Handle) -> bool {
        self.calls.dropped.contains(&call.key())
    }

    /// Whether a call whose turn has come was dropped while it waited.
    #[inline(always)]
    pub fn take_dropped(&mut self, call: Option<Handle>) -> bool {
        let dropped = &mut self.calls.dropped;
        dropped.len() > 0 && call.and_then(|it| dropped.remove(&it.key())).is_some()
    }

    /// The same for a message that is about to leave its outbox.
    #[inline]
    pub(super) fn take_dropped_message(&mut self, message: &Message) -> bool {
        let key = (self.calls.dropped.len() > 0).then(|| key_of(message)).flatten();
        matches!(key, Some((Leg::Call(call), _)) if self.take_dropped(Some(call)))
    }

    /// Whether a message is a step of a cancel. That may be what its full receiver waits for.
    pub(super) fn is_cancels(&self, message: &Message) -> bool {
        message.lane.from == Sender::Vat(self.slots.vat_on(self.id))
            && message.open().is_ok_and(|it| matches!(it.body, Body::Cancel(_)))
    }
}

impl Leg {
    fn key(self) -> Self {
        match self {
            Self::Call(handle) => Self::Call(handle.key()),
            Self::Reply(handle) => Self::Reply(handle.key()),
        }
    }
}

/// Damage is reported by the message's delivery.
fn key_of(message: &Message) -> Option<(Leg, LogicalTime)> {
    let leg = match message.open().ok()?.body {
        Body::Start(Start { manner: Manner::Call(handle), .. }) => Leg::Call(handle),
        Body::Reply(waiter, _) => Leg::Reply(Handle { vat: message.lane.to, waiter }),
        _ => return None,
    };
    Some((leg.key(), message.sent()))
}

impl Part for Calls {
    fn checkpoint(&mut self, delta: &mut Delta) {
        self.dropped.checkpoint(delta);
    }

    fn list(&self, listing: &mut Listing) {
        let Self { dropped, index: _ } = self;
        dropped.list(listing);
    }
}
