//! A machine's log: what is synced, and what only hopes to be.

use std::collections::{BTreeMap, VecDeque};
use std::fmt;

use crank_kernel::{BatchIndex, KernelId};
use crank_node::{Entry, SavedLog, Write};

/// The log of all of a node's replicas.
///
/// It stands where the real log's checksums have done their work: a write is there whole or not at
/// all, and a torn tail shows as the loss of the last few unsynced writes.
#[derive(Default)]
pub(crate) struct Log {
    /// What survives a loss of power.
    pub synced: BTreeMap<KernelId, SavedLog>,
    /// What does not, oldest first.
    pub unsynced: VecDeque<Write>,
}

impl Log {
    /// An entry that is synced.
    pub fn read(&self, kernel: KernelId, index: BatchIndex) -> Option<Entry> {
        self.synced.get(&kernel)?.entries.iter().find(|it| it.position.index == index).cloned()
    }

    /// Makes the oldest unsynced write durable, and returns it.
    pub fn sync_one(&mut self) -> Option<Write> {
        let write = self.unsynced.pop_front()?;
        let log = self.synced.entry(write.kernel).or_default();
        if write.clear {
            log.entries.clear();
        }
        if let Some(cut) = write.cut {
            log.entries.retain(|entry| entry.position.index > cut);
        }
        if let Some(first) = write.entries.first() {
            log.entries.retain(|entry| entry.position.index < first.position.index);
        }
        for entry in &write.entries {
            let (index, last) = (entry.position.index, log.entries.last());
            let follows = last.is_none_or(|last| last.position.index.next() == index);
            assert!(follows, "a write leaves a gap before {index} in kernel {}", write.kernel);
            log.entries.push(entry.clone());
        }
        log.label = Some(write.label.clone());
        // From here on it is for the replica's own label to remember the damage.
        log.damaged = false;
        Some(write)
    }
}

/// Prints a write without its bytes.
pub(crate) struct Outline<'a>(pub &'a Write);

impl fmt::Display for Outline<'_> {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Write { id, kernel, clear, cut, entries, .. } = self.0;
        write!(out, "k{kernel} Write {}{}", id.0, if *clear { " clear" } else { "" })?;
        cut.iter().try_for_each(|cut| write!(out, " cut {cut}"))?;
        entries.iter().try_for_each(|Entry { position, batch }| {
            write!(out, " {}@t{} ({} B)", position.index, position.term, batch.len())
        })
    }
}
