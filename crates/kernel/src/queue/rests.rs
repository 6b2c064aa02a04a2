//! The vats that sit out whole batches, after a crank that cost more than one.
//!
//! Rounds are not enough for that. They pass in no time once the others have nothing to do, so every batch
//! would end with such a crank, and the others would get one batch's inputs in for each.

use std::collections::BTreeSet;

use crank_abi::VatId;

use crate::KernelId;
use crate::checkpoint::{Delta, Listing, Part, Section};
use crate::table::Table;

/// A vat rests whether or not it has messages.
pub(super) struct Rests {
    kernel: KernelId,
    /// When each rest ends.
    ends: Table<(KernelId, VatId), u64>,
    /// Derived: the same, soonest first.
    order: BTreeSet<(u64, VatId)>,
}

impl Rests {
    /// Those that the last checkpoint holds.
    pub fn of(kernel: KernelId, saved: impl IntoIterator<Item = (VatId, u64)>) -> Self {
        let order: BTreeSet<_> = saved.into_iter().map(|(vat, end)| (end, vat)).collect();
        let ends = order.iter().map(|&(end, vat)| ((kernel, vat), end));
        Self { kernel, ends: Table::of(Section::Rests, ends), order }
    }

    pub fn len(&self) -> u64 {
        self.order.len() as u64
    }

    pub fn contains(&self, vat: VatId) -> bool {
        self.ends.contains(&(self.kernel, vat))
    }

    pub fn begin(&mut self, vat: VatId, end: u64) {
        assert!(self.ends.insert((self.kernel, vat), end).is_none(), "a resting vat has no cranks");
        self.order.insert((end, vat));
    }

    /// Ends the first rest, if it is over by then.
    pub fn end_one(&mut self, now: u64) -> Option<VatId> {
        let &(_, vat) = self.order.first().filter(|(end, _)| *end <= now)?;
        self.order.pop_first();
        self.ends.remove(&(self.kernel, vat));
        Some(vat)
    }
}

impl Part for Rests {
    fn checkpoint(&mut self, delta: &mut Delta) {
        self.ends.checkpoint(delta);
    }

    fn list(&self, listing: &mut Listing) {
        let Self { kernel, ends, order } = self;
        ends.list(listing);
        listing.unsaved("Rests::order", || (kernel, order));
    }
}
