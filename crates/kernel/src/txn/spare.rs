//! What the transactions of one thread use in turn, so that a call allocates nothing.

#![allow(clippy::vec_box, reason = "each is moved out and back for every use")]

use crate::actors::Journal;
use crate::tasks::effects::Effects;
use crate::tasks::task::Task;
use crate::txn::record::Record;

/// No more records are kept. A busy kernel opens about so many in one batch.
const RECORDS_MAX: usize = 256;
/// Nor effects, or a journal, with more room than this.
const ROOM_BYTES_MAX: usize = 4096;

/// Invariant: all of it is blank, so nothing can tell it from what is new.
#[derive(Default)]
pub(crate) struct Spare {
    records: Vec<Box<Record>>,
    effects: Vec<Box<Effects>>,
    tasks: Vec<Box<Task>>,
    journal: Journal,
}

impl Spare {
    #[inline]
    pub fn record(&mut self) -> Box<Record> {
        self.records.pop().unwrap_or_default()
    }

    /// Only its terms may be set.
    #[inline]
    pub fn keep_blank(&mut self, mut record: Box<Record>) {
        if self.records.len() < RECORDS_MAX {
            record.terms = Default::default();
            self.records.push(record);
        }
    }

    #[inline]
    pub fn effects(&mut self) -> Box<Effects> {
        self.effects.pop().unwrap_or_default()
    }

    #[inline]
    pub fn keep_effects(&mut self, mut effects: Box<Effects>) {
        if effects.room_bytes() <= ROOM_BYTES_MAX {
            effects.clear();
            self.effects.push(effects);
        }
    }

    #[inline]
    pub fn task(&mut self) -> Option<Box<Task>> {
        self.tasks.pop()
    }

    /// It must be one in whose name a callee has run.
    #[inline]
    pub fn keep_task(&mut self, task: Box<Task>) {
        self.tasks.push(task);
    }

    pub fn journal(&mut self) -> Journal {
        std::mem::take(&mut self.journal)
    }

    pub fn keep_journal(&mut self, journal: Journal) {
        if journal.room_bytes() <= ROOM_BYTES_MAX {
            self.journal = journal;
        }
    }
}
