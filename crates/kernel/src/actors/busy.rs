//! The pages of large actors that are written in batch after batch, such as the one with a firm's cash.
//!
//! No input names them, so they are remembered from recent batches and fetched ahead. It changes no result.

use crate::collections::index::Tag;

/// A page is busy if two batches at most so far apart write it, and stays so for as many after the last.
const GAP_BATCHES: u16 = 8;
const PAGES_MAX: usize = 32;

/// A page, and all that leads to the value for which it was noted.
#[derive(Clone, Copy)]
pub(super) struct BusyPage {
    pub actor: Tag,
    pub value: Tag,
    pub first: u32,
    pub page: u32,
    /// The last batch that wrote it.
    pub written: u16,
}

#[derive(Default)]
pub(super) struct Busy {
    /// It wraps around, which at worst fetches a page in vain.
    batch: u16,
    pages: Vec<BusyPage>,
}

impl Busy {
    pub fn pages(&self) -> &[BusyPage] {
        &self.pages
    }

    pub fn begin_batch(&mut self) {
        self.batch = self.batch.wrapping_add(1);
        self.pages.retain(|page| self.batch.wrapping_sub(page.written) <= GAP_BATCHES);
    }

    /// Whether a page that this batch wrote last is probably in the cache.
    pub fn is_recent(&self, written: u16) -> bool {
        self.batch.wrapping_sub(written) <= GAP_BATCHES
    }

    /// Notes a write to a page, given the last batch that wrote it. If the page is to be [added](Self::add), returns this batch.
    #[inline]
    pub fn note_write(&mut self, page: u32, written: &mut u16) -> Option<u16> {
        let gap = self.batch.wrapping_sub(std::mem::replace(written, self.batch));
        (1..=GAP_BATCHES).contains(&gap).then_some(())?;
        let Some(busy) = self.pages.iter_mut().find(|busy| busy.page == page) else {
            return (self.pages.len() < PAGES_MAX).then_some(self.batch);
        };
        busy.written = self.batch;
        None
    }

    pub fn add(&mut self, page: BusyPage) {
        self.pages.push(page);
    }
}
