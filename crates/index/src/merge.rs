//! From the pages of all kernels to one feed.

use crank_kernel::KernelId;

use crate::{Cursor, Entry, Page, Place};

/// About how much a merge holds of all kernels together, unless it is told otherwise.
const HELD_BYTES: usize = 8 << 20;
const PAGE_BYTES: [usize; 2] = [16 << 10, 512 << 10];

/// Gives out an event once every kernel has passed its place, so that none can still come before it.
///
/// Invariant: each page holds all of its kernel's events from the cursor to its own end.
pub struct Merge {
    cursor: Cursor,
    is_confirmed: bool,
    pages: Vec<Option<Page>>,
    held_bytes: usize,
}

/// The cursor is of batches that have been given up.
#[derive(Debug, PartialEq, Eq)]
pub struct Forked;

impl Merge {
    /// Goes on from a cursor, over so many kernels.
    pub fn new(cursor: Cursor, kernels: u32) -> Self {
        Self {
            cursor,
            is_confirmed: false,
            pages: vec![None; kernels as usize],
            held_bytes: HELD_BYTES,
        }
    }

    /// Has it hold about so many bytes. A page has at least one event, so large events make that more.
    pub fn holding(self, held_bytes: usize) -> Self {
        Self { held_bytes, ..self }
    }

    /// Drops all that it holds, and goes on from a cursor.
    pub fn restart(&mut self, cursor: Cursor) {
        *self = Self::new(cursor, self.pages.len() as u32).holding(self.held_bytes);
    }

    /// The memory that its events take.
    pub fn weight(&self) -> usize {
        self.pages.iter().flatten().flat_map(Page::entries).map(Entry::weight).sum()
    }

    /// How far it has come.
    pub fn cursor(&self) -> Cursor {
        self.cursor
    }

    /// Whether every kernel has passed the cursor, which is thus known to be of this history.
    pub fn is_confirmed(&self) -> bool {
        self.is_confirmed
    }

    /// How large a page should be.
    pub fn page_bytes(&self) -> usize {
        (self.held_bytes / self.pages.len()).clamp(PAGE_BYTES[0], PAGE_BYTES[1])
    }

    /// The kernels for whose next page there is room, each with the place after which that must begin.
    pub fn wanted_pages(&self) -> impl Iterator<Item = (KernelId, Place)> {
        let has_room = |page: &Page| {
            page.entries().iter().map(Entry::weight).sum::<usize>() < self.page_bytes() / 2
        };
        let kernels = (0..).map(KernelId).zip(&self.pages);
        kernels.filter(move |(_, page)| page.as_ref().is_none_or(has_room)).map(|(kernel, page)| {
            (kernel, page.iter().map(Page::through).fold(self.cursor.place(), Ord::max))
        })
    }

    /// The place that all kernels must pass for it to give out everything that it holds.
    pub fn awaited(&self) -> Place {
        let last = self.pages.iter().flatten().filter_map(|page| page.entries().last());
        last.map(|entry| entry.place).fold(self.cursor.place(), Ord::max)
    }

    /// Whether no kernel had more to give when it was last asked.
    pub fn is_level(&self) -> bool {
        self.pages.iter().all(|page| page.as_ref().is_some_and(Page::is_latest))
    }

    /// Whether it has given out all that the kernel of a place has emitted up to there.
    pub fn has_passed(&self, place: Place) -> bool {
        self.pages[place.kernel.0 as usize].as_ref().is_some_and(|page| {
            page.through() >= place && page.entries().first().is_none_or(|it| it.place > place)
        })
    }

    /// Takes one of the [wanted pages](Self::wanted_pages), and says whether its kernel has come further.
    pub fn take(&mut self, page: Page) -> bool {
        let slot = &mut self.pages[page.through().kernel.0 as usize];
        let known = slot.as_ref().map(Page::through);
        let is_news = Some(page.through()) > known;
        match slot {
            _ if Some(page.through()) < known => {}
            Some(held) if held.through() >= self.cursor.place() => {
                match page.era_at(held.through()) == held.era_at(held.through()) {
                    true => held.append(page),
                    // What it holds was given up. The stamp will tell whether any of that was given out.
                    false => *slot = None,
                }
            }
            _ => *slot = Some(page),
        }
        is_news
    }

    /// Moves the cursor as far as all kernels have come, and returns the events on the way, each with its own cursor.
    pub fn advance(&mut self) -> Result<Vec<(Cursor, Entry)>, Forked> {
        let Some(stamp) = self.stamp(self.cursor.place()) else { return Ok(Vec::new()) };
        if !self.cursor.fits(stamp) {
            return Err(Forked);
        }
        let end = self.pages.iter().flatten().map(Page::through).fold(Place::END, Ord::min);
        let mut entries: Vec<_> =
            self.pages.iter_mut().flatten().flat_map(|page| page.drain_through(end)).collect();
        entries.sort_by_key(|entry| entry.place);
        let is_one_era = self.stamp(end) == Some(stamp);
        let cursor = |place| match is_one_era {
            true => Cursor::stamped(place, stamp),
            false => Cursor::stamped(place, self.stamp(place).expect("all have passed it")),
        };
        let entries = entries.into_iter().map(|entry| (cursor(entry.place), entry)).collect();
        (self.cursor, self.is_confirmed) = (cursor(end), true);
        Ok(entries)
    }

    /// None unless every kernel has passed the place.
    fn stamp(&self, place: Place) -> Option<u32> {
        let add =
            |sum: u32, page: &Option<Page>| Some(sum.wrapping_add(page.as_ref()?.era_at(place)?.0));
        self.pages.iter().try_fold(0, add)
    }
}
