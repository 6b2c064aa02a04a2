//! What has changed since the last checkpoint, and how that becomes records.

use std::fmt;
use std::ops::Range;

use bytes::Bytes;
use serde::Serialize;

use super::{Change, Field, Record, Section};
use crate::collections::encoding::{append, encode};
use crate::{BatchIndex, RootSum};

/// What has changed since the last checkpoint. Cheap to take on the crank loop; the work is in
/// [`encode`](Self::encode), which any thread can do while the kernel runs on.
pub struct Delta {
    batch: BatchIndex,
    sections: Vec<SealSection>,
}

type SealSection = Box<dyn FnOnce(&mut Sealer<'_>) + Send>;

/// Records in the order of their keys. All share one buffer, which costs less than an allocation for each.
#[derive(Default)]
pub struct Records {
    bytes: Vec<u8>,
    spans: Vec<Span>,
}

/// Where a key is, and where the value that follows it ends.
struct Span {
    key: Range<usize>,
    value_end: Option<usize>,
}

/// Turns changes into records, and counts them into the root.
pub(crate) struct Sealer<'a> {
    sum: &'a mut RootSum,
    progress: &'a mut dyn FnMut(),
    records: Records,
    scratch: Vec<u8>,
}

impl Delta {
    pub(crate) fn new(batch: BatchIndex) -> Self {
        Self { batch, sections: Vec::new() }
    }

    /// The batch after which it was taken.
    pub fn batch(&self) -> BatchIndex {
        self.batch
    }

    /// Encodes the changes, and moves `sum` from the last checkpoint's records to this one's. It calls
    /// `progress` after each, so that the caller can spread the work over time.
    pub fn encode(self, sum: &mut RootSum, progress: &mut dyn FnMut()) -> Records {
        let Records { bytes, mut spans } = self.unsorted(sum, progress);
        let key = |span: &Span| &bytes[span.key.clone()];
        // A key that was removed and then written again has two changes, and the write stands.
        spans.sort_by(|a, b| key(a).cmp(key(b)).then(b.value_end.cmp(&a.value_end)));
        spans.dedup_by(|later, earlier| key(later) == key(earlier));
        Records { bytes, spans }
    }

    /// The same, for one who wants to keep single records.
    pub fn seal(self, sum: &mut RootSum) -> Vec<Record> {
        let record = |(key, value): (&[u8], Option<&[u8]>)| Record {
            key: Bytes::copy_from_slice(key),
            value: value.map(Bytes::copy_from_slice),
        };
        self.encode(sum, &mut || {}).iter().map(record).collect()
    }

    /// Only moves `sum`, for one who wants the root and not the records.
    pub fn add_to(self, sum: &mut RootSum) {
        self.unsorted(sum, &mut || {});
    }

    fn unsorted(self, sum: &mut RootSum, progress: &mut dyn FnMut()) -> Records {
        let mut sealer = Sealer { sum, progress, records: Records::default(), scratch: Vec::new() };
        self.sections.into_iter().for_each(|seal_section| seal_section(&mut sealer));
        sealer.records
    }

    pub(crate) fn push<K: Field, V: Field>(
        &mut self,
        section: Section,
        changes: impl Iterator<Item = Change<K, V>> + Send + 'static,
    ) {
        self.push_with(move |sealer| {
            changes.for_each(|it| sealer.change(section, &it.key, it.before, it.after));
        });
    }

    /// Leaves even the finding of some changes to the thread that seals.
    pub(crate) fn push_with(&mut self, seal: impl FnOnce(&mut Sealer<'_>) + Send + 'static) {
        self.sections.push(Box::new(seal));
    }
}

impl fmt::Debug for Delta {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Delta").field("batch", &self.batch).finish_non_exhaustive()
    }
}

impl Records {
    /// Each key with its value, or with none if it was removed.
    pub fn iter(&self) -> impl Iterator<Item = (&[u8], Option<&[u8]>)> {
        self.spans.iter().map(|Span { key, value_end }| {
            (&self.bytes[key.clone()], value_end.map(|end| &self.bytes[key.end..end]))
        })
    }
}

impl Sealer<'_> {
    pub fn change<V: Serialize>(
        &mut self,
        section: Section,
        key: &impl Serialize,
        before: Option<V>,
        after: Option<V>,
    ) {
        let Self { sum, progress, records: Records { bytes, spans }, scratch } = self;
        let start = bytes.len();
        append(bytes, &(section as u8, key));
        let middle = bytes.len();
        after.iter().for_each(|value| append(bytes, value));
        let (key, value) = bytes[start..].split_at(middle - start);
        let (before, after) = (before.map(|it| encode(scratch, &it)), after.map(|_| value));
        if before == after {
            return bytes.truncate(start);
        }
        before.inspect(|value| sum.remove(key, value));
        after.inspect(|value| sum.add(key, value));
        spans.push(Span { key: start..middle, value_end: after.map(|_| bytes.len()) });
        progress();
    }
}
