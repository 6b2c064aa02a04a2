//! The latest excerpts of one kernel, in memory.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Instant;

use crank_kernel::{BatchIndex, KernelId, Mark};
use crank_node::excerpt::Excerpt;
use crank_node::sizes::INDEX_RUN_BYTES;

use crate::Place;

/// If the disk falls so far behind, the excerpts are dropped and leave a gap.
const UNWRITTEN_BYTES_MAX: usize = 16 * INDEX_RUN_BYTES;
/// Written excerpts stay for so long, so that those who follow a feed need not read the disk.
const WRITTEN_KEPT_MS: u64 = 500;

/// Invariant: each excerpt goes on from the one before it. The first `written` are on disk.
#[derive(Default)]
pub struct Recent {
    excerpts: VecDeque<Arc<Excerpt>>,
    written: usize,
    unwritten_bytes: usize,
    /// Whether something other than their size calls for a write.
    is_urgent: bool,
    last_added: Option<Instant>,
}

impl Recent {
    /// Adds the next excerpt. A replica that has loaded a checkpoint begins anew, earlier or later.
    pub fn add(&mut self, excerpt: Arc<Excerpt>) {
        if self.head() != Some(excerpt.after()) || self.unwritten_bytes > UNWRITTEN_BYTES_MAX {
            // Only a write shows whether there is a gap.
            *self = Self { is_urgent: excerpt.after().batch > BatchIndex(0), ..Self::default() };
        }
        self.is_urgent |= excerpt.is_checkpoint() || excerpt.after().era != excerpt.until().era;
        self.unwritten_bytes += excerpt.weight();
        self.excerpts.push_back(excerpt);
        self.last_added = Some(Instant::now());
        self.trim();
    }

    pub fn head(&self) -> Option<&Mark> {
        self.excerpts.back().map(|excerpt| excerpt.until())
    }

    pub fn last_added(&self) -> Option<Instant> {
        self.last_added
    }

    pub fn is_due(&self) -> bool {
        self.is_urgent || self.unwritten_bytes >= INDEX_RUN_BYTES
    }

    /// Makes a write due, if there is anything to write.
    pub fn hurry(&mut self) {
        self.is_urgent |= self.written < self.excerpts.len();
    }

    /// Those that end after a place, and the last in any case.
    pub fn since(&self, kernel: KernelId, place: Place) -> Vec<Arc<Excerpt>> {
        let first = self.excerpts.partition_point(|it| Place::at(kernel, it.until()) <= place);
        self.excerpts.range(first.min(self.excerpts.len().saturating_sub(1))..).cloned().collect()
    }

    pub fn unwritten(&self) -> Vec<Arc<Excerpt>> {
        self.excerpts.range(self.written..).cloned().collect()
    }

    /// Notes that these are on disk, unless it has begun anew since they were taken.
    pub fn note_written(&mut self, excerpts: &[Arc<Excerpt>]) {
        let first = self.excerpts.get(self.written).zip(excerpts.first());
        if first.is_some_and(|(ours, theirs)| Arc::ptr_eq(ours, theirs)) {
            self.written += excerpts.len();
            self.unwritten_bytes -= excerpts.iter().map(|it| it.weight()).sum::<usize>();
            self.is_urgent = self.excerpts.range(self.written..).any(|it| it.is_checkpoint());
            // A kernel's time may stand still.
            let earlier = self.written - excerpts.len();
            self.excerpts.drain(..earlier);
            self.written -= earlier;
            self.trim();
        }
    }

    /// The disk has lost all of this kernel.
    pub fn note_lost(&mut self) {
        self.written = 0;
        self.unwritten_bytes = self.excerpts.iter().map(|it| it.weight()).sum();
        self.is_urgent = !self.excerpts.is_empty();
    }

    fn trim(&mut self) {
        let horizon = self.head().map_or(0, |head| head.time.0.saturating_sub(WRITTEN_KEPT_MS));
        while self.written > 0
            && self.excerpts.pop_front_if(|it| it.until().time.0 < horizon).is_some()
        {
            self.written -= 1;
        }
    }
}
