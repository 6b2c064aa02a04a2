//! All of a kernel's pages, and how a checkpoint learns what has changed in them.
//!
//! A page is copied the first time that it is changed after a checkpoint, and again by the next
//! checkpoint. Whoever seals that one finds the records that differ between the two sets of copies. So a
//! write keeps no account of its own, what comes and goes leaves nothing, and it does not matter how
//! values were spread over pages either time.

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::mem;

use super::page::{self, Entry, Extent, Page};
use super::place::{ActorName, Path, Place};
use super::record::RecordKey;
use crate::checkpoint::{Delta, Listing, Sealer, Section};
use crate::collections::lookup::Lookup;
use crate::collections::prefetch::prefetch;

/// Slots and copies grow by so much at a time. Doubling them would stop the kernel for long.
const CHUNK_SLOTS: usize = 1024;
const CHUNK_BYTES: usize = 64 << 10;
/// A checkpoint fetches so many pages ahead of the one that it copies.
const AHEAD: usize = 12;

/// A place for a page.
#[derive(Default)]
pub(super) struct Slot {
    /// Empty if the slot is vacant.
    page: Box<[u8]>,
    /// Whether the slot is in `Shelf::changed`.
    changed: bool,
    /// The number of its actor's first page.
    pub first: u32,
    /// For [`Busy`](super::busy::Busy).
    pub written: u16,
    /// Whether it is the first page of an actor that has more.
    has_others: bool,
}

#[derive(Default)]
pub(super) struct Shelf {
    /// All but the last are full.
    chunks: Vec<Vec<Slot>>,
    /// By an actor's first page: its others, each under the first place that belongs in it. Few actors have any.
    others: Lookup<u32, BTreeMap<Place, u32>>,
    vacant: Vec<u32>,
    changed: Vec<u32>,
    /// What those slots held at the last checkpoint.
    before: Copies,
    /// The size of each of their pages when it was first changed, or made.
    changed_bytes: u64,
}

/// Pages end to end, each after its length.
#[derive(Default)]
struct Copies(Vec<Vec<u8>>);

impl Slot {
    pub fn has_others(&self) -> bool {
        self.has_others
    }

    #[inline(always)]
    pub fn page(&self) -> Page<'_> {
        Page::open(&self.page)
    }

    #[inline(always)]
    pub fn get(&self, path: Path<'_>, hash: u16) -> Option<(Extent, Entry<'_>)> {
        page::get(&self.page, path, hash)
    }

    #[inline(always)]
    pub fn entry(&self, extent: Extent) -> Entry<'_> {
        extent.entry(&self.page)
    }

    pub fn prefetch_page(&self) {
        prefetch(&self.page[..]);
    }
}

impl Shelf {
    #[inline(always)]
    pub fn slot(&self, number: u32) -> &Slot {
        &self.chunks[number as usize / CHUNK_SLOTS][number as usize % CHUNK_SLOTS]
    }

    #[inline(always)]
    pub fn slot_mut(&mut self, number: u32) -> &mut Slot {
        &mut self.chunks[number as usize / CHUNK_SLOTS][number as usize % CHUNK_SLOTS]
    }

    /// An actor's further pages, given its first.
    pub fn others(&self, first: u32) -> Option<&BTreeMap<Place, u32>> {
        self.slot(first).has_others.then(|| self.others.get(&first))?
    }

    pub fn change_others(&mut self, first: u32, change: impl FnOnce(&mut BTreeMap<Place, u32>)) {
        let mut others = self.others.remove(&first).unwrap_or_default();
        change(&mut others);
        self.slot_mut(first).has_others = !others.is_empty();
        if !others.is_empty() {
            self.others.add(first, others);
        }
    }

    /// The pages, with their numbers, from the given one on.
    pub fn pages(&self, from: u32) -> impl Iterator<Item = (u32, Page<'_>)> {
        let slots = (from..self.slots()).map(|number| (number, self.slot(number)));
        slots.filter(|(_, slot)| !slot.page.is_empty()).map(|(number, slot)| (number, slot.page()))
    }

    /// Adds an actor's first page or, given that, another.
    pub fn add(&mut self, page: Box<[u8]>, first: Option<u32>) -> u32 {
        let number = self.vacant.pop().unwrap_or_else(|| {
            if self.chunks.last().is_none_or(|chunk| chunk.len() == CHUNK_SLOTS) {
                self.chunks.push(Vec::new());
            }
            self.chunks.last_mut().expect("just made").push(Slot::default());
            self.slots() - 1
        });
        self.changed_bytes += page.len() as u64;
        *self.change(number) = page;
        self.slot_mut(number).first = first.unwrap_or(number);
        number
    }

    /// The only way to change a page.
    #[inline(always)]
    pub fn change(&mut self, number: u32) -> &mut Box<[u8]> {
        if !self.slot(number).changed {
            self.note_first_change(number);
        }
        &mut self.slot_mut(number).page
    }

    #[inline(never)]
    fn note_first_change(&mut self, number: u32) {
        let slot = &mut self.chunks[number as usize / CHUNK_SLOTS][number as usize % CHUNK_SLOTS];
        slot.changed = true;
        self.changed.push(number);
        self.before.push(&slot.page);
        self.changed_bytes += slot.page.len() as u64;
    }

