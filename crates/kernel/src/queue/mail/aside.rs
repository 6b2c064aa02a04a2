//! Deliveries that are [held back](crate::crank::upgrade) in a vat that many actors share.
//!
//! To pause that vat would stop actors which the failure does not concern. So the message is set aside, and so is each that must
//! come after it: those from the same vat, and its actor's own timers, sleeps and timeouts. The next release, or an operator's
//! resume, puts them all back at the front of their lanes. Once the room here is used up, the vat is paused after all.
//!
//! A [cancel](crate::crank::cancel) sets messages aside here too. It gives no reason, and puts them back itself.

use std::collections::{BTreeMap, BTreeSet};

use crank_abi::VatId;

use super::Mail;
use crate::checkpoint::table::Table;
use crate::checkpoint::{Delta, Listing, Part, Saved, Section};
use crate::messages::message::{Lane, Message, Sender};
use crate::{ActorId, Fault, Pause};

/// Invariant: a vat has a reason only if it has messages here.
pub(super) struct Aside {
    /// In the order of their turns. Each has the actor that it is for, if that is known.
    messages: Table<(VatId, u64), (Message, Option<ActorId>)>,
    reasons: Table<VatId, Pause>,
    summary: Summary,
}

/// Derived from the messages.
#[derive(Debug, Default)]
struct Summary {
    lanes: BTreeSet<Lane>,
    actors: BTreeSet<(VatId, ActorId)>,
    weight: u64,
}

impl Summary {
    fn add(&mut self, (message, actor): &(Message, Option<ActorId>)) {
        self.lanes.insert(message.lane);
        self.actors.extend(actor.clone().map(|it| (message.lane.to, it)));
        self.weight += message.weight();
    }

    /// All of a vat's messages must be removed together.
    fn remove(&mut self, (message, actor): (Message, Option<ActorId>)) -> Message {
        self.lanes.remove(&message.lane);
        actor.into_iter().for_each(|it| _ = self.actors.remove(&(message.lane.to, it)));
        self.weight -= message.weight();
        message
    }
}

impl Aside {
    pub fn restore(saved: &mut Saved) -> Result<Self, Fault> {
        let (messages, mut summary) =
            (Table::restore(Section::AsideMessages, saved)?, Summary::default());
        messages.range(..).for_each(|(_, entry)| summary.add(entry));
        Ok(Self { messages, reasons: Table::restore(Section::AsideReasons, saved)?, summary })
    }

    pub fn reasons(&self) -> impl Iterator<Item = &Pause> {
        self.reasons.range(..).map(|(_, reason)| reason)
    }

    pub fn messages(&self) -> impl Iterator<Item = &Message> {
        self.messages.range(..).map(|(_, (message, _))| message)
    }

    pub fn messages_for(&self, vat: VatId) -> impl Iterator<Item = &Message> {
        self.messages.range((vat, 0)..=(vat, u64::MAX)).map(|(_, (message, _))| message)
    }

    fn take(&mut self, vat: VatId) -> Vec<Message> {
        self.reasons.remove(&vat);
        let keys = Vec::from_iter(self.messages.range((vat, 0)..=(vat, u64::MAX)).map(|it| *it.0));
        let entries = keys.iter().filter_map(|key| self.messages.remove(key));
        entries.map(|entry| self.summary.remove(entry)).collect()
    }
}

impl Mail {
    /// Why messages for a vat have been set aside, if any have.
    #[inline]
    pub fn reason_aside(&self, vat: VatId) -> Option<&Pause> {
        self.aside.reasons.get(&vat)
    }

    /// Whether a message from another vat has been set aside, out of this lane.
    #[inline]
    pub fn has_aside(&self, lane: Lane) -> bool {
        self.aside.summary.weight > 0 && self.must_follow(lane, None)
    }

    /// Whether a message in this lane, for this actor, must wait for one that has been set aside.
    pub fn must_follow(&self, lane: Lane, actor: Option<ActorId>) -> bool {
        match lane.from {
            Sender::Vat(_) => self.aside.summary.lanes.contains(&lane),
            Sender::Clock => {
                actor.is_some_and(|it| self.aside.summary.actors.contains(&(lane.to, it)))
            }
            Sender::Client(_) | Sender::Kernel => false,
        }
    }

    /// Keeps a copy of the message whose turn it is, and says whether there was room.
    pub fn set_aside(
        &mut self,
        message: &Message,
        actor: Option<ActorId>,
        reason: Option<&Pause>,
    ) -> bool {
        let has_room = self.aside.summary.weight + message.weight() <= self.quotas.vat_backlog;
        if has_room {
            self.set_aside_anyway(message, actor, reason);
        }
        has_room
    }

    /// Keeps one that a waiting task stands for, which bounds their number.
    pub fn set_aside_anyway(
        &mut self,
        message: &Message,
        actor: Option<ActorId>,
        reason: Option<&Pause>,
    ) {
        let (Aside { messages, reasons, summary }, vat) = (&mut self.aside, message.lane.to);
        let last = messages.range((vat, 0)..=(vat, u64::MAX)).next_back();
        let (number, entry) =
            (last.map_or(0, |((_, number), _)| number + 1), (message.clone(), actor));
        summary.add(&entry);
        messages.insert((vat, number), entry);
        if let Some(reason) = reason.filter(|_| !reasons.contains(&vat)) {
            reasons.insert(vat, reason.clone());
        }
    }

    /// Has the message whose turn it is wait for those of its lane that are aside. With no room there, the whole lane stands still.
    pub fn follow_aside(&mut self, message: &Message) {
        if !self.set_aside(message, None, None) {
            self.put_in_front(message.clone());
            self.block(message.lane, Some(message.sent()));
        }
    }

    /// Puts a vat's messages back where they were. Not to be called during a turn.
    pub fn end_aside(&mut self, vat: VatId) {
        let mut counts = BTreeMap::<Lane, usize>::new();
        for message in self.aside.take(vat) {
            *counts.entry(message.lane).or_default() += 1;
            self.enqueue(self.id, message);
        }
        for (lane, count) in counts {
            self.run_queue.move_to_front(lane, count);
            if matches!(lane.from, Sender::Vat(_)) {
                self.run_queue.set_blocked(lane, None);
            }
        }
    }

    pub fn end_all_aside(&mut self) {
        let vats = Vec::from_iter(self.aside.reasons().map(|it| it.vat.id));
        vats.into_iter().for_each(|vat| self.end_aside(vat));
    }
}

impl Part for Aside {
    fn checkpoint(&mut self, delta: &mut Delta) {
        self.messages.checkpoint(delta);
        self.reasons.checkpoint(delta);
    }

    fn list(&self, listing: &mut Listing) {
        let Self { messages, reasons, summary } = self;
        messages.list(listing);
        reasons.list(listing);
        listing.unsaved("Aside::summary", || summary);
    }
}
