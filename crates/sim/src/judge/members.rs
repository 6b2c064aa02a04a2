//! What the judge knows of each kernel's members, for those who choose the faults.

use std::sync::Arc;

use crank_kernel::KernelId;
use crank_node::{Members, Position};

use super::Judge;

impl Judge {
    /// The members that any leader of a kernel has last named.
    pub fn members(&self, kernel: KernelId) -> &Members {
        self.dockets[&kernel].ledger.latest()
    }

    /// All that any has ever named.
    pub fn named_members(&self, kernel: KernelId) -> impl Iterator<Item = &Members> {
        self.dockets[&kernel].ledger.named().iter().map(Arc::as_ref)
    }

    /// The members in a log that ends here.
    pub fn members_at(&self, kernel: KernelId, end: Position) -> &Members {
        self.dockets[&kernel].ledger.members_at(end)
    }

    /// The last, and all others that may be its members now.
    pub fn possible_members(&self, kernel: KernelId) -> impl Iterator<Item = &Members> {
        self.dockets[&kernel].ledger.possible()
    }
}
