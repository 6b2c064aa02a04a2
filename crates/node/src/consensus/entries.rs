//! The entries of the log in memory: reading them, and putting an intact copy in the place of a damaged one.

use std::sync::Arc;

use crank_kernel::BatchIndex;

use super::Consensus;
use super::roll::{self, Roll};
use crate::{Entry, Position};

impl Consensus {
    /// The entries after one index and up to another, as of the last [`advance`](Self::advance).
    pub fn entries(&self, after: BatchIndex, through: BatchIndex) -> impl Iterator<Item = &Entry> {
        self.raw.store().after(after).take_while(move |entry| entry.position.index <= through)
    }

    /// The last entry that is not the empty one of an election, or else the last that was cut.
    pub fn last_with_work(&self) -> BatchIndex {
        let last = self.raw.store().after(self.base()).rfind(|entry| !entry.batch.is_empty());
        last.map_or(self.base(), |entry| entry.position.index)
    }

    /// The entry at a position, as of the last [`advance`](Self::advance).
    pub fn entry(&self, at: Position) -> Option<&Entry> {
        self.raw.store().after(self.base()).find(|entry| entry.position == at)
    }

    /// Replaces a damaged entry with an intact copy.
    pub fn mend(&mut self, entry: Entry) {
        // The roll is made again from the store, which must have every entry. If not, it is asked for again.
        let log = &self.raw.raft.raft_log;
        let is_stored = log.unstable_entries().is_empty() && log.unstable_snapshot().is_none();
        if is_stored && self.raw.mut_store().replace(entry) {
            // An entry that was damaged when the log was read has named no members until now.
            let named = roll::named_in(self.raw.store().after(self.base()));
            self.roll = Roll::new(Arc::clone(self.roll.base()));
            self.roll.follow(named, |_| true);
            self.track_members();
        }
    }

    /// As a drill, flips a bit of one of the last few batches.
    pub fn flip(&mut self, back: usize, bit: usize) {
        let entries: Vec<_> = self.raw.store().after(self.base()).collect();
        let mut full = entries.into_iter().rev().filter(|entry| !entry.batch.is_empty());
        let Some(Entry { position, batch }) = full.nth(back).cloned() else { return };
        let mut bytes = batch.to_vec();
        bytes[bit / 8 % batch.len()] ^= 1 << (bit % 8);
        self.raw.mut_store().replace(Entry { position, batch: bytes.into() });
    }
}
