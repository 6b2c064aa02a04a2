//! Which of a kernel's batches are on disk.

use crank_kernel::{BatchIndex, Mark};
use serde::{Deserialize, Serialize};

use crate::Edges;

/// The batches from one mark to a later one.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Span {
    pub after: Mark,
    pub until: Mark,
}

/// Invariant: the spans are in order, with a gap between each two.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Coverage {
    /// Part of every key. Raising it drops all runs at once, and leaves them to be swept.
    generation: u32,
    swept_until: u32,
    spans: Vec<Span>,
    /// Events up to here are no longer kept.
    expired: Option<Mark>,
    /// The batches up to here are of a format that had no index.
    origin: BatchIndex,
    /// How many lists of pointers each bucket has. A key is called unused only if all of them were read.
    pointer_lists: Vec<u32>,
}

impl Coverage {
    pub fn generation(&self) -> u32 {
        self.generation
    }

    pub fn has_garbage(&self) -> bool {
        self.swept_until < self.generation
    }

    pub fn note_swept(&mut self, until_generation: u32) {
        self.swept_until = until_generation;
    }

    /// Begins a generation with nothing in it.
    pub fn clear(&mut self) {
        let Self { generation, swept_until, .. } = *self;
        *self = Self { generation: generation + 1, swept_until, ..Self::default() };
    }

    /// Only this one is read: an answer from an earlier span could be outdated by the gap after it.
    pub fn last_span(&self) -> Option<&Span> {
        self.spans.last()
    }

    pub fn origin(&self) -> BatchIndex {
        self.origin
    }

    pub fn set_origin(&mut self, origin: BatchIndex) {
        self.origin = origin;
    }

    /// The last batch before each gap and the last in it, the latest gap first.
    pub fn gaps(&self) -> impl Iterator<Item = (BatchIndex, BatchIndex)> {
        let gaps = self.spans.iter().enumerate().rev().map(|(place, span)| {
            let before = self.spans[..place].last().map_or(self.origin, |it| it.until.batch);
            (before, span.after.batch)
        });
        gaps.filter(|(before, last)| before < last)
    }

    /// The edges of the latest gap.
    pub fn edges(&self) -> Option<Edges> {
        let (_, last) = self.gaps().next()?;
        let place = self.spans.iter().position(|it| it.after.batch == last)?;
        let after = self.spans[..place].last().map(|it| it.until);
        Some(Edges { after, until: self.spans[place].after })
    }

    /// Whether these batches are the end of a gap, or all of it.
    pub fn has_room_for(&self, span: &Span) -> bool {
        self.spans.iter().position(|it| it.after == span.until).is_some_and(|place| {
            let before = self.spans[..place].last();
            before.is_none_or(|it| it.until.batch < span.after.batch || it.until == span.after)
        })
    }

    /// Whether these batches lie inside a gap that has a span after it, and touch neither of its ends.
    pub fn has_room_apart(&self, span: &Span) -> bool {
        let is_apart =
            |it: &Span| it.until.batch < span.after.batch || span.until.batch < it.after.batch;
        self.spans.iter().all(is_apart)
            && self.last_span().is_some_and(|it| span.until.batch < it.after.batch)
    }

    pub fn holding(&self, batch: BatchIndex) -> Option<&Span> {
        self.spans.iter().find(|span| span.after.batch < batch && batch <= span.until.batch)
    }

    /// Whether a mark shows that some span is of another past.
    pub fn contradicts(&self, mark: &Mark) -> bool {
        let mut ends = self.spans.iter().flat_map(|span| [&span.after, &span.until]);
        ends.any(|end| end.batch == mark.batch && end != mark)
    }

    /// Whether it goes beyond a replica's last batch in another era, and so may hold batches that were given up.
    pub fn outlives(&self, head: &Mark) -> bool {
        self.last_span().is_some_and(|it| it.until.batch > head.batch && it.until.era != head.era)
    }

    /// Adds batches that it does not have.
    pub fn add(&mut self, span: Span) {
        let place = self.spans.partition_point(|it| it.until.batch <= span.after.batch);
        self.spans.insert(place, span);
        self.spans.dedup_by(|later, earlier| {
            let joins = earlier.until == later.after;
            earlier.until = if joins { later.until } else { earlier.until };
            joins
        });
    }

    /// Drops the batches after the end of a run.
    pub fn truncate(&mut self, end: Mark) {
        self.spans.retain(|it| it.after.batch < end.batch);
        let ends = self.spans.iter_mut().map(|it| &mut it.until).chain(&mut self.expired);
        ends.filter(|it| it.batch > end.batch).for_each(|it| *it = end);
    }

    pub fn expired(&self) -> Option<&Mark> {
        self.expired.as_ref()
    }

    pub fn has_expired(&self, span: &Span) -> bool {
        self.expired.is_some_and(|expired| span.until.batch <= expired.batch)
    }

    pub fn expire(&mut self, until: Mark) {
        self.expired = Some(until);
    }

    pub fn pointer_lists(&self, bucket: u8) -> u32 {
        self.pointer_lists.get(usize::from(bucket)).copied().unwrap_or(0)
    }

    pub fn discount_pointer_list(&mut self, bucket: u8) {
        if let Some(count) = self.pointer_lists.get_mut(usize::from(bucket)) {
            *count = count.saturating_sub(1);
        }
    }

    pub fn count_pointer_list(&mut self, bucket: u8) {
        self.pointer_lists.resize(1 << u8::BITS, 0);
        self.pointer_lists[usize::from(bucket)] += 1;
    }
}
