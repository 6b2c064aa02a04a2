//! Which batches the shared store is known to hold, as this replica has them.
//!
//! As a rule that is one stretch, from the first batch on. A segment that was lost everywhere before it was sent
//! ends that stretch, and what is pruned after it makes another.

use bytes::Bytes;
use crank_kernel::{BatchIndex, Hash};
use serde::{Deserialize, Serialize};

use crate::envelope::{self, Kind};
use crate::segment::Span;
use crate::{Damage, Store, StoreError, Summary};

/// The file that says so, so that a restart during an outage knows it too.
pub(crate) const STORED: &str = "stored";

const KIND: Kind = *b"CWST";

/// Invariant: the stretches are in order, and no two touch.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Stored(Vec<Stretch>);

/// Whole segments, without a gap.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Stretch {
    pub span: Span,
    /// The digest of the history before it, by which a segment that turns up for the gap is judged.
    pub before: Hash,
}

impl Stretch {
    /// From the first batch to this one.
    pub fn through(last: BatchIndex) -> Self {
        Self { span: Span { first: BatchIndex(1), last }, before: Summary::default().digest }
    }
}

impl Stored {
    /// What a disk says. If the file is damaged, the peers or the uploader will say it again.
    pub fn on(disk: &dyn Store) -> Result<Self, StoreError> {
        Ok(disk.get(STORED)?.and_then(|file| Self::decode(&file).ok()).unwrap_or_default())
    }

    pub fn decode(file: &[u8]) -> Result<Self, Damage> {
        envelope::unwrap(KIND, file)
    }

    pub fn encode(&self) -> Bytes {
        envelope::wrap(KIND, self)
    }

    /// The store holds every batch up to this one.
    pub fn through(&self) -> BatchIndex {
        self.holding(BatchIndex(1)).map_or(BatchIndex(0), |it| it.span.last)
    }

    /// The last batch that it holds, gaps or not.
    pub fn end(&self) -> BatchIndex {
        self.0.last().map_or(BatchIndex(0), |it| it.span.last)
    }

    pub fn holds(&self, batch: BatchIndex) -> bool {
        batch == BatchIndex(0) || self.holding(batch).is_some()
    }

    pub fn holding(&self, batch: BatchIndex) -> Option<Stretch> {
        self.0.iter().copied().find(|it| it.span.contains(batch))
    }

    /// The first stretch that begins after a batch.
    pub fn after(&self, batch: BatchIndex) -> Option<Stretch> {
        self.0.iter().copied().find(|it| it.span.first > batch)
    }

    /// The batches that it should hold, and that none of these segments does. They must be in order.
    pub fn gaps_in(&self, segments: &[Span]) -> Vec<Span> {
        let mut gaps = Vec::new();
        for Stretch { span, .. } in &self.0 {
            let mut first = span.first;
            for held in segments.iter().filter(|it| span.contains(it.last)) {
                gaps.push(Span { first, last: BatchIndex(held.first.0 - 1) });
                first = first.max(held.last.next());
            }
            gaps.push(Span { first, last: span.last });
        }
        gaps.retain(|gap| gap.first <= gap.last);
        gaps
    }

    pub fn add(&mut self, stretch: Stretch) {
        self.0.extend((stretch.span.first <= stretch.span.last).then_some(stretch));
        self.0.sort_by_key(|it| it.span);
        self.0.dedup_by(|later, earlier| {
            let touches = later.span.first <= earlier.span.last.next();
            if touches {
                earlier.span.last = earlier.span.last.max(later.span.last);
            }
            touches
        });
    }

    /// Forgets the batches after this one.
    pub fn truncate(&mut self, last: BatchIndex) {
        self.0.retain(|it| it.span.first <= last);
        self.0.iter_mut().for_each(|it| it.span.last = it.span.last.min(last));
    }
}
