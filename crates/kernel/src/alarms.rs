//! The messages of timers, sleeps and timeouts, until they fall due.

use std::ops::Deref;

use crate::Fault;
use crate::checkpoint::{Delta, Listing, Part, Saved, Section};
use crate::message::{Body, Message};
use crate::rules::ALARM_ENTRY_BYTES;
use crate::table::Table;
use crate::task::Due;
use crate::usage::{Origin, Usage};

pub(crate) struct Alarms {
    table: Table<Due, Message>,
    /// Of the timers. A sleep or a timeout counts as a part of its task.
    usage: Usage,
}

impl Alarms {
    pub fn restore(saved: &mut Saved) -> Result<Self, Fault> {
        let (table, mut usage) = (Table::restore(Section::Alarms, saved)?, Usage::new());
        for (origin, bytes) in table.range(..).filter_map(|(_, message)| timer_usage(message)) {
            usage.add(origin, bytes);
        }
        Ok(Self { table, usage })
    }

    pub fn insert(&mut self, due: Due, message: Message) {
        if let Some((origin, bytes)) = timer_usage(&message) {
            self.usage.add(origin, bytes);
        }
        assert!(self.table.insert(due, message).is_none(), "each alarm has its own number");
    }

    pub fn remove(&mut self, due: &Due) -> Option<Message> {
        let message = self.table.remove(due)?;
        if let Some((origin, bytes)) = timer_usage(&message) {
            self.usage.remove(origin, bytes);
        }
        Some(message)
    }

    /// Inserts or, with no message, removes.
    pub fn set(&mut self, due: &Due, message: Option<Message>) {
        match message {
            Some(message) => self.insert(*due, message),
            None => _ = self.remove(due),
        }
    }

    pub fn usage(&self) -> &Usage {
        &self.usage
    }

    pub fn scrub(&mut self, budget: &mut usize) -> Result<bool, Fault> {
        self.table.scrub(budget, |message| message.letter.check())
    }
}

/// Whom an alarm counts against and how much, if it is a timer. Damage is reported by the delivery or the scrub.
pub(crate) fn timer_usage(message: &Message) -> Option<(Origin, u64)> {
    let Body::Start(start) = message.open().ok()?.body else { return None };
    Some((start.origin, ALARM_ENTRY_BYTES + message.letter.len() as u64))
}

impl Deref for Alarms {
    type Target = Table<Due, Message>;

    fn deref(&self) -> &Self::Target {
        &self.table
    }
}

impl Part for Alarms {
    fn checkpoint(&mut self, delta: &mut Delta) {
        self.table.checkpoint(delta);
    }

    fn list(&self, listing: &mut Listing) {
        let Self { table, usage } = self;
        table.list(listing);
        listing.unsaved("Alarms::usage", || usage.describe());
    }
}
