//! Runs on their way into an index that lacks them: from a peer's index, or from that of the program before an upgrade.

use std::path::Path;

use crank_kernel::{BatchIndex, KernelId, Mark, Time};
use serde::{Deserialize, Serialize};

use crate::StoreError;
use crate::coverage::Span;
use crate::layout::EARLIER_VERSION;
use crate::run::Run;
use crate::store::{Snapshot, Store};

/// Consecutive runs of one kernel.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Stretch {
    /// The latest first.
    pub(crate) runs: Vec<Run>,
    /// No index has the batches up to here.
    pub(crate) origin: BatchIndex,
    /// The runs up to here have no events any more.
    pub(crate) expired: Option<Mark>,
}

/// Where the spans around a gap end.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct Edges {
    /// Nothing if no span comes before it.
    pub after: Option<Mark>,
    /// Where the next begins.
    pub until: Mark,
}

/// The index that a node of the earlier format has written.
pub struct EarlierIndex(Store);

impl Stretch {
    /// Where it begins, unless it is empty.
    pub fn start(&self) -> Option<Mark> {
        self.runs.last().map(|run| run.span.after)
    }

    /// Adds the stretch that comes before it.
    pub fn extend(&mut self, earlier: Self) {
        (self.origin, self.expired) = (earlier.origin, earlier.expired);
        self.runs.extend(earlier.runs);
    }

    /// Takes out the runs that end with this batch or a later one.
    pub fn take_from(&mut self, batch: BatchIndex) -> Self {
        let count = self.runs.partition_point(|run| run.span.until.batch >= batch);
        Self { runs: self.runs.drain(..count).collect(), ..*self }
    }

    /// As it is kept in a history.
    pub fn encode(&self) -> Vec<u8> {
        postcard::to_allocvec(self).expect("our own types always encode")
    }

    /// The reverse.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        postcard::from_bytes(bytes).ok()
    }

    /// The end of a gap, up to about so many bytes, as far as a disk's last span has it.
    ///
    /// Indexes cut their runs at different batches, so the first and the last are trimmed to the edges. Within one era a
    /// released batch is never replaced. So an edge is of this disk's past if the run that holds it is of its era.
    pub(crate) fn read(
        disk: &Snapshot,
        edges: Edges,
        bytes_max: usize,
    ) -> Result<Self, StoreError> {
        let (coverage, mut until, mut bytes) = (disk.coverage(), edges.until, 0);
        let (origin, expired) = (coverage.origin(), coverage.expired().copied());
        let mut stretch = Self { runs: Vec::new(), origin, expired };
        let ends_it = |it: &Span| it.after.batch < until.batch && until.batch <= it.until.batch;
        let mut later = disk.spans_from(until.time);
        let last = later.find(|it| it.as_ref().ok().is_none_or(|it| it.until.batch >= until.batch));
        let last = last.transpose()?.filter(|it| ends_it(it) && it.until.era == until.era);
        let Some(last) = last.filter(|_| coverage.last_span().is_some_and(ends_it)) else {
            return Ok(stretch);
        };
        let keys = disk.keys();
        let earlier =
            keys.span(Time(0), BatchIndex(0))..keys.span(last.until.time, last.until.batch);
        for span in [Ok(last)].into_iter().chain(disk.spans(earlier).rev()) {
            let span = span?;
            let floor = edges.after.filter(|it| it.batch > span.after.batch);
            let joins = span == last || span.until == until;
            let fits = floor.is_none_or(|it| it.batch < until.batch && it.era == span.until.era);
            if !joins || !fits || bytes >= bytes_max {
                break;
            }
            let part = Span { after: floor.unwrap_or(span.after), until };
            let run = Run::read(disk, span.until.batch, part)?;
            (until, bytes) = (part.after, bytes + run.bytes());
            stretch.runs.push(run);
        }
        Ok(stretch)
    }
}

impl EarlierIndex {
    /// Opens a folder that no node uses.
    pub fn open(folder: &Path) -> Result<Self, StoreError> {
        Store::open(folder, EARLIER_VERSION).map(Self)
    }

    /// If it has a kernel's batch: after which batch it has all up to that one, and whether an index could have more.
    pub fn reach(
        &self,
        kernel: KernelId,
        until: BatchIndex,
    ) -> Result<Option<(BatchIndex, bool)>, StoreError> {
        let disk = self.0.snapshot(kernel)?;
        let span = disk.coverage().last_span();
        let span = span.filter(|it| it.after.batch < until && until <= it.until.batch);
        Ok(span.map(|it| (it.after.batch, it.after.batch > disk.coverage().origin())))
    }

    /// About so many bytes of the runs that lead up to a mark.
    pub fn stretch(
        &self,
        kernel: KernelId,
        until: Mark,
        bytes: usize,
    ) -> Result<Stretch, StoreError> {
        let edges = Edges { after: None, until };
        let mut stretch = Stretch::read(&self.0.snapshot(kernel)?, edges, bytes)?;
        // Only the earlier program reads the snapshots of its time.
        stretch.runs.iter_mut().for_each(|run| run.branch_books.clear());
        Ok(stretch)
    }
}
