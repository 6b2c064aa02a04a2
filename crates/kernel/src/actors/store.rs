//! Finds the page that a value belongs in, and keeps pages small.
//!
//! The index leads from an actor's name to its first page. One that outgrows that has a tree of further
//! pages, so a search is as deep as that actor is large.

use std::ops::Bound::{Excluded, Unbounded};

use crank_abi::TimerId;

use super::page::{self, Entry, PAGE_BYTES, Page, SPELLING_BYTES_MAX, Value};
use super::place::{ActorName, Path, Place, RowName};
use super::shelf::Shelf;
use crate::Fault;
use crate::checkpoint::{Delta, Listing, Part, Saved, Section};
use crate::index::{Index, Tag};
use crate::prefetch::prefetch;
use crate::rules::PAGED_VALUE_BYTES_MAX;
use crate::stored::Stored;
use crate::table::Table;

/// Invariants: only an actor's first page may be empty, and only while it has others. An entry without a
/// value has one in `large`, and nothing else has.
pub(super) struct Store {
    index: Index,
    shelf: Shelf,
    /// Values that would make their neighbours dear to move or copy.
    large: Table<(ActorName, Place), Stored>,
    /// The page at which the scrub goes on.
    scrubbed: u32,
}

/// A value on its way into the store, or out of it.
#[derive(Clone, Copy)]
pub(super) enum Held<'a> {
    Paged(Value<'a>),
    Large(&'a Stored),
}

impl<'a> Held<'a> {
    pub fn value(self) -> Value<'a> {
        match self {
            Self::Paged(value) => value,
            Self::Large(stored) => Value::of(stored),
        }
    }
}

impl Store {
    pub fn restore(saved: &mut Saved) -> Result<Self, Fault> {
        let large = Table::<(ActorName, Place), Stored>::restore(Section::LargeValues, saved)?;
        let places: Vec<_> = large.range(..).map(|(key, _)| key.clone()).collect();
        let mut store = Self { index: Index::new(), shelf: Shelf::default(), large, scrubbed: 0 };
        for (key, value) in saved.each(Section::Roots) {
            store.restore_one(&key.decode()?, &Place::Root, Some(value.decode()?))?;
        }
        for (key, value) in saved.each(Section::Rows) {
            let (actor, row): (_, RowName) = key.decode()?;
            store.restore_one(&actor, &Place::Row(row), Some(value.decode()?))?;
        }
        for (key, value) in saved.each(Section::Timers) {
            let (actor, timer): (_, TimerId) = key.decode()?;
            store.restore_one(&actor, &Place::Timer(timer), Some(value.decode()?))?;
        }
        places.iter().try_for_each(|(actor, place)| store.restore_one(actor, place, None))?;
        store.shelf.forget_changes();
        Ok(store)
    }

    fn restore_one(
        &mut self,
        actor: &ActorName,
        place: &Place,
        value: Option<&[u8]>,
    ) -> Result<(), Fault> {
        let room = &mut [0; 8];
        let entry = Entry { path: place.path(room), value: value.map(Value::new) };
        if actor.bytes().len().max(entry.path.name.len()) > SPELLING_BYTES_MAX
            || value.is_some_and(|value| value.len() > PAGED_VALUE_BYTES_MAX)
        {
            return Err(Fault::Damaged("an actor's record is too large for its kind".into()));
        }
        self.edit(actor, place, self.spot(actor, place), Some(entry));
        Ok(())
    }

    pub fn tag(&self, actor: &ActorName) -> Tag {
        self.index.tag(actor)
    }

    /// Fetches these actors' first pages. Each step is taken for all before the next, so that they wait
    /// side by side.
    pub fn prefetch(&mut self, actors: &[Tag]) {
        actors.iter().for_each(|&tag| self.index.prefetch(tag));
        self.shelf.prefetch_room(64 * actors.len());
        let slots = actors.iter().filter_map(|&tag| self.index.get_all(tag).next());
        let slots = slots.map(|number| self.shelf.slot(number)).inspect(|slot| prefetch(*slot));
        slots.collect::<Vec<_>>().iter().for_each(|slot| slot.prefetch_page());
    }

