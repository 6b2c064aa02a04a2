//! What operators have done to a kernel lately. The history has all of it, for ever.

use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::admission::keys::Owner;
use crate::api::rules::LOGBOOK_ENTRIES_MAX;
use crate::checkpoint::table::Table;
use crate::checkpoint::{Delta, Listing, Part, Saved, Section};
use crate::{Attempt, Command, Fault, Finished, Hash, RequestId, Time};

/// One command that took effect.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogbookEntry {
    /// Its place in the log.
    pub attempt: Attempt,
    /// When.
    pub time: Time,
    /// Who gave it.
    pub principal: String,
    /// Why.
    pub note: String,
    /// What it was.
    pub command: Command,
}

/// The final outcome that an operator gave to a stalled request.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Decision {
    pub owner: Owner,
    /// Its hash is zero until its batch has ended.
    pub finished: Finished,
}

pub(crate) struct Logbook {
    entries: Table<Attempt, Arc<(LogbookEntry, Option<Decision>)>>,
    /// The decisions of the batch under way.
    unsealed: Vec<Attempt>,
}

impl Logbook {
    pub fn restore(saved: &mut Saved) -> Result<Self, Fault> {
        Ok(Self { entries: Table::restore(Section::Logbook, saved)?, unsealed: Vec::new() })
    }

    pub fn add(&mut self, entry: LogbookEntry, decision: Option<Decision>) {
        self.unsealed.extend(decision.is_some().then_some(entry.attempt));
        self.entries.insert(entry.attempt, Arc::new((entry, decision)));
        if self.entries.len() > LOGBOOK_ENTRIES_MAX
            && let Some(&oldest) = self.entries.first()
        {
            self.entries.remove(&oldest);
        }
    }

    /// Gives the batch's decisions their receipt, and returns them.
    pub fn finish_batch(&mut self, hash: Hash) -> Vec<Finished> {
        let mut decided = Vec::new();
        for attempt in self.unsealed.drain(..) {
            let Some(kept) = self.entries.get(&attempt) else { continue };
            let (entry, mut decision) = <(_, _)>::clone(kept);
            decision.iter_mut().for_each(|decision| decision.finished.hash = hash);
            decided.extend(decision.iter().map(|decision| decision.finished.clone()));
            self.entries.insert(attempt, Arc::new((entry, decision)));
        }
        decided
    }

    /// The commands that took effect after a time, unless some of those are no longer kept.
    pub fn since(&self, time: Time) -> Option<impl Iterator<Item = &Command>> {
        let entries = || self.entries.range(..).map(|(_, kept)| &kept.0);
        let has_lost_some = self.entries.len() == LOGBOOK_ENTRIES_MAX
            && entries().next().is_some_and(|oldest| oldest.time > time);
        let later = entries().filter(move |entry| entry.time > time);
        (!has_lost_some).then(|| later.map(|entry| &entry.command))
    }

    /// When the command last took effect within a span of time.
    pub fn time_of(&self, command: &Command, span: Range<Time>) -> Option<Time> {
        let entries = self.entries.range(..).map(|(_, kept)| &kept.0);
        entries
            .filter(|it| span.contains(&it.time) && it.command == *command)
            .map(|it| it.time)
            .max()
    }

    pub fn has(&self, command: &Command) -> bool {
        self.entries.range(..).any(|(_, kept)| kept.0.command == *command)
    }

    pub fn decision_on(&self, request: RequestId) -> Option<&Decision> {
        // It can only have been decided after it was admitted, which for most requests is a moment ago.
        let since = self.entries.range(Attempt { batch: request.batch, position: 0 }..);
        let mut decisions = since.filter_map(|(_, kept)| kept.1.as_ref());
        decisions.rfind(|decision| decision.finished.request == request)
    }

    pub fn entries(&self) -> Vec<LogbookEntry> {
        self.entries.range(..).map(|(_, kept)| kept.0.clone()).collect()
    }
}

impl Part for Logbook {
    fn checkpoint(&mut self, delta: &mut Delta) {
        self.entries.checkpoint(delta);
    }

    fn list(&self, listing: &mut Listing) {
        let Self { entries, unsealed } = self;
        entries.list(listing);
        listing.unsaved("Logbook::unsealed", || unsealed);
    }
}
