//! The members that a log names.
//!
//! They take effect as soon as their entry is in the log, committed or not, as in the Raft paper. So they
//! are a function of the log alone, which is what lets a witness say who they are.

use std::sync::Arc;

use crank_kernel::{Batch, BatchIndex};

use crate::{Entry, Members, Position};

/// Invariant: `changes` rise, and each is in the log.
pub struct Roll {
    /// The members where the log starts.
    base: Arc<Members>,
    changes: Vec<Change>,
}

pub type Change = (Position, Arc<Members>);

/// The members that these entries name.
pub fn named_in<'a>(entries: impl IntoIterator<Item = &'a Entry>) -> Vec<Change> {
    let named = entries.into_iter().filter_map(|entry| {
        let members = Batch::members_in(&entry.batch).filter(Members::is_sound)?;
        Some((entry.position, Arc::new(members)))
    });
    named.collect()
}

impl Roll {
    pub fn new(base: Arc<Members>) -> Self {
        Self { base, changes: Vec::new() }
    }

    pub fn base(&self) -> &Arc<Members> {
        &self.base
    }

    pub fn latest(&self) -> &Arc<Members> {
        self.changes.last().map_or(&self.base, |(_, members)| members)
    }

    pub fn at(&self, index: BatchIndex) -> &Arc<Members> {
        let change = self.changes.iter().rfind(|(at, _)| at.index <= index);
        change.map_or(&self.base, |(_, members)| members)
    }

    pub fn rebase(&mut self, base: Arc<Members>) {
        self.base = base;
    }

    /// Follows the log through an append, which may have replaced entries or been refused.
    pub fn follow(&mut self, offered: Vec<Change>, holds: impl Fn(Position) -> bool) {
        while self.changes.pop_if(|(at, _)| !holds(*at)).is_some() {}
        for (at, members) in offered {
            let is_later = self.changes.last().is_none_or(|(last, _)| last.index < at.index);
            if is_later && holds(at) && members != *self.latest() {
                self.changes.push((at, members));
            }
        }
    }

    pub fn cut(&mut self, through: BatchIndex) {
        self.base = Arc::clone(self.at(through));
        self.changes.retain(|(at, _)| at.index > through);
    }
}