    pub fn remove(&mut self, number: u32) {
        *self.change(number) = Box::default();
        self.vacant.push(number);
    }

    /// About how much the next checkpoint will copy.
    pub fn changed_bytes(&self) -> u64 {
        self.changed_bytes
    }

    pub fn prefetch_chunks(&self) {
        prefetch(&self.chunks[..self.chunks.len().min(64)]);
        self.before.0.last().inspect(|chunk| prefetch(*chunk));
    }

    /// Fetches the room that the next few changes will be noted in.
    pub fn prefetch_room(&mut self, bytes: usize) {
        if let Some(chunk) = self.before.0.last_mut() {
            let room = chunk.spare_capacity_mut();
            prefetch(&room[..bytes.min(room.len())]);
        }
        self.changed.spare_capacity_mut().first().inspect(|next| prefetch(*next));
    }

    /// Takes all pages to be what the last checkpoint holds.
    pub fn forget_changes(&mut self) {
        mem::take(&mut self.changed).into_iter().for_each(|it| self.slot_mut(it).changed = false);
        (self.before, self.changed_bytes) = Default::default();
    }

    pub fn checkpoint(&mut self, delta: &mut Delta) {
        let (changed, mut after) = (mem::take(&mut self.changed), Copies::default());
        for (nth, &number) in changed.iter().enumerate() {
            changed.get(nth + 2 * AHEAD).inspect(|&&later| prefetch(self.slot(later)));
            changed.get(nth + AHEAD).inspect(|&&later| self.slot(later).prefetch_page());
            let slot = self.slot_mut(number);
            slot.changed = false;
            after.push(&slot.page);
        }
        let before = mem::take(&mut self.before);
        self.changed_bytes = 0;
        delta.push_with(move |sealer| seal(&before, &after, sealer));
    }

    pub fn list(&self, listing: &mut Listing) {
        for (_, page) in self.pages(0) {
            let actor = ActorName::of(page.actor);
            for Entry { path, value, .. } in page.entries() {
                let Some(value) = value else { continue };
                listing.push(Section::Actors, &RecordKey(actor.clone(), path.place()), &value);
            }
        }
    }

    fn slots(&self) -> u32 {
        let in_last = self.chunks.last().map_or(0, Vec::len);
        let slots = self.chunks.len().saturating_sub(1) * CHUNK_SLOTS + in_last;
        u32::try_from(slots).expect("four billion pages do not fit in memory")
    }
}

impl Copies {
    fn push(&mut self, page: &[u8]) {
        if page.is_empty() {
            return;
        }
        let page = &page[..Page::open(page).bytes()];
        if self.0.last().is_none_or(|chunk| chunk.len() + 4 + page.len() > CHUNK_BYTES) {
            // A kernel that changes little should not pay for a whole chunk.
            self.0.push(Vec::with_capacity(if self.0.is_empty() { 0 } else { CHUNK_BYTES }));
        }
        let chunk = self.0.last_mut().expect("just made");
        chunk.extend((page.len() as u32).to_le_bytes());
        chunk.extend(page);
    }

    /// The values in these pages, by actor and path.
    fn entries(&self) -> impl Iterator<Item = (&[u8], Entry<'_>)> {
        let mut pages = Vec::new();
        for chunk in &self.0 {
            let mut rest = &chunk[..];
            while let Some((length, more)) = rest.split_first_chunk() {
                let page;
                (page, rest) = more.split_at(u32::from_le_bytes(*length) as usize);
                let page = Page::open(page);
                // A name begins with its vat, so most comparisons need not go to the pages.
                pages.push((page.actor.first_chunk().copied().map(u64::from_be_bytes), page));
            }
        }
        pages.sort_unstable_by(|(vat, one), (other_vat, other)| {
            vat.cmp(other_vat).then_with(|| one.actor.cmp(other.actor)).then_with(|| {
                let [one, other] = [one, other].map(|page| page.entries().next().map(|it| it.path));
                one.cmp(&other)
            })
        });
        let entries =
            pages.into_iter().flat_map(|(_, page)| page.entries().map(move |it| (page.actor, it)));
        entries.filter(|(_, entry)| entry.value.is_some())
    }
}

fn seal(before: &Copies, after: &Copies, sealer: &mut Sealer<'_>) {
    let (mut before, mut after) = (before.entries().peekable(), after.entries().peekable());
    loop {
        let order = match (before.peek(), after.peek()) {
            (Some((actor, old)), Some((other, new))) => (actor, old.path).cmp(&(other, new.path)),
            (Some(_), None) => Ordering::Less,
            (None, _) => Ordering::Greater,
        };
        let (old, new) = (before.next_if(|_| order.is_le()), after.next_if(|_| order.is_ge()));
        let Some((actor, Entry { path, .. })) = old.or(new) else { return };
        let [old, new] = [old, new].map(|side| side.and_then(|(_, entry)| entry.value));
        if old == new {
            continue;
        }
        sealer.change(Section::Actors, &RecordKey(ActorName::of(actor), path.place()), old, new);
    }
}
