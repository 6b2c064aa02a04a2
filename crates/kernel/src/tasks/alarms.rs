//! The messages of timers, sleeps and timeouts, until they fall due.

use std::collections::BTreeSet;
use std::ops::Deref;

use crank_abi::VatId;

use crate::admission::usage::Usage;
use crate::api::id::{Due, InVat};
use crate::api::origin::Origin;
use crate::api::rules::ALARM_ENTRY_BYTES;
use crate::checkpoint::table::Table;
use crate::checkpoint::{Delta, Listing, Part, Saved, Section};
use crate::messages::message::{Body, Message};
use crate::{Fault, Time};

pub(crate) struct Alarms {
    table: Table<InVat<Due>, Message>,
    /// Of the timers. A sleep or a timeout counts as a part of its task.
    usage: Usage,
    /// Derived: each vat's alarms, and the first of each vat.
    by_vat: BTreeSet<(VatId, Due)>,
    firsts: BTreeSet<(Due, VatId)>,
}

impl Alarms {
    pub fn restore(saved: &mut Saved) -> Result<Self, Fault> {
        let (table, mut usage) =
            (Table::<InVat<Due>, _>::restore(Section::Alarms, saved)?, Usage::new());
        for (origin, bytes) in table.range(..).filter_map(|(_, message)| timer_usage(message)) {
            usage.add(origin, bytes);
        }
        let by_vat: BTreeSet<_> = table.range(..).map(|(&InVat(due, vat), _)| (vat, due)).collect();
        let mut last = None;
        let firsts = by_vat.iter().filter(|(vat, _)| last.replace(*vat) != Some(*vat));
        let firsts = firsts.map(|&(vat, due)| (due, vat)).collect();

        Ok(Self { table, usage, by_vat, firsts })
    }

    pub fn insert(&mut self, due: Due, message: Message) {
        let vat = message.lane.to;
        if let Some((origin, bytes)) = timer_usage(&message) {
            self.usage.add(origin, bytes);
        }
        let first = self.of_vat(vat).next();
        if first.is_none_or(|first| due < first) {
            first.inspect(|&first| _ = self.firsts.remove(&(first, vat)));
            self.firsts.insert((due, vat));
        }
        self.by_vat.insert((vat, due));
        assert!(
            self.table.insert(InVat(due, vat), message).is_none(),
            "each alarm has its own number"
        );
    }

    pub fn remove(&mut self, alarm @ InVat(due, vat): InVat<Due>) -> Option<Message> {
        let message = self.table.remove(&alarm)?;
        if let Some((origin, bytes)) = timer_usage(&message) {
            self.usage.remove(origin, bytes);
        }
        self.by_vat.remove(&(vat, due));
        if self.firsts.remove(&(due, vat)) {
            let next = self.of_vat(vat).next();
            self.firsts.extend(next.map(|next| (next, vat)));
        }
        Some(message)
    }

    /// Takes out up to `most` alarms that are due, in the order in which they fell due. If there are more, each
    /// vat gets an even share, so that no vat's alarms wait behind all those of another.
    pub fn take_due(&mut self, now: Time, most: usize) -> Vec<Message> {
        let is_due = |due: &Due| due.0 <= now;
        let all = self.table.range(..).map(|(alarm, _)| *alarm);
        let mut chosen: Vec<_> = all.take_while(|alarm| is_due(&alarm.0)).take(most + 1).collect();
        if chosen.len() > most {
            let vats = self.firsts.iter().take_while(|(due, _)| is_due(due)).take(most);
            let share = most / vats.clone().count();
            let shares = vats.flat_map(|&(_, vat)| {
                self.of_vat(vat).take_while(is_due).take(share).map(move |due| InVat(due, vat))
            });
            chosen = shares.collect();
            chosen.sort_unstable();
        }
        chosen.into_iter().map(|alarm| self.remove(alarm).expect("just found")).collect()
    }

    fn of_vat(&self, vat: VatId) -> impl Iterator<Item = Due> {
        let from = self.by_vat.range((vat, (Time(0), 0))..);
        from.take_while(move |(of, _)| *of == vat).map(|(_, due)| *due)
    }

    /// Inserts or, with no message, removes.
    pub fn set(&mut self, alarm: InVat<Due>, message: Option<Message>) {
        match message {
            Some(message) => self.insert(alarm.0, message),
            None => _ = self.remove(alarm),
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
    type Target = Table<InVat<Due>, Message>;

    fn deref(&self) -> &Self::Target {
        &self.table
    }
}

impl Part for Alarms {
    fn checkpoint(&mut self, delta: &mut Delta) {
        self.table.checkpoint(delta);
    }

    fn list(&self, listing: &mut Listing) {
        let Self { table, usage, by_vat, firsts } = self;
        table.list(listing);
        listing.unsaved("Alarms::usage", || usage.describe());
        listing.unsaved("the alarms of each vat", || (by_vat, firsts));
    }
}
