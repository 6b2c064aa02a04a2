//! What has come into a part and gone out of it, so that it can be run again from its beginning.
//!
//! When control leaves a kernel, all that the part has done is rolled back.
//! When control returns it runs again, and takes the earlier replies from here. The store thus holds only what is committed.
//! A long transaction also notes here how far it has got, and goes on from there.

use crank_abi::{Location, TimerId};
use serde::{Deserialize, Serialize};

use crate::Fault;
use crate::checkpoint::stored::Stored;
use crate::collections::format_7;
use crate::collections::prefetch::prefetch;
use crate::escrow::Refusal;
use crate::messages::message::{Letter, Message};
use crate::messages::txn::Calls;
use crate::txn::progress::Progress;
use crate::txn::time::Pass;

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Tape {
    entries: Vec<Entry>,
    /// By the number of the ask, with a hash of what was asked.
    pins: Vec<(u32, u64, Pin)>,
    bytes: u64,
    #[serde(deserialize_with = "format_7::added")]
    progress: Option<Box<Progress>>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) enum Entry {
    /// Calls or replies.
    Arrived(Message),
    /// The same went out. A rerun must come to these very bytes.
    Left(Stored),
    /// Only at the start of a root's.
    Pass(Box<Pass>),
}

/// An answer that no lock keeps from changing, and that a rerun must get again.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub(crate) enum Pin {
    Location(Location),
    Timer(TimerId),
    /// A branch has left a change to its home, and has asked for rights to the assets in these places.
    AskedHome(Option<Vec<usize>>),
    /// With the amounts that would have been needed.
    Refused(Box<(Refusal, Vec<(String, i64)>)>),
    /// The same, where that [has taken no lock](crate::crank::txn::refusal_order).
    RefusedWithoutLock(Box<(Refusal, Vec<(String, i64)>)>),
    /// A home could not show that a change's funds were there by its deadline.
    Late,
}

impl Tape {
    pub fn len(&self) -> usize {
        self.entries.len()
    }

    /// Whether nothing of its attempt must stay as it is.
    #[inline(always)]
    pub fn is_blank(&self) -> bool {
        self.entries.is_empty() && self.progress.is_none()
    }

    pub fn capacity(&self) -> usize {
        self.entries.capacity().max(self.pins.capacity())
    }

    /// About how much memory it takes.
    pub fn bytes(&self) -> u64 {
        let progress = self.progress.as_ref().map_or(0, |it| it.bytes());
        self.bytes + progress + (size_of::<(u32, u64, Pin)>() * self.pins.len()) as u64
    }

    pub fn get(&self, place: usize) -> Option<&Entry> {
        self.entries.get(place)
    }

    pub fn push(&mut self, entry: Entry) {
        self.bytes += (size_of::<Entry>() + entry.stored().map_or(0, Stored::len)) as u64;
        self.entries.push(entry);
    }

    /// The message with which control first came here.
    pub fn first_arrival(&self) -> Option<&Message> {
        if let Entry::Arrived(message) = self.entries.first()? { Some(message) } else { None }
    }

    /// What a root has left of its earlier passes, if it has made any.
    #[inline]
    pub fn pass(&self) -> Option<&Pass> {
        if let Entry::Pass(pass) = self.entries.first()? { Some(pass) } else { None }
    }

    /// Whether control has last come here with calls.
    pub fn ends_in_calls(&self) -> bool {
        let Some(Entry::Arrived(last)) = self.entries.last() else { return false };
        Letter::txn_message(last.letter.unchecked()).is_some_and(Calls::is_in)
    }

    #[inline]
    pub fn has_pin(&self, ask: u32) -> bool {
        self.pins.binary_search_by_key(&ask, |it| it.0).is_ok()
    }

    pub fn pinned(&self, ask: u32, what: u64) -> Option<&Pin> {
        let place = self.pins.binary_search_by_key(&ask, |it| it.0).ok()?;
        Some(&self.pins[place]).filter(|it| it.1 == what).map(|it| &it.2)
    }

    #[inline(always)]
    pub fn pin(&mut self, ask: u32, what: u64, pin: Pin) {
        match self.pins.binary_search_by_key(&ask, |it| it.0) {
            Ok(place) => self.pins[place] = (ask, what, pin),
            Err(place) if place == self.pins.len() => self.pins.push((ask, what, pin)),
            Err(place) => self.pins.insert(place, (ask, what, pin)),
        }
    }

    /// Forgets everything, but keeps its room.
    pub fn clear(&mut self) {
        self.entries.clear();
        self.pins.clear();
        (self.bytes, self.progress) = (0, None);
    }

    pub fn has_progress(&self) -> bool {
        self.progress.is_some()
    }

    pub fn keep_progress(&mut self, progress: Progress) {
        self.progress = Some(progress.into());
    }

    pub fn take_progress(&mut self) -> Option<Progress> {
        self.progress.take().map(|it| *it)
    }

    pub fn prefetch(&self) {
        prefetch(&self.entries[..]);
        prefetch(&self.pins[..]);
    }

    /// Then the first few of its messages.
    pub fn prefetch_entries(&self) {
        self.entries.iter().take(4).filter_map(Entry::stored).for_each(Stored::prefetch);
    }

    pub fn check(&self) -> Result<(), Fault> {
        self.entries.iter().filter_map(Entry::stored).try_for_each(Stored::check)
    }
}

impl Entry {
    fn stored(&self) -> Option<&Stored> {
        match self {
            Self::Arrived(Message { letter: stored, .. }) | Self::Left(stored) => Some(stored),
            Self::Pass(_) => None,
        }
    }
}
