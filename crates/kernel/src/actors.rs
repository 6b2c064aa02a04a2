//! The actors' durable state: root values, the rows of their maps, and their timers.
//!
//! An actor is nothing but its entries here, so an idle one costs its root value and one B-tree
//! entry, and a crank costs what it touches. A crank writes in place, so that its own reads and
//! scans need no overlay, and a journal takes the writes back if it fails.

use std::ops::Bound;

use crank_abi::{Address, Rows, VatId};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64;

use crate::Fault;
use crate::checkpoint::{Delta, Listing, Part, Saved, Section};
use crate::rules::RANGE_BYTES_MAX;
use crate::stored::Stored;
use crate::table::Table;

/// Names an actor or, made longer, one of its rows or timers.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
pub(crate) struct Path {
    /// The actor's slot, then a hash of its name. Most comparisons end here, and all that a slot
    /// owns lies together, ready to be moved.
    #[serde(with = "postcard::fixint::le")]
    prefix: u64,
    /// Type, id and map, each after its length; then the key.
    bytes: SmallVec<[u8; 32]>,
}

impl Path {
    pub fn of(vat: VatId, actor: Address<'_>) -> Self {
        let mut path = Self { prefix: 0, bytes: SmallVec::new() };
        path.push_name(actor.actor_type);
        path.push_name(actor.id);
        path.prefix = u64::from(vat.slot().0) << 48 | xxh3_64(&path.bytes) >> 16;
        path
    }

    pub fn row(&self, map: &str, key: &[u8]) -> Self {
        let mut path = Self { prefix: self.prefix, bytes: SmallVec::from_slice(&self.bytes) };
        path.push_name(map);
        path.bytes.extend_from_slice(key);
        path
    }

    /// The map and key of a row of the given actor.
    pub fn split(&self, actor: &Self) -> Option<(&[u8], &[u8])> {
        let (length, rest) = self.bytes[actor.bytes.len()..].split_first()?;
        rest.split_at_checked(usize::from(*length))
    }

    fn push_name(&mut self, name: &str) {
        self.bytes.push(u8::try_from(name.len()).expect("names are checked before they are used"));
        self.bytes.extend_from_slice(name.as_bytes());
    }

    /// The first path after all that start with this one.
    fn end(&self) -> Self {
        let mut end = self.clone();
        // The last byte is of a name, or the length of an empty one, and UTF-8 has no 0xff.
        *end.bytes.last_mut().expect("a path holds names") += 1;
        end
    }
}

/// By hand, since the derived code would write the bytes one at a time, for every hashed write.
impl Serialize for Path {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        (self.prefix.to_le_bytes(), serde_bytes::Bytes::new(&self.bytes)).serialize(serializer)
    }
}

/// Which kind of entry a path names.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
pub(crate) enum Shelf {
    Roots,
    Rows,
    /// When each timer that is still to be delivered is due.
    Timers,
}

/// One write of the crank under way.
pub(crate) struct Written {
    pub shelf: Shelf,
    pub path: Path,
    pub before: Option<Stored>,
    pub after: Option<Stored>,
}

pub(crate) struct Actors {
    shelves: [Table<Path, Stored>; 3],
    /// Empty between cranks.
    journal: Vec<Written>,
}

/// The rows of a map to read.
pub(crate) struct Span<'a> {
    pub map: &'a str,
    pub from: &'a [u8],
    pub until: Option<&'a [u8]>,
    pub reverse: bool,
    pub limit: u32,
}

impl Actors {
    pub fn restore(saved: &mut Saved) -> Result<Self, Fault> {
        let shelves = [
            Table::restore(Section::Roots, saved)?,
            Table::restore(Section::Rows, saved)?,
            Table::restore(Section::Timers, saved)?,
        ];
        Ok(Self { shelves, journal: Vec::new() })
    }

    pub fn get(&self, shelf: Shelf, path: &Path) -> Result<Option<&[u8]>, Fault> {
        self.shelves[shelf as usize].get(path).map(|value| Ok(&**value.read()?)).transpose()
    }

    pub fn range(&self, actor: &Path, span: &Span<'_>) -> Result<Rows<'_>, Fault> {
        let (map, from) = (actor.row(span.map, &[]), actor.row(span.map, span.from));
        let until = span.until.map_or_else(|| map.end(), |until| actor.row(span.map, until));
        let mut found = Rows::default();
        if until <= from {
            return Ok(found);
        }
        let mut rows = self.shelves[Shelf::Rows as usize].range(from..until);
        let mut bytes = 0;
        while let Some((path, value)) = if span.reverse { rows.next_back() } else { rows.next() } {
            if found.rows.len() >= span.limit as usize || bytes >= RANGE_BYTES_MAX {
                found.more = true;
                break;
            }
            bytes += path.bytes.len() + value.len();
            found.rows.push((&path.bytes[map.bytes.len()..], value.read()?));
        }
        Ok(found)
    }

    /// All of an actor's entries on one shelf.
    pub fn paths(&self, shelf: Shelf, actor: &Path) -> impl Iterator<Item = &Path> {
        let span = (Bound::Included(actor.clone()), Bound::Excluded(actor.end()));
        self.shelves[shelf as usize].range(span).map(|(path, _)| path)
    }

    /// Writes or removes a value, provisionally, and returns the one that was there.
    pub fn write(&mut self, shelf: Shelf, path: Path, value: Option<&[u8]>) -> Option<Stored> {
        let after = value.map(Stored::new);
        let before = self.shelves[shelf as usize].set(&path, after.clone());
        if before != after {
            self.journal.push(Written { shelf, path, before: before.clone(), after });
        }
        before
    }

    /// Whether the crank under way has changed anything.
    pub fn has_written(&self) -> bool {
        !self.journal.is_empty()
    }

    /// Keeps the crank's writes, and lists them.
    pub fn commit(&mut self) -> impl Iterator<Item = Written> {
        self.journal.drain(..)
    }

    pub fn roll_back(&mut self) {
        while let Some(written) = self.journal.pop() {
            self.shelves[written.shelf as usize].set(&written.path, written.before);
        }
    }

    /// For fault drills: garbles the crank's last write. Returns whether there was one.
    pub fn alter_last_write(&mut self, salt: u64) -> Result<bool, Fault> {
        let last = self.journal.iter().rfind(|written| written.shelf != Shelf::Timers);
        let Some(Written { shelf, path, after, .. }) = last else { return Ok(false) };
        let mut altered = match after {
            Some(after) => after.read()?.to_vec(),
            None => Vec::new(),
        };
        let noise = (xxh3_64(&salt.to_le_bytes()) | 1).to_le_bytes();
        altered.resize(altered.len().max(noise.len()), 0);
        altered.iter_mut().rev().zip(noise).for_each(|(byte, noise)| *byte ^= noise);
        self.write(*shelf, path.clone(), Some(&altered));
        Ok(true)
    }

    pub fn scrub(&mut self, shelf: Shelf, budget: &mut usize) -> Result<bool, Fault> {
        self.shelves[shelf as usize].scrub(budget, Stored::check)
    }
}

impl Part for Actors {
    fn checkpoint(&mut self, delta: &mut Delta) {
        self.shelves.iter_mut().for_each(|shelf| shelf.checkpoint(delta));
    }

    fn list(&self, listing: &mut Listing) {
        self.shelves.iter().for_each(|shelf| shelf.list(listing));
    }
}

#[cfg(test)]
mod tests;
