//! A kernel's whole state, seen as a set of records.
//!
//! Storage sees only keys and values. How it layers, merges and compresses them is its own affair,
//! because the root depends on the set alone.

use std::collections::BTreeMap;
use std::fmt;

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::encoding::{append, decode_own, encode};
use crate::{BatchIndex, Fault, RootSum};

/// One piece of a kernel's state.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Record {
    /// Its name, unique in the kernel.
    pub key: Bytes,
    /// Its content or, in a delta, nothing if it was removed.
    pub value: Option<Bytes>,
}

/// The first byte of a record's key, which says what kind of record it is. Never renumber these.
#[derive(Debug, Clone, Copy)]
pub(crate) enum Section {
    Head = 0,
    Modules = 1,
    ActiveApps = 2,
    Roots = 3,
    Rows = 4,
    Timers = 5,
    Tasks = 6,
    Alarms = 7,
    RunningKeys = 8,
    KeyPages = 9,
    OpenKeyPage = 10,
    Queues = 11,
    VatTurns = 12,
    LaneTurns = 13,
    Messages = 14,
    SuspendedVats = 15,
    Streams = 16,
    Unacknowledged = 17,
    Warnings = 18,
    DeadLetters = 19,
    Stalled = 20,
    BusyVats = 21,
    Eras = 22,
    Logbook = 23,
    Quotas = 24,
    VatLimits = 25,
    Pauses = 26,
    Registry = 40,
}

/// What a record's key or value can be made from. Clones must be cheap.
pub(crate) trait Field: Clone + Serialize + DeserializeOwned + Send + 'static {}

impl<T: Clone + Serialize + DeserializeOwned + Send + 'static> Field for T {}

/// A part of the kernel's state.
pub(crate) trait Part {
    /// Hands over what has changed since the last call.
    fn checkpoint(&mut self, delta: &mut Delta);

    /// Lists all that it holds, without consulting its record of changes.
    fn list(&self, listing: &mut Listing);
}

/// One record, at the last checkpoint and now.
pub(crate) struct Change<K, V> {
    pub key: K,
    pub before: Option<V>,
    pub after: Option<V>,
}

/// What has changed since the last checkpoint. Cheap to take on the crank loop; the work is in
/// [`seal`](Self::seal), which any thread can do while the kernel runs on.
pub struct Delta {
    batch: BatchIndex,
    sections: Vec<SealSection>,
}

type SealSection = Box<dyn FnOnce(&mut RootSum, &mut Vec<Record>) + Send>;

impl Delta {
    pub(crate) fn new(batch: BatchIndex) -> Self {
        Self { batch, sections: Vec::new() }
    }

    /// The batch after which it was taken.
    pub fn batch(&self) -> BatchIndex {
        self.batch
    }

    /// Encodes the changes, in the order of their keys, and moves `sum` from the last checkpoint's
    /// records to this one's.
    pub fn seal(self, sum: &mut RootSum) -> Vec<Record> {
        let mut records = Vec::new();
        for seal_section in self.sections {
            seal_section(sum, &mut records);
        }
        // A key that was removed and then written again has two changes, and the write stands.
        records.sort_by(|a, b| (&a.key, a.value.is_none()).cmp(&(&b.key, b.value.is_none())));
        records.dedup_by(|later, earlier| later.key == earlier.key);
        records
    }

    pub(crate) fn push<K: Field, V: Field>(
        &mut self,
        section: Section,
        changes: impl Iterator<Item = Change<K, V>> + Send + 'static,
    ) {
        self.sections.push(Box::new(move |sum, records| {
            // All keys and values share one buffer, which costs less than an allocation for each.
            let (mut bytes, mut before, mut spans) = (Vec::new(), Vec::new(), Vec::new());
            for change in changes {
                let start = bytes.len();
                append(&mut bytes, &(section as u8, &change.key));
                let middle = bytes.len();
                change.after.iter().for_each(|value| append(&mut bytes, value));
                let (key, after) = bytes[start..].split_at(middle - start);
                let after = change.after.is_some().then_some(after);
                let before = change.before.as_ref().map(|value| encode(&mut before, value));
                if before == after {
                    bytes.truncate(start);
                    continue;
                }
                before.inspect(|value| sum.remove(key, value));
                after.inspect(|value| sum.add(key, value));
                spans.push((start..middle, after.map(|_| middle..bytes.len())));
            }
            let bytes = Bytes::from(bytes);
            records.extend(spans.into_iter().map(|(key, value)| Record {
                key: bytes.slice(key),
                value: value.map(|value| bytes.slice(value)),
            }));
        }));
    }
}

impl fmt::Debug for Delta {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Delta").field("batch", &self.batch).finish_non_exhaustive()
    }
}

/// Every record of a live kernel.
#[derive(Default)]
pub(crate) struct Listing(pub BTreeMap<Bytes, Bytes>);

impl Listing {
    pub fn push(&mut self, section: Section, key: &impl Serialize, value: &impl Serialize) {
        let earlier = self.0.insert(encoded(&(section as u8, key)), encoded(value));
        assert!(earlier.is_none(), "two records of {section:?} share a key");
    }
}

/// The records of a checkpoint, from which each part of a kernel takes its own.
#[derive(Default)]
pub(crate) struct Saved(BTreeMap<Option<u8>, Vec<(Bytes, Bytes)>>);

impl Saved {
    pub fn new(records: impl IntoIterator<Item = (Bytes, Bytes)>) -> Self {
        let mut saved = Self::default();
        for (key, value) in records {
            saved.0.entry(key.first().copied()).or_default().push((key, value));
        }
        saved
    }

    /// Takes one section's records, in the order of their decoded keys.
    pub fn take<K: Field + Ord, V: Field>(
        &mut self,
        section: Section,
    ) -> Result<BTreeMap<K, V>, Fault> {
        let records = self.0.remove(&Some(section as u8)).unwrap_or_default().into_iter();
        records.map(|(key, value)| Ok((decode_own(&key[1..])?, decode_own(&value)?))).collect()
    }

    /// Checks that no record is left over.
    pub fn finish(self) -> Result<(), Fault> {
        match self.0.keys().next() {
            Some(section) => Err(Fault::Damaged(format!("records of unknown kind {section:?}"))),
            None => Ok(()),
        }
    }
}

fn encoded(value: &impl Serialize) -> Bytes {
    let mut bytes = Vec::new();
    append(&mut bytes, value);
    bytes.into()
}
