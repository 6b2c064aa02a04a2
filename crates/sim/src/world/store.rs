//! The files under one archive.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use crank_kernel::BatchIndex;
use crank_storage::segment::Span;
use crank_storage::{Store, StoreError};
use parking_lot::{Mutex, MutexGuard};

use crate::Chance;

/// A store in memory that fills up, rots, and loses power between any two steps.
#[derive(Default)]
pub(crate) struct FaultyStore(Mutex<Folder>);

/// What a [`FaultyStore`] holds, and how it is doing.
#[derive(Default)]
pub(crate) struct Folder {
    pub files: Files,
    /// How many more files fit.
    pub room: u64,
    /// The power fails once so many more changes have been made.
    pub tripwire: Option<u64>,
    /// How many changes there have been.
    pub changes: u64,
    /// Nobody syncs a deletion, so these may come back. The next `put` syncs the folder.
    deleted: Vec<(String, Bytes)>,
}

/// The part that a copy of the disk has.
#[derive(Clone, Default)]
pub(crate) struct Files {
    contents: BTreeMap<String, Bytes>,
    /// Those that are not as they were written, and must be mended.
    rotten: BTreeSet<String>,
}

impl FaultyStore {
    pub fn folder(&self) -> MutexGuard<'_, Folder> {
        self.0.lock()
    }

    /// How far its segments would reach without a gap, if it had this one too.
    pub fn history_across(&self, gap: Span) -> BatchIndex {
        let folder = self.folder();
        let spans = folder.files.contents.keys().filter_map(|name| Span::parse(name));
        let spans: BTreeSet<_> = spans.chain([gap]).collect();
        let extend = |end: BatchIndex, it: Span| if it.first == end.next() { it.last } else { end };
        spans.into_iter().fold(BatchIndex(0), extend)
    }

    fn powered(&self) -> Result<MutexGuard<'_, Folder>, StoreError> {
        let folder = self.folder();
        if folder.tripwire == Some(0) {
            return Err(StoreError::Failed("the power has failed".to_owned()));
        }
        Ok(folder)
    }
}

impl Store for FaultyStore {
    fn put(&self, name: &str, content: Bytes) -> Result<(), StoreError> {
        let mut folder = self.powered()?;
        folder.room = folder.room.checked_sub(1).ok_or(StoreError::Full)?;
        folder.files.contents.insert(name.to_owned(), content);
        folder.deleted.clear();
        folder.changed(name);
        Ok(())
    }

    fn get(&self, name: &str) -> Result<Option<Bytes>, StoreError> {
        Ok(self.powered()?.files.contents.get(name).cloned())
    }

    fn list(&self, folder: &str) -> Result<Vec<String>, StoreError> {
        let (prefix, held) = (format!("{folder}/"), self.powered()?);
        Ok(held.files.contents.keys().filter(|name| name.starts_with(&prefix)).cloned().collect())
    }

    fn delete(&self, name: &str) -> Result<(), StoreError> {
        let mut folder = self.powered()?;
        if let Some(file) = folder.files.contents.remove_entry(name) {
            if !folder.files.rotten.contains(name) {
                folder.deleted.push(file);
            }
            folder.changed(name);
        }
        Ok(())
    }
}

impl Folder {
    /// Brings back some of the files whose deletion was not synced. True if any came back.
    pub fn lose_power(&mut self, chance: &mut Chance) -> bool {
        let before = self.files.contents.len();
        self.files.contents.extend(self.deleted.drain(..).filter(|_| chance.one_in(2)));
        self.files.contents.len() > before
    }

    /// Swaps all the files for others.
    pub fn replace(&mut self, files: Files) {
        self.files = files;
        self.deleted.clear();
    }

    fn changed(&mut self, name: &str) {
        self.files.rotten.remove(name);
        self.changes += 1;
        self.tripwire = self.tripwire.map(|steps| steps - 1);
    }
}

impl Files {
    /// Flips a bit in one of some files, or cuts it short. Returns its name, if there was any.
    pub fn rot(&mut self, chance: &mut Chance, among: impl Fn(&str) -> bool) -> Option<String> {
        let sound = self.contents.iter().filter(|(name, _)| !self.rotten.contains(*name));
        let sound: Vec<_> =
            sound.filter(|(name, content)| among(name) && !content.is_empty()).collect();
        let (name, content) = (!sound.is_empty()).then(|| chance.pick(&sound))?;
        let (name, mut content) = (name.clone(), content.to_vec());
        // Headers are where the lengths and names are, so they get more than their share.
        let place = chance.scale(1..=content.len() as u64) as usize - 1;
        if chance.one_in(5) {
            content.truncate(place);
        } else {
            content[place] ^= 1 << chance.between(0..=7);
        }
        self.contents.insert(name.clone(), content.into());
        // What was set aside is only kept for an operator. No replica reads it, and no peer has a copy.
        if !name.starts_with("given-up/") || name.ends_with("-unreadable") {
            self.rotten.insert(name.clone());
        }
        Some(name)
    }

    /// The files that have rotted, and were neither written again nor deleted.
    pub fn rotten(&self) -> &BTreeSet<String> {
        &self.rotten
    }
}
