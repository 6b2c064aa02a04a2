//! A stretch of one kernel's events.

use bytes::Bytes;
use crank_kernel::{Era, KernelId, Mark};
use serde::{Deserialize, Serialize};

use crate::Place;

/// All of one kernel's events for an audience, from the place that was asked for up to [`through`](Self::through).
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Page {
    entries: Vec<Entry>,
    /// Each era of the stretch, with the place up to which it is known to last. Never empty.
    eras: Vec<(Place, Era)>,
    is_latest: bool,
}

/// An event in its place.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    /// Where it stands.
    pub place: Place,
    /// For [`decode_event`](crank_node::excerpt::decode_event).
    pub record: Bytes,
}

/// A page that is being gathered.
pub(crate) struct PageBuilder {
    page: Page,
    after: Place,
    room_bytes: usize,
}

impl Page {
    /// The kernel emits no further event up to here. An index that is behind may not have reached the place that was asked for.
    pub fn through(&self) -> Place {
        self.eras.last().map_or(Place::START, |(place, _)| *place)
    }

    /// Whether it ends with the last batch that its index has.
    pub fn is_latest(&self) -> bool {
        self.is_latest
    }

    /// Its events, in order.
    pub fn entries(&self) -> &[Entry] {
        &self.entries
    }

    /// The era of the first batch that ends at or after a place.
    pub(crate) fn era_at(&self, place: Place) -> Option<Era> {
        self.eras.iter().find(|(end, _)| *end >= place).map(|(_, era)| *era)
    }

    /// Adds the page that goes on from this one.
    pub(crate) fn append(&mut self, next: Self) {
        self.entries.extend(next.entries);
        for (end, era) in next.eras {
            if end > self.through() {
                self.reach(end, era);
            }
        }
        self.is_latest = next.is_latest;
    }

    /// Takes out the events up to a place.
    pub(crate) fn drain_through(&mut self, place: Place) -> impl Iterator<Item = Entry> {
        let count = self.entries.partition_point(|entry| entry.place <= place);
        self.entries.drain(..count)
    }

    fn reach(&mut self, end: Place, era: Era) {
        self.eras.pop_if(|(_, last)| *last == era);
        self.eras.push((end, era));
    }
}

impl Entry {
    /// The memory that it takes.
    pub fn weight(&self) -> usize {
        size_of::<Self>() + self.record.len()
    }
}

impl PageBuilder {
    /// Begins at a mark that is not later than `after`, or else at the kernel's very start.
    pub fn new(kernel: KernelId, start: &Mark, after: Place, room_bytes: usize) -> Self {
        let eras = vec![(Place::at(kernel, start), start.era)];
        Self { page: Page { entries: Vec::new(), eras, is_latest: false }, after, room_bytes }
    }

    /// Adds the events up to the next mark, which are in order and of its era. Says whether there is room for more.
    pub fn add(&mut self, entries: impl Iterator<Item = Entry>, until: &Mark) -> bool {
        for entry in entries {
            // This also drops the copy of an event that comes for a second recipient.
            if entry.place <= self.after {
                continue;
            }
            self.after = entry.place;
            self.room_bytes = self.room_bytes.saturating_sub(entry.weight());
            self.page.entries.push(entry);
            if self.room_bytes == 0 {
                self.page.reach(self.after, until.era);
                return false;
            }
        }
        self.page.reach(Place::at(self.page.through().kernel, until), until.era);
        true
    }

    pub fn finish(self, is_latest: bool) -> Page {
        Page { is_latest, ..self.page }
    }
}
