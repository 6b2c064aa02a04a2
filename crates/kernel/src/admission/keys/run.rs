//! A run: some thousands of finished keys in two files, which never change and are dropped whole.
//!
//! One file holds their pages as they were, so keys still share their outcomes and receipts. The other is an index of
//! those, sorted by digest. To find a key takes one block of each.

use std::ops::RangeInclusive;
use std::sync::{Arc, OnceLock};

use serde::{Deserialize, Serialize};

use super::Page;
use super::file::File;
use crate::checkpoint::stored::Stored;
use crate::collections::format_7;
use crate::{BatchIndex, Fault, Files, KeyDigest, Time};

/// An entry of the index is a prefix and the place of its page.
const ENTRY_BYTES: usize = 6;
const BLOCK_ENTRIES: usize = 4096 / ENTRY_BYTES;

/// The first four bytes of a key's digest.
pub(super) type Prefix = u32;

pub(super) fn prefix(KeyDigest([a, b, c, d, ..]): KeyDigest) -> Prefix {
    Prefix::from_be_bytes([a, b, c, d])
}

/// Which of the two it is depends on the thread that seals checkpoints, and changes no result.
#[derive(Clone)]
pub(super) enum Run {
    Draft(Arc<Draft>),
    Packed(Arc<Packed>),
}

/// Packing takes a millisecond or more, so it is left to the first who needs the files. As a rule that is the thread that seals.
pub(super) struct Draft {
    number: u64,
    first_page: u64,
    pages: Vec<Page>,
    packed: OnceLock<Arc<Packed>>,
}

/// A run's record.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Packed {
    /// These two are the latest of its pages'.
    latest: Time,
    newest_made: Option<Time>,
    pages: File,
    index: RunIndex,
    /// The batch in which its first key ended, or 0.
    #[serde(deserialize_with = "format_7::added")]
    first_batch: BatchIndex,
    /// Whether all of its keys are known to be UUIDv7s.
    #[serde(deserialize_with = "format_7::added")]
    is_dated: bool,
}

/// The prefixes of a run's keys, in order, each with the place of its page.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct RunIndex {
    pub file: File,
    /// The first prefix in each block.
    fences: Vec<Prefix>,
}

impl Run {
    pub fn new(number: u64, first_page: u64, pages: Vec<Page>) -> Self {
        Self::Draft(Arc::new(Draft { number, first_page, pages, packed: OnceLock::new() }))
    }

    pub fn latest(&self) -> Time {
        match self {
            Self::Draft(draft) => draft.latest(),
            Self::Packed(packed) => packed.latest,
        }
    }

    /// Whether all of its keys are known to be UUIDv7s.
    pub fn is_dated(&self) -> bool {
        match self {
            Self::Draft(draft) => draft.is_dated(),
            Self::Packed(packed) => packed.is_dated,
        }
    }

    /// The number of its first page, while it is a draft.
    pub fn first_page(&self) -> Option<u64> {
        if let Self::Draft(draft) = self { Some(draft.first_page) } else { None }
    }

    pub fn packed(&self) -> &Arc<Packed> {
        match self {
            Self::Draft(draft) => draft.packed.get_or_init(|| Arc::new(draft.pack())),
            Self::Packed(packed) => packed,
        }
    }

    /// The same, if that takes no work.
    pub fn if_packed(&self) -> Option<&Arc<Packed>> {
        match self {
            Self::Draft(draft) => draft.packed.get(),
            Self::Packed(packed) => Some(packed),
        }
    }
}

impl Draft {
    fn latest(&self) -> Time {
        self.pages.iter().map(|page| page.latest).max().unwrap_or_default()
    }

    fn is_dated(&self) -> bool {
        self.pages.iter().all(|page| page.is_dated)
    }

    fn pack(&self) -> Packed {
        let mut entries = Vec::with_capacity(128 * self.pages.len());
        let contents = self.pages.iter().map(|page| page.items.unchecked());
        // The copy comes first, so that a bit which has flipped by then is found.
        let pages = File::new(*b"CWKP", self.number, contents);
        for (place, page) in (0_u16..).zip(&self.pages) {
            let add = |key| entries.push(u64::from(prefix(key)) << 16 | u64::from(place));
            page.items().each_key(add).expect("a page of keys that is damaged must not be saved");
        }
        entries.sort_unstable();
        let mut index = Vec::with_capacity(ENTRY_BYTES * entries.len());
        entries.iter().for_each(|entry| index.extend_from_slice(&entry.to_be_bytes()[2..]));
        Packed {
            latest: self.latest(),
            newest_made: self.pages.iter().filter_map(|page| page.newest_made).max(),
            pages,
            index: RunIndex {
                file: File::new(*b"CWKI", self.number, index.chunks(BLOCK_ENTRIES * ENTRY_BYTES)),
                fences: entries
                    .iter()
                    .step_by(BLOCK_ENTRIES)
                    .map(|it| (it >> 16) as Prefix)
                    .collect(),
            },
            first_batch: self
                .pages
                .first()
                .and_then(|it| it.items().first_batch())
                .unwrap_or_default(),
            is_dated: self.is_dated(),
        }
    }
}

impl Packed {
    pub fn newest_made(&self) -> Option<Time> {
        self.newest_made
    }

    pub fn files(&self) -> [&File; 2] {
        [&self.pages, &self.index.file]
    }

    pub fn files_mut(&mut self) -> [&mut File; 2] {
        [&mut self.pages, &mut self.index.file]
    }

    pub fn first_batch(&self) -> BatchIndex {
        self.first_batch
    }

    pub fn index(&self) -> &RunIndex {
        &self.index
    }

    pub fn page(&self, place: u16, files: Option<&dyn Files>) -> Result<Stored, Fault> {
        let place = usize::from(place);
        self.pages.read(place..place + 1, files).map(|items| Stored::new(&items[..]))
    }
}

impl RunIndex {
    /// Its keys' prefixes within a range, in order, each with the place of its page.
    pub fn entries(
        &self,
        wanted: RangeInclusive<Prefix>,
        files: Option<&dyn Files>,
    ) -> Result<Vec<(Prefix, u16)>, Fault> {
        let first = self.fences.partition_point(|fence| fence < wanted.start()).saturating_sub(1);
        let end = self.fences.partition_point(|fence| fence <= wanted.end());
        let blocks = self.file.read(first..end, files)?;
        let decode = |&[a, b, c, d, high, low]: &[u8; ENTRY_BYTES]| {
            (Prefix::from_be_bytes([a, b, c, d]), u16::from_be_bytes([high, low]))
        };
        let entries = blocks.as_chunks().0;
        let entries = &entries[..entries.partition_point(|it| decode(it).0 <= *wanted.end())];
        let entries = &entries[entries.partition_point(|it| decode(it).0 < *wanted.start())..];
        Ok(entries.iter().map(decode).collect())
    }
}
