//! How far long work has come, for another thread to show.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// Counts batches. The total may grow while the work is under way.
#[derive(Debug, Default)]
pub struct Progress {
    done: AtomicU64,
    total: AtomicU64,
}

impl Progress {
    /// How much is done.
    pub fn done(&self) -> u64 {
        self.done.load(Relaxed)
    }

    /// How much there is known to be.
    pub fn total(&self) -> u64 {
        self.total.load(Relaxed)
    }

    pub(crate) fn expect(&self, amount: u64) {
        self.total.fetch_add(amount, Relaxed);
    }

    pub(crate) fn advance(&self, amount: u64) {
        self.done.fetch_add(amount, Relaxed);
    }
}