    pub fn get(&self, actor: &ActorName, place: &Place) -> Option<Held<'_>> {
        self.held(actor, self.spot(actor, place)?)
    }

    /// Writes or removes a value. First it shows `differs` the one that is there, and does nothing
    /// unless that says so.
    pub fn set(
        &mut self,
        actor: &ActorName,
        place: &Place,
        value: Option<Held<'_>>,
        differs: impl FnOnce(Option<Held<'_>>) -> bool,
    ) {
        let spot = self.spot(actor, place);
        let before = spot.and_then(|spot| self.held(actor, spot));
        let was_large = matches!(before, Some(Held::Large(_)));
        if !differs(before) || (before.is_none() && value.is_none()) {
            return;
        }
        let (paged, large) = match value {
            Some(Held::Paged(value)) => (Some(value), None),
            Some(Held::Large(stored)) => (None, Some(stored)),
            None => (None, None),
        };
        if was_large || large.is_some() {
            self.large.set(&(actor.clone(), place.clone()), large.cloned());
        }
        let room = &mut [0; 8];
        self.edit(
            actor,
            place,
            spot,
            value.map(|_| Entry { path: place.path(room), value: paged }),
        );
    }

    /// An actor's values from one place on, and before another.
    pub fn range<'a, 'b>(
        &'a self,
        actor: &'b ActorName,
        from: Place,
        until: Option<Place>,
    ) -> impl DoubleEndedIterator<Item = (Path<'a>, Held<'a>)> + use<'a, 'b> {
        let spot = self.spot(actor, &from);
        let others = spot.and_then(|spot| self.shelf.slot(spot.first).others.as_deref());
        let later = (Excluded(&from), until.as_ref().map_or(Unbounded, Excluded));
        let later = others.map(|others| others.range(later)).unwrap_or_default();
        let first = spot.map(|Spot { page, found: Ok(at) | Err(at), .. }| (page, at));
        first.into_iter().chain(later.map(|(_, &page)| (page, 0))).flat_map(move |(page, start)| {
            let page = self.shelf.slot(page).page();
            let end = until.as_ref().map(|until| page.find(until.path(&mut [0; 8])));
            (start..end.map_or(page.len(), |(Ok(end) | Err(end))| end)).map(move |at| {
                let entry = page.entry(at);
                (entry.path, self.held_by(actor, entry))
            })
        })
    }

    /// Looks at every page for the actors that have a value in this place. They come in no fixed order.
    pub fn holders(&self, place: &Place) -> Vec<ActorName> {
        let pages = self.shelf.pages(0).map(|(_, page)| page);
        let pages = pages.filter(|page| page.find(place.path(&mut [0; 8])).is_ok());
        pages.map(|page| ActorName::of(page.actor)).collect()
    }

    /// Checks further pages while the budget lasts. Returns whether it came to the end.
    pub fn scrub_pages(&mut self, budget: &mut usize) -> Result<bool, Fault> {
        for (number, page) in self.shelf.pages(self.scrubbed) {
            if *budget == 0 {
                self.scrubbed = number;
                return Ok(false);
            }
            page.entries()
                .filter_map(|entry| entry.value)
                .try_for_each(|it| it.read().map(drop))?;
            *budget = budget.saturating_sub(page.len().max(1));
        }
        self.scrubbed = 0;
        Ok(true)
    }

    pub fn scrub_large(&mut self, budget: &mut usize) -> Result<bool, Fault> {
        self.large.scrub(budget, Stored::check)
    }

    pub fn changed_bytes(&self) -> u64 {
        self.shelf.changed_bytes()
    }

    /// Nothing if the actor has no page.
    #[inline]
    fn spot(&self, actor: &ActorName, place: &Place) -> Option<Spot> {
        let (first, slot) = (self.index.get_all(self.tag(actor)))
            .map(|number| (number, self.shelf.slot(number)))
            .find(|(_, slot)| slot.page().actor == actor.bytes())?;
        let others = slot.others.as_deref().filter(|_| *place != Place::Root);
        let (page, slot) = match others.and_then(|others| others.range(..=place).next_back()) {
            Some((_, &other)) => (other, self.shelf.slot(other)),
            None => (first, slot),
        };
        Some(Spot { first, page, found: slot.page().find(place.path(&mut [0; 8])) })
    }

    #[inline]
    fn held(&self, actor: &ActorName, spot: Spot) -> Option<Held<'_>> {
        Some(self.held_by(actor, self.shelf.slot(spot.page).page().entry(spot.found.ok()?)))
    }

    #[inline]
    fn held_by<'a>(&'a self, actor: &ActorName, entry: Entry<'a>) -> Held<'a> {
        entry.value.map_or_else(|| self.large_value(actor, entry.path), Held::Paged)
    }

    #[cold]
    fn large_value(&self, actor: &ActorName, path: Path<'_>) -> Held<'_> {
        Held::Large(self.large.get(&(actor.clone(), path.place())).expect("its page says so"))
    }

    fn edit(
        &mut self,
        actor: &ActorName,
        place: &Place,
        spot: Option<Spot>,
        to: Option<Entry<'_>>,
    ) {
        let Some(Spot { first, page: number, found }) = spot else {
            let number = self.shelf.add(page::write(actor.bytes(), to.into_iter()));
            return self.index.add(self.tag(actor), number);
        };
        let page = self.shelf.change(number);
        page::edit(page, found, to);
        match Page::open(page).len() {
            0 => self.drop_page(actor, place, first, number),
            2.. if page.len() > PAGE_BYTES => {
                let upper = page::split(page);
                let from = Page::open(&upper).entry(0).path.place();
                let upper = self.shelf.add(upper);
                self.shelf.slot_mut(first).others.get_or_insert_default().insert(from, upper);
            }
            _ => {}
        }
    }

    /// Pages are never joined: one goes when its last value, which was in the given place, has gone.
    fn drop_page(&mut self, actor: &ActorName, place: &Place, first: u32, number: u32) {
        let others = &mut self.shelf.slot_mut(first).others;
        if let Some(tree) = others.as_mut().filter(|_| number != first) {
            let (from, _) = tree.range(..=place).next_back().expect("the page was found there");
            tree.remove(&from.clone());
            others.take_if(|tree| tree.is_empty());
            self.shelf.remove(number);
        }
        let slot = self.shelf.slot(first);
        if slot.others.is_none() && slot.page().len() == 0 {
            self.shelf.remove(first);
            self.index.remove(self.tag(actor), first);
        }
    }
}

/// Where a value is, or would go.
#[derive(Clone, Copy)]
struct Spot {
    /// Its actor's first page.
    first: u32,
    page: u32,
    found: Result<usize, usize>,
}

impl Part for Store {
    fn checkpoint(&mut self, delta: &mut Delta) {
        self.shelf.checkpoint(delta);
        self.large.checkpoint(delta);
    }

    fn list(&self, listing: &mut Listing) {
        // How values are spread over pages changes no result, as long as each of them is found.
        let Self { index: _, shelf, large, scrubbed: _ } = self;
        shelf.list(listing);
        large.list(listing);
        listing.unsaved("the number of values that Store::index does not lead to", || {
            let count_lost = |(_, page): (_, Page<'_>)| {
                let actor = ActorName::of(page.actor);
                page.entries().filter(|it| self.get(&actor, &it.path.place()).is_none()).count()
            };
            shelf.pages(0).map(count_lost).sum::<usize>()
        });
    }
}
