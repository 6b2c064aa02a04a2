//! A kernel's log in memory, in the shape that raft-rs reads.

use std::collections::VecDeque;

use crank_kernel::BatchIndex;
use raft::eraftpb::{self, HardState, Snapshot};
use raft::{GetEntriesContext, RaftState, StorageError};

use super::wire;
use crate::{Entry, NodeId, Position};

/// The entries that are on disk, or on their way there.
///
/// Invariant: `entries` is contiguous and starts at `base.index + 1`.
pub struct Store {
    /// The last entry that was cut. It and all before it are committed, and in a majority's history.
    base: Position,
    entries: VecDeque<Entry>,
    /// The last of them, or `base`, and an index from which all have its term. Raft asks for these at every step.
    last: Position,
    last_term_since: BatchIndex,
    /// Their total size.
    bytes: u64,
    /// What raft-rs starts from. It is not kept up to date.
    initial: RaftState,
}

impl Store {
    /// A log that continues from `base` with as many of `entries` as do.
    pub fn new(base: Position, entries: Vec<Entry>, hard: HardState, me: NodeId) -> Self {
        let entries: VecDeque<_> = entries
            .into_iter()
            .filter(|entry| entry.position.index > base.index)
            .zip(base.index.0 + 1..)
            .map_while(|(entry, index)| (entry.position.index.0 == index).then_some(entry))
            .collect();
        let bytes = entries.iter().map(size).sum();
        let initial = RaftState::new(hard, wire::alone(me));
        let mut store =
            Self { base, entries, last: base, last_term_since: base.index, bytes, initial };
        store.note_last(false);
        let (base, last) = (base.index.0, store.last().index.0);
        store.initial.hard_state.commit = store.initial.hard_state.commit.clamp(base, last);
        store
    }

    pub fn base(&self) -> Position {
        self.base
    }

    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    pub fn last(&self) -> Position {
        self.last
    }

    fn note_last(&mut self, has_only_grown: bool) {
        let last = self.entries.back().map_or(self.base, |entry| entry.position);
        if last.term != std::mem::replace(&mut self.last, last).term || !has_only_grown {
            self.last_term_since = last.index;
        }
    }

    /// The entries after the given one, which must not have been cut past.
    pub fn after(&self, index: BatchIndex) -> impl DoubleEndedIterator<Item = &Entry> {
        let skip = (index.0 - self.base.index.0) as usize;
        self.entries.range(skip.min(self.entries.len())..)
    }

    /// Replaces the entries from the first of these on.
    pub fn append(&mut self, entries: &[Entry]) {
        let Some(first) = entries.first() else { return };
        let kept = (first.position.index.0 - self.base.index.0 - 1) as usize;
        assert!(kept <= self.entries.len(), "a gap in the log");
        self.bytes -= self.entries.drain(kept..).map(|entry| size(&entry)).sum::<u64>();
        self.bytes += entries.iter().map(size).sum::<u64>();
        self.entries.extend(entries.iter().cloned());
        self.note_last(first.position.index > self.last.index);
    }

    /// Puts an entry in the place of the one with its position, and says whether there is one.
    pub fn replace(&mut self, entry: Entry) -> bool {
        let Some(old) = self.entries.iter_mut().find(|old| old.position == entry.position) else {
            return false;
        };
        self.bytes = self.bytes - size(old) + size(&entry);
        *old = entry;
        true
    }

    /// Drops the entries up to and including this one.
    pub fn cut(&mut self, through: BatchIndex) {
        let count = (through.0 - self.base.index.0) as usize;
        for entry in self.entries.drain(..count) {
            self.bytes -= size(&entry);
            self.base = entry.position;
        }
    }

    /// Drops every entry, and goes on from a later base.
    pub fn skip_to(&mut self, base: Position) {
        self.entries.clear();
        (self.base, self.bytes) = (base, 0);
        self.note_last(false);
    }
}

fn size(entry: &Entry) -> u64 {
    entry.batch.len() as u64 + wire::ENTRY_OVERHEAD_BYTES
}

impl raft::Storage for Store {
    fn initial_state(&self) -> raft::Result<RaftState> {
        Ok(self.initial.clone())
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        max_bytes: impl Into<Option<u64>>,
        _: GetEntriesContext,
    ) -> raft::Result<Vec<eraftpb::Entry>> {
        if low <= self.base.index.0 {
            return Err(StorageError::Compacted.into());
        }
        let max_bytes = max_bytes.into().unwrap_or(u64::MAX);
        let mut bytes = 0;
        let wanted = self.after(BatchIndex(low - 1)).take((high - low) as usize).enumerate();
        let fitting = wanted.take_while(|(count, entry)| {
            bytes += size(entry);
            *count == 0 || bytes <= max_bytes
        });
        Ok(fitting.map(|(_, entry)| wire::to_raft_entry(entry.clone())).collect())
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        match index.checked_sub(self.base.index.0) {
            None => Err(StorageError::Compacted.into()),
            Some(_) if (self.last_term_since.0..=self.last.index.0).contains(&index) => {
                Ok(self.last.term)
            }
            Some(0) => Ok(self.base.term),
            Some(offset) => match self.entries.get(offset as usize - 1) {
                Some(entry) => Ok(entry.position.term),
                None => Err(StorageError::Unavailable.into()),
            },
        }
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.base.index.0 + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.last().index.0)
    }

    /// A snapshot carries no state. It only tells a follower where the log now starts; the follower's
    /// archive then fetches a checkpoint from whichever peer has one.
    fn snapshot(&self, _: u64, to: u64) -> raft::Result<Snapshot> {
        Ok(wire::snapshot(self.base, NodeId(to)))
    }
}
