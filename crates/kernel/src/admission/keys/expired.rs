//! What stays of keys after their window.
//!
//! A UUIDv7 shows that it is too old, but any other key looks like a new one. A node finds it in its index, which is built
//! from the history. In case that history is lost, a run that had such a key leaves its own index behind, on the disk.

use std::collections::{BTreeMap, VecDeque};
use std::mem;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::run::{Packed, Prefix, RunIndex};
use crate::checkpoint::changes::Register;
use crate::checkpoint::{Delta, Listing, Saved, Section};
use crate::{BatchIndex, Fault, Files, Hash};

/// Whether a key was used before, as far as a kernel can tell without its history.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum PastUse {
    /// It was not.
    No,
    /// It was, or another whose digest begins with the same 32 bits.
    Likely,
    /// It is not among those that the kernel knows of, but some had expired in an earlier format, which kept nothing of them.
    Unknown,
}

pub(super) struct ExpiredRuns {
    /// By the number of each run that had a key without a date.
    indexes: BTreeMap<u64, Remnant>,
    /// How many others have expired.
    dated: Register<(), u64>,
    /// Those that the last checkpoint did not know of, each with whether it had their file.
    unsaved: Vec<(u64, bool)>,
    /// Those whose file may still be in memory.
    held: VecDeque<u64>,
}

#[derive(Clone, Serialize, Deserialize)]
struct Remnant {
    /// None of its keys ended before.
    first_batch: BatchIndex,
    index: RunIndex,
}

impl ExpiredRuns {
    /// It takes its own from the files that came as records.
    pub fn restore(saved: &mut Saved, contents: &mut BTreeMap<Hash, Bytes>) -> Result<Self, Fault> {
        let mut indexes = BTreeMap::new();
        for (key, mut remnant) in saved.take::<[u8; 8], Remnant>(Section::ExpiredKeyRuns)? {
            let file = &mut remnant.index.file;
            file.hold(contents.remove(&file.name()));
            indexes.insert(u64::from_be_bytes(key), remnant);
        }
        let dated = saved.take::<(), u64>(Section::DatedKeyRuns)?.remove(&());
        let held = indexes.iter().filter(|(_, it)| it.index.file.is_held()).map(|it| *it.0);
        Ok(Self {
            held: held.collect(),
            dated: Register::new(Section::DatedKeyRuns, (), dated),
            unsaved: Vec::new(),
            indexes,
        })
    }

    /// How many runs have expired in this format.
    pub fn len(&self) -> u64 {
        self.indexes.len() as u64 + *self.dated
    }

    pub fn count_dated(&mut self) {
        *self.dated += 1;
    }

    pub fn keep(&mut self, number: u64, run: &Packed, is_saved: bool) {
        let (first_batch, index) = (run.first_batch(), run.index().clone());
        self.indexes.insert(number, Remnant { first_batch, index });
        self.unsaved.push((number, is_saved));
        self.held.push_back(number);
    }

    /// Whether a key with this prefix may have ended by that batch. It reads the disk once for each run.
    pub fn has(
        &self,
        prefix: Prefix,
        by: BatchIndex,
        files: Option<&dyn Files>,
    ) -> Result<bool, Fault> {
        for remnant in self.indexes.values().filter(|it| it.first_batch <= by) {
            if !remnant.index.entries(prefix..=prefix, files)?.is_empty() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Frees the memory of one file that is on the disk by now.
    pub fn release_file(&mut self, files: &dyn Files) {
        let Some(number) = self.held.pop_front() else { return };
        let file = &mut self.indexes.get_mut(&number).expect("none is removed").index.file;
        if self.unsaved.iter().all(|it| it.0 != number) && files.has(file.name()) {
            file.hold(None);
        } else {
            self.held.push_back(number);
        }
    }

    pub fn checkpoint(&mut self, delta: &mut Delta) {
        self.dated.checkpoint(delta);
        let copy = |(number, has_file)| (number, self.indexes[&number].clone(), has_file);
        let added = Vec::from_iter(mem::take(&mut self.unsaved).into_iter().map(copy));
        delta.push_with(move |sealer| {
            for (number, remnant, has_file) in added {
                let (key, file) = (number.to_be_bytes(), &remnant.index.file);
                sealer.change(Section::ExpiredKeyRuns, &key, None, Some(&remnant));
                if !has_file {
                    let content = file.whole(None).expect("a file is held until it is saved");
                    sealer.file(file.name(), Some(content));
                }
            }
        });
    }

    pub fn list(&self, listing: &mut Listing, files: Option<&dyn Files>) {
        // The rest is the record of changes, and where the files lie.
        let Self { indexes, dated, unsaved: _, held: _ } = self;
        dated.list(listing);
        for (number, remnant) in indexes {
            listing.push(Section::ExpiredKeyRuns, &number.to_be_bytes(), remnant);
            remnant.index.file.list(listing, files);
        }
    }
}
