//! How far a recovery has come, for another thread to show.

use std::fmt;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

/// It counts the batches of the first run, and then the steps of each pass.
#[derive(Debug, Default)]
pub struct Progress {
    pass: AtomicUsize,
    done: AtomicUsize,
    total: AtomicUsize,
}

impl Progress {
    /// How many passes of the redo have begun.
    pub fn passes(&self) -> usize {
        self.pass.load(Relaxed)
    }

    pub(crate) fn begin(&self, pass: usize, total: usize) {
        self.done.store(0, Relaxed);
        self.total.store(total, Relaxed);
        self.pass.store(pass, Relaxed);
    }

    pub(crate) fn advance(&self, amount: usize) {
        self.done.fetch_add(amount, Relaxed);
    }
}

impl fmt::Display for Progress {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (done, total) = (self.done.load(Relaxed), self.total.load(Relaxed));
        match self.passes() {
            0 if total == 0 => write!(out, "finding the cut"),
            0 => write!(out, "running the surviving batches: {done} of {total}"),
            pass => write!(out, "redoing, pass {pass}: {done} of {total} steps and commands"),
        }
    }
}
