//! Which segments are here, and where the gaps are.

use std::collections::BTreeMap;

use crank_kernel::BatchIndex;

use crate::segment::Span;
use crate::stored::Stored;

/// The segments that are not known to be damaged.
#[derive(Default)]
pub(super) struct History {
    by_last: BTreeMap<BatchIndex, Span>,
    /// The shared store holds these batches, so none of them is missed.
    stored: Stored,
    /// There is no gap up to here. It is remembered because it is asked for after every order.
    complete_until: BatchIndex,
}

impl History {
    pub fn insert(&mut self, span: Span) {
        let longest = self.by_last.entry(span.last).or_insert(span);
        *longest = span.min(*longest);
        self.extend();
    }

    pub fn remove(&mut self, span: Span) {
        self.by_last.remove(&span.last);
        self.recount();
    }

    pub fn stored(&self) -> &Stored {
        &self.stored
    }

    pub fn set_stored(&mut self, stored: Stored) {
        self.stored = stored;
        self.recount();
    }

    pub fn complete_until(&self) -> BatchIndex {
        self.complete_until
    }

    /// The first segment that ends at or after a batch.
    pub fn at_or_after(&self, batch: BatchIndex) -> Option<Span> {
        self.by_last.range(batch..).next().map(|(_, &span)| span)
    }

    /// Where the history goes on after a missing batch, here or in the shared store.
    pub fn resumes_after(&self, gap: BatchIndex) -> Option<BatchIndex> {
        let stored = self.stored.after(gap).map(|it| it.span);
        self.at_or_after(gap).into_iter().chain(stored).map(|span| span.first).min()
    }

    pub fn holding(&self, batch: BatchIndex) -> Option<Span> {
        self.at_or_after(batch).filter(|span| span.contains(batch))
    }

    /// The segments that hold any of a span's batches, in order.
    pub fn overlapping(&self, span: Span) -> impl Iterator<Item = Span> {
        let later = self.by_last.range(span.first..).map(|(_, &other)| other);
        later.take_while(move |other| other.first <= span.last)
    }

    /// The batch after which the segments here lead to this one without a gap.
    pub fn last_missing(&self, mut batch: BatchIndex) -> BatchIndex {
        while let Some(span) = self.by_last.get(&batch) {
            batch = BatchIndex(span.first.0 - 1);
        }
        batch
    }

    /// The first batch, from this one on, that is neither here nor in the shared store.
    pub fn first_missing(&self, from: BatchIndex) -> BatchIndex {
        let mut batch = from.max(self.complete_until.next());
        while let Some(span) =
            self.holding(batch).or_else(|| Some(self.stored.holding(batch)?.span))
        {
            batch = span.last.next();
        }
        batch
    }

    fn recount(&mut self) {
        self.complete_until = self.stored.through();
        self.extend();
    }

    fn extend(&mut self) {
        self.complete_until = BatchIndex(self.first_missing(BatchIndex(1)).0 - 1);
    }
}

impl FromIterator<Span> for History {
    fn from_iter<I: IntoIterator<Item = Span>>(spans: I) -> Self {
        let mut history = Self::default();
        spans.into_iter().for_each(|span| history.insert(span));
        history
    }
}
