//! The actors' durable state: root values, the rows of their maps, and their timers.
//!
//! An actor is nothing but its entries here, so an idle one costs its root value and one entry of a
//! hash table, and a crank costs what it touches. A crank writes in place, so that its own reads and
//! scans need no overlay, and a journal takes the writes back if it fails.

mod rows;

use crank_abi::{Address, TimerId, VatId};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

pub(crate) use self::rows::RowName;
use self::rows::Rows;
use crate::Fault;
use crate::checkpoint::{Delta, Listing, Part, Saved, Section};
use crate::name::Name;
use crate::rules::RANGE_BYTES_MAX;
use crate::stored::Stored;
use crate::table::{HashedTable, Table};

/// An actor's slot, which tells whose records must move with it; its type after its length; its id.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct ActorName(Name);

impl ActorName {
    pub fn new(vat: VatId, Address { actor_type, id }: Address<'_>) -> Self {
        let [high, low] = vat.slot().0.to_be_bytes();
        let length =
            u8::try_from(actor_type.len()).expect("names are checked before they are used");
        Self(Name::of([&[high, low, length], actor_type.as_bytes(), id.as_bytes()]))
    }
}

/// Where an actor keeps one value.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Place {
    Root,
    Row(RowName),
    /// Holds when the timer is due, for as long as it is still to be delivered.
    Timer(TimerId),
}

/// One write of the crank under way.
pub(crate) struct Written {
    pub actor: ActorName,
    pub place: Place,
    pub before: Option<Stored>,
    pub after: Option<Stored>,
}

pub(crate) struct Actors {
    roots: HashedTable<ActorName, Stored>,
    rows: Rows,
    timers: Table<(ActorName, TimerId), Stored>,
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
        Ok(Self {
            roots: HashedTable::restore(Section::Roots, saved)?,
            rows: Rows::restore(saved)?,
            timers: Table::restore(Section::Timers, saved)?,
            journal: Vec::new(),
        })
    }

    pub fn root(&self, actor: &ActorName) -> Result<Option<&[u8]>, Fault> {
        self.roots.get(actor).map(|value| Ok(&**value.read()?)).transpose()
    }

    pub fn row(&self, actor: &ActorName, row: &RowName) -> Result<Option<&[u8]>, Fault> {
        self.rows.get(actor, row).map(|value| Ok(&**value.read()?)).transpose()
    }

    pub fn range(&self, actor: &ActorName, span: &Span<'_>) -> Result<crank_abi::Rows<'_>, Fault> {
        let row = |key| RowName::new(span.map, key);
        let (from, until) =
            (row(span.from), span.until.map_or_else(|| RowName::end_of(span.map), row));
        let mut found = crank_abi::Rows::default();
        if until <= from {
            return Ok(found);
        }
        let (mut rows, mut bytes) = (self.rows.range(actor, from..until), 0);
        while let Some((row, value)) = if span.reverse { rows.next_back() } else { rows.next() } {
            if found.rows.len() >= span.limit as usize || bytes >= RANGE_BYTES_MAX {
                found.more = true;
                break;
            }
            let (_, key) = row.map_and_key();
            bytes += key.len() + value.len();
            found.rows.push((key, value.read()?));
        }
        Ok(found)
    }

    /// Where an actor has rows and timers.
    pub fn places(&self, actor: &ActorName) -> impl Iterator<Item = Place> {
        let rows = self.rows.range(actor, ..).map(|(row, _)| Place::Row(row.clone()));
        let timers = (actor.clone(), TimerId(0))..=(actor.clone(), TimerId(u64::MAX));
        rows.chain(self.timers.range(timers).map(|((_, timer), _)| Place::Timer(*timer)))
    }

    /// Writes or removes a value, provisionally. Returns the one that was there, if it differs.
    pub fn write(
        &mut self,
        actor: &ActorName,
        place: Place,
        value: Option<&[u8]>,
    ) -> Option<&Stored> {
        let after = value.map(Stored::new);
        let before = self.set(actor, &place, after.clone());
        if before == after {
            return None;
        }
        self.journal.push(Written { actor: actor.clone(), place, before, after });
        self.journal.last()?.before.as_ref()
    }

    /// Whether the crank under way has changed anything.
    pub fn has_written(&self) -> bool {
        !self.journal.is_empty()
    }

    /// The writes of the crank under way.
    pub fn written(&self) -> &[Written] {
        &self.journal
    }

    /// Keeps the crank's writes, and lists them.
    pub fn commit(&mut self) -> impl Iterator<Item = Written> {
        self.journal.drain(..)
    }

    pub fn roll_back(&mut self) {
        while let Some(Written { actor, place, before, .. }) = self.journal.pop() {
            self.set(&actor, &place, before);
        }
    }

    /// For fault drills: garbles the crank's last write. Returns whether there was one.
    pub fn alter_last_write(&mut self, salt: u64) -> Result<bool, Fault> {
        let last = self.journal.iter().rfind(|written| !matches!(written.place, Place::Timer(_)));
        let Some(Written { actor, place, after, .. }) = last else { return Ok(false) };
        let mut altered = match after {
            Some(after) => after.read()?.to_vec(),
            None => Vec::new(),
        };
        let noise = (xxh3_64(&salt.to_le_bytes()) | 1).to_le_bytes();
        altered.resize(altered.len().max(noise.len()), 0);
        altered.iter_mut().rev().zip(noise).for_each(|(byte, noise)| *byte ^= noise);
        self.write(&actor.clone(), place.clone(), Some(&altered));
        Ok(true)
    }

    pub fn scrub_roots(&mut self, budget: &mut usize) -> Result<bool, Fault> {
        self.roots.scrub(budget, Stored::check)
    }

    pub fn scrub_rows(&mut self, budget: &mut usize) -> Result<bool, Fault> {
        self.rows.scrub(budget)
    }

    pub fn scrub_timers(&mut self, budget: &mut usize) -> Result<bool, Fault> {
        self.timers.scrub(budget, Stored::check)
    }

    fn set(&mut self, actor: &ActorName, place: &Place, value: Option<Stored>) -> Option<Stored> {
        match (place, value) {
            (Place::Root, Some(value)) => self.roots.insert(actor, value),
            (Place::Root, None) => self.roots.remove(actor),
            (Place::Row(row), Some(value)) => self.rows.insert(actor, row, value),
            (Place::Row(row), None) => self.rows.remove(actor, row),
            (Place::Timer(timer), value) => self.timers.set(&(actor.clone(), *timer), value),
        }
    }
}

impl Part for Actors {
    fn checkpoint(&mut self, delta: &mut Delta) {
        self.roots.checkpoint(delta);
        self.rows.checkpoint(delta);
        self.timers.checkpoint(delta);
    }

    fn list(&self, listing: &mut Listing) {
        self.roots.list(listing);
        self.rows.list(listing);
        self.timers.list(listing);
    }
}

#[cfg(test)]
mod tests;
