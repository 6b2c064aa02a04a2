//! What has changed since the last checkpoint, and how that becomes records.

use std::fmt;
use std::ops::Range;

use bytes::Bytes;
use serde::Serialize;

use super::{Change, Field, Record, Section};
use crate::collections::encoding::{append, encode};
use crate::{BatchIndex, Hash, RootSum, file_key};

/// What has changed since the last checkpoint. Cheap to take on the crank loop; the work is in
/// [`encode`](Self::encode), which any thread can do while the kernel runs on.
pub struct Delta {
    batch: BatchIndex,
    sections: Vec<SealSection>,
}

type SealSection = Box<dyn FnOnce(&mut Sealer<'_>) + Send>;

/// A value that is larger is not copied until its turn comes. The kernel shares it, so a checkpoint of
/// a hundred megabytes of tasks or results does not take as much again.
const COPIED_BYTES_MAX: usize = 256;

/// Records in the order of their keys. Most share one buffer, which costs less than an allocation for each.
#[derive(Default)]
pub struct Records {
    bytes: Vec<u8>,
    spans: Vec<Span>,
}

struct Span {
    key: Range<usize>,
    value: Option<Value>,
}

enum Value {
    /// It follows its key, and ends here.
    Copied(usize),
    Shared(Encode),
    File(Bytes),
}

/// Writes a value at the end of a buffer.
type Encode = Box<dyn Fn(&mut Vec<u8>)>;

/// Turns changes into records, and counts them into the root.
pub(crate) struct Sealer<'a> {
    sum: &'a mut RootSum,
    progress: &'a mut dyn FnMut(usize),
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
    /// `progress` with the size of each, so that the caller can spread the work over time.
    pub fn encode(self, sum: &mut RootSum, progress: &mut dyn FnMut(usize)) -> Records {
        let Records { bytes, mut spans } = self.unsorted(sum, progress);
        let key = |span: &Span| &bytes[span.key.clone()];
        // A key that was removed and then written again has two changes, and the write stands.
        spans.sort_by(|a, b| key(a).cmp(key(b)).then(a.value.is_none().cmp(&b.value.is_none())));
        spans.dedup_by(|later, earlier| key(later) == key(earlier));
        Records { bytes, spans }
    }

    /// The same, for one who wants to keep single records.
    pub fn seal(self, sum: &mut RootSum) -> Vec<Record> {
        let mut records = Vec::new();
        self.encode(sum, &mut |_| {}).for_each(|key, value| {
            let copy = Bytes::copy_from_slice;
            records.push(Record { key: copy(key), value: value.map(copy) });
        });
        records
    }

    /// Only moves `sum`, for one who wants the root and not the records.
    pub fn add_to(self, sum: &mut RootSum) {
        self.unsorted(sum, &mut |_| {});
    }

    fn unsorted(self, sum: &mut RootSum, progress: &mut dyn FnMut(usize)) -> Records {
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
            for Change { key, before, after } in changes {
                let bytes = sealer.change(section, &key, before.as_ref(), after.as_ref());
                if let Some(value) = after.filter(|_| bytes > COPIED_BYTES_MAX) {
                    sealer.share_last(Box::new(move |buffer| append(buffer, &value)));
                }
            }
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
    /// Visits each key with its value, or with none if it was removed.
    pub fn for_each(self, mut visit: impl FnMut(&[u8], Option<&[u8]>)) {
        let mut scratch = Vec::new();
        for Span { key, value } in self.spans {
            let value = value.as_ref().map(|value| match value {
                Value::Copied(end) => &self.bytes[key.end..*end],
                Value::File(content) => content,
                Value::Shared(encode) => {
                    scratch.clear();
                    encode(&mut scratch);
                    &scratch
                }
            });
            visit(&self.bytes[key], value);
        }
    }
}

impl Sealer<'_> {
    /// Returns the size of the value that it has added, if any.
    pub fn change<V: Serialize>(
        &mut self,
        section: Section,
        key: &impl Serialize,
        before: Option<V>,
        after: Option<V>,
    ) -> usize {
        let Self { sum, progress, records: Records { bytes, spans }, scratch } = self;
        let start = bytes.len();
        append(bytes, &(section as u8, key));
        let middle = bytes.len();
        after.iter().for_each(|value| append(bytes, value));
        let (key, value) = bytes[start..].split_at(middle - start);
        let (before, after) = (before.map(|it| encode(scratch, &it)), after.map(|_| value));
        if before == after {
            bytes.truncate(start);
            return 0;
        }
        before.inspect(|value| sum.remove(key, value));
        after.inspect(|value| sum.add(key, value));
        spans.push(Span { key: start..middle, value: after.map(|_| Value::Copied(bytes.len())) });
        progress(bytes.len() - start);
        bytes.len() - middle
    }

    /// Adds a [file](crate::Files) or, with no content, removes it.
    pub fn file(&mut self, name: Hash, content: Option<Bytes>) {
        let Records { bytes, spans } = &mut self.records;
        let start = bytes.len();
        bytes.extend(file_key(name));
        (self.progress)(content.as_ref().map_or(0, Bytes::len));
        spans.push(Span { key: start..bytes.len(), value: content.map(Value::File) });
    }

    /// Gives up the copy of the last value.
    fn share_last(&mut self, encode: Encode) {
        let Records { bytes, spans } = &mut self.records;
        let span = spans.last_mut().expect("a value was added");
        bytes.truncate(span.key.end);
        span.value = Some(Value::Shared(encode));
    }
}
