//! A kernel's whole state, seen as a set of records.
//!
//! Storage sees only keys and values. How it layers, merges and compresses them is its own affair,
//! because the root depends on the set alone.

pub mod chain;
pub mod changes;
mod delta;
pub mod files;
pub mod root;
#[cfg(test)]
pub mod shadow;
pub mod stored;
pub mod table;

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;

pub(crate) use self::delta::Sealer;
pub use self::delta::{Delta, Records};
use crate::api::fault::decode_own;
use crate::collections::encoding::append;
use crate::{Fault, Files, Hash, file_name};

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
    Actors = 3,
    Tasks = 6,
    Alarms = 7,
    RunningKeys = 8,
    KeyPages = 9,
    OpenKeyPage = 10,
    KeyRuns = 100,
    NextKeyRun = 101,
    KeyCharges = 102,
    Files = 103,
    ExpiredKeyRuns = 104,
    DatedKeyRuns = 105,
    Queues = 11,
    VatTurns = 12,
    LaneTurns = 13,
    Messages = 14,
    SuspendedVats = 15,
    Streams = 16,
    Unacknowledged = 17,
    DeadLetters = 19,
    Stalled = 20,
    Restores = 21,
    GivenTurns = 230,
    AwaitedTurns = 231,
    Recalled = 232,
    Imbalance = 65,
    Logbook = 23,
    Quotas = 24,
    VatLimits = 25,
    Pauses = 26,
    PendingReleases = 27,
    Heirs = 28,

    WriteCounters = 31,
    Lives = 120,
    FailedUndoPremises = 121,
    Retries = 122,
    DestroyedSinceSwitch = 123,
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
    Budget = 200,
    Liveness = 201,
    WokenRoots = 202,
    RunningRestarts = 203,
    Followers = 204,
    FollowersOfRights = 205,
    HeldUpAt = 206,
    ToldFull = 75,
    Blamed = 76,
    HeardFull = 77,
    Footprints = 150,
    Restraints = 151,
    Conditions = 110,
    RequestCancels = 111,
    TaskCancels = 112,
    DroppedCalls = 113,
    HomeLanes = 220,
    ForwardedRequests = 114,
    AgreedCalls = 115,
    AsideMessages = 140,
    AsideReasons = 141,
    Ceilings = 165,
    Transactions = 170,
    LogicalClock = 171,
    BlockedLanes = 172,
    TimesAhead = 173,
    Flushes = 178,
    Crowds = 179,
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
pub(crate) struct Saved {
    sections: BTreeMap<Option<u8>, Vec<Encoded>>,
    /// Where the files are that are not among them.
    files: Option<Arc<dyn Files>>,
}

/// The length of a key, and that key and its value end to end.
type Encoded = (usize, Box<[u8]>);

impl Saved {
    #[cfg(test)]
    pub fn new(records: impl IntoIterator<Item = (Bytes, Bytes)>) -> Self {
        let mut saved = Self::default();
        records.into_iter().for_each(|(key, value)| saved.add(&key, &value));
        saved
    }

    pub fn with_files(files: Arc<dyn Files>) -> Self {
        Self { files: Some(files), ..Self::default() }
    }

    pub fn files(&self) -> Option<Arc<dyn Files>> {
        self.files.clone()
    }

    pub fn add(&mut self, key: &[u8], value: &[u8]) {
        let section = self.sections.entry(key.first().copied()).or_default();
        section.push((key.len(), [key, value].concat().into()));
    }

    /// Takes one section's records, in the order of their decoded keys. Each is freed as it is decoded.
    pub fn take<K: Field + Ord, V: Field>(
        &mut self,
        section: Section,
    ) -> Result<BTreeMap<K, V>, Fault> {
        let decode = |(key_bytes, record): Encoded| {
            Ok((decode_own(&record[1..key_bytes])?, decode_own(&record[key_bytes..])?))
        };
        self.sections
            .remove(&Some(section as u8))
            .unwrap_or_default()
            .into_iter()
            .map(decode)
            .collect()
    }

    /// Takes the files that came as records. The root covers only their names.
    pub fn take_files(&mut self) -> Result<BTreeMap<Hash, Bytes>, Fault> {
        let check = |(key_bytes, record): Encoded| {
            let name = Hash::of(&record[key_bytes..]);
            if file_name(&record[..key_bytes]) != Some(name) {
                return Err(Fault::Damaged("a file does not match its name".into()));
            }
            Ok((name, Bytes::from(record).slice(key_bytes..)))
        };
        let records = self.sections.remove(&Some(Section::Files as u8));
        records.into_iter().flatten().map(check).collect()
    }

    /// Checks that no record is left over.
    pub fn finish(self) -> Result<(), Fault> {
        match self.sections.keys().next() {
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
