//! A kernel's whole state, seen as a set of records.
//!
//! Storage sees only keys and values. How it layers, merges and compresses them is its own affair,
//! because the root depends on the set alone.

pub mod chain;
pub mod changes;
pub mod root;
#[cfg(test)]
pub mod shadow;
pub mod transcript;

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;

use bytes::{Buf, Bytes};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::collections::encoding::{append, decode_own, encode};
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
    Careers = 2,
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
    PendingReleases = 27,
    Heirs = 28,
    LargeValues = 30,
    WriteCounters = 31,
    Recent = 35,
    RecentMarks = 36,
    Registry = 40,
    Rests = 41,
    ToldLimits = 42,
    HeardLimits = 43,
    LaneRests = 46,
    Suspects = 47,
    Feed = 50,
    FeedExtent = 51,
    Fetches = 52,
    WaitingFetches = 53,
    Jams = 70,
    JamFeeders = 71,
    JamCounts = 72,
    HeardJams = 73,
}

/// What a record's key or value can be made from. Clones must be cheap.
pub(crate) trait Field: Clone + Serialize + DeserializeOwned + Send + 'static {}

impl<T: Clone + Serialize + DeserializeOwned + Send + 'static> Field for T {}

/// A part of the kernel's state.
pub(crate) trait Part {
    /// Hands over what has changed since the last call.
    fn checkpoint(&mut self, delta: &mut Delta);

    /// Lists all that it holds, without consulting its record of changes.
    ///
    /// It must take `self` apart without `..`, so that a new field does not compile until it is put in
    /// one of three classes: listed as records, listed as [`unsaved`](Listing::unsaved), or passed over
    /// with the reason why it changes no result.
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

type SealSection = Box<dyn FnOnce(&mut Sealer<'_>) + Send>;

/// Turns changes into records, and counts them into the root.
pub(crate) struct Sealer<'a> {
    sum: &'a mut RootSum,
    /// All keys and values share one buffer, which costs less than an allocation for each.
    bytes: Vec<u8>,
    spans: Vec<(Range<usize>, Option<Range<usize>>)>,
    scratch: Vec<u8>,
}

impl Sealer<'_> {
    pub fn change<V: Serialize>(
        &mut self,
        section: Section,
        key: &impl Serialize,
        before: Option<V>,
        after: Option<V>,
    ) {
        let Self { sum, bytes, spans, scratch } = self;
        let start = bytes.len();
        append(bytes, &(section as u8, key));
        let middle = bytes.len();
        after.iter().for_each(|value| append(bytes, value));
        let (key, value) = bytes[start..].split_at(middle - start);
        let (before, after) = (before.map(|it| encode(scratch, &it)), after.map(|_| value));
        if before == after {
            return bytes.truncate(start);
        }
        before.inspect(|value| sum.remove(key, value));
        after.inspect(|value| sum.add(key, value));
        spans.push((start..middle, after.map(|_| middle..bytes.len())));
    }
}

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
        let sealer = self.encode(sum);
        let bytes = Bytes::from(sealer.bytes);
        let record = |(key, value): (_, Option<_>)| Record {
            key: bytes.slice(key),
            value: value.map(|value| bytes.slice(value)),
        };
        let mut records: Vec<_> = sealer.spans.into_iter().map(record).collect();
        // A key that was removed and then written again has two changes, and the write stands.
        records.sort_by(|a, b| (&a.key, a.value.is_none()).cmp(&(&b.key, b.value.is_none())));
        records.dedup_by(|later, earlier| later.key == earlier.key);
        records
    }

    /// Only moves `sum`, for one who wants the root and not the records.
    pub fn add_to(self, sum: &mut RootSum) {
        self.encode(sum);
    }

    fn encode(self, sum: &mut RootSum) -> Sealer<'_> {
        let mut sealer = Sealer { sum, bytes: Vec::new(), spans: Vec::new(), scratch: Vec::new() };
        self.sections.into_iter().for_each(|seal_section| seal_section(&mut sealer));
        sealer
    }

    pub(crate) fn push<K: Field, V: Field>(
        &mut self,
        section: Section,
        changes: impl Iterator<Item = Change<K, V>> + Send + 'static,
    ) {
        self.push_with(move |sealer| {
            changes.for_each(|it| sealer.change(section, &it.key, it.before, it.after));
        });
    }

    /// Leaves even the finding of some changes to the thread that seals.
    pub(crate) fn push_with(&mut self, seal: impl FnOnce(&mut Sealer<'_>) + Send + 'static) {
        self.sections.push(Box::new(seal));
    }
}

impl fmt::Debug for Delta {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Delta").field("batch", &self.batch).finish_non_exhaustive()
    }
}

/// Every record of a live kernel.
#[derive(Default)]
pub(crate) struct Listing {
    pub records: BTreeMap<Bytes, Bytes>,
    /// The name and value of all that is kept beside the records, if that is wanted.
    pub unsaved: Option<Vec<String>>,
}

impl Listing {
    pub fn push(&mut self, section: Section, key: &impl Serialize, value: &impl Serialize) {
        let earlier = self.records.insert(encoded(&(section as u8, key)), encoded(value));
        assert!(earlier.is_none(), "two records of {section:?} share a key");
    }

    /// Lists a value that is derived from the records, or that must be empty between batches. Either way
    /// a restored kernel must have the same.
    pub fn unsaved<T: fmt::Debug>(&mut self, name: &str, value: impl FnOnce() -> T) {
        if let Some(unsaved) = &mut self.unsaved {
            unsaved.push(format!("{name} is {:?}", value()));
        }
    }
}

/// The records of a checkpoint, from which each part of a kernel takes its own.
#[derive(Default)]
pub(crate) struct Saved(BTreeMap<Option<u8>, Vec<(Bytes, Bytes)>>);

/// The key or the value of a saved record.
pub(crate) struct Encoded(Bytes);

impl Encoded {
    pub fn decode<'a, T: Deserialize<'a>>(&'a self) -> Result<T, Fault> {
        decode_own(&self.0)
    }
}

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
        self.each(section).map(|(key, value)| Ok((key.decode()?, value.decode()?))).collect()
    }

    /// Takes them as they lie, for a part that has no use for a sorted copy.
    pub fn each(&mut self, section: Section) -> impl Iterator<Item = (Encoded, Encoded)> + use<> {
        let records = self.0.remove(&Some(section as u8)).unwrap_or_default().into_iter();
        records.map(|(mut key, value)| {
            key.advance(1);
            (Encoded(key), Encoded(value))
        })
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
