//! The keys of the store. Numbers are big-endian, so that keys sort as they do.
//!
//! | Key | Value |
//! |---|---|
//! | kernel | Its [`Coverage`](crate::coverage::Coverage) |
//! | kernel, generation, `S`, time, batch | The span of the [run](crate::run) that ends there |
//! | kernel, generation, `R`, batch, number | A page of that run's requests |
//! | kernel, generation, `P`, bucket, batch | Pointers into those pages |
//! | kernel, generation, `E`, batch, last tag, number | A page of its events |
//! | kernel, generation, `B`, batch | What the kernel's branches owned at a cut after that batch |

use std::ops::Range;

use crank_kernel::{BatchIndex, KernelId, Time};
use crank_node::excerpt::Tag;

/// Raise it with any change to keys, values or records. An index of another layout is built anew.
pub const VERSION: [u8; 2] = [crank_kernel::FORMAT, 4];
/// That of format 7, whose keys, values and records are read as today's. Histories keep its runs since their upgrade.
pub const EARLIER_VERSION: [u8; 2] = [7, 4];
pub const VERSION_KEY: &str = "version";

/// The keys of one generation of one kernel.
#[derive(Clone, Copy)]
pub struct Keys {
    kernel: KernelId,
    generation: u32,
}

pub fn coverage_key(kernel: KernelId) -> [u8; 4] {
    kernel.0.to_be_bytes()
}

impl Keys {
    pub fn new(kernel: KernelId, generation: u32) -> Self {
        Self { kernel, generation }
    }

    pub fn earlier_generations(self) -> Range<Vec<u8>> {
        Self { generation: 0, ..self }.key(0, &[])..self.key(0, &[])
    }

    pub fn span(self, time: Time, run: BatchIndex) -> Vec<u8> {
        self.key(b'S', &[&time.0.to_be_bytes(), &run.0.to_be_bytes()])
    }

    pub fn spans_from(self, time: Time) -> Range<Vec<u8>> {
        self.span(time, BatchIndex(0))..self.key(b'S' + 1, &[])
    }

    pub fn request_page(self, run: BatchIndex, number: u16) -> Vec<u8> {
        self.key(b'R', &[&run.0.to_be_bytes(), &number.to_be_bytes()])
    }

    pub fn request_pages(self, run: BatchIndex) -> Range<Vec<u8>> {
        self.request_page(run, 0)..self.request_page(run.next(), 0)
    }

    pub fn pointers(self, bucket: u8, run: BatchIndex) -> Vec<u8> {
        self.key(b'P', &[&[bucket], &run.0.to_be_bytes()])
    }

    pub fn bucket(self, bucket: u8) -> Range<Vec<u8>> {
        self.pointers(bucket, BatchIndex(0))..self.pointers(bucket, BatchIndex(u64::MAX))
    }

    pub fn bucket_from(self, bucket: u8, run: BatchIndex) -> Range<Vec<u8>> {
        self.pointers(bucket, run)..self.bucket(bucket).end
    }

    /// Also gives the batch of the branches' books.
    pub fn run_of_pointers(key: &[u8]) -> Option<BatchIndex> {
        Some(BatchIndex(u64::from_be_bytes(*key.last_chunk()?)))
    }

    pub fn event_page(self, run: BatchIndex, last: Tag, number: u32) -> Vec<u8> {
        self.key(b'E', &[&run.0.to_be_bytes(), &last.0.to_be_bytes(), &number.to_be_bytes()])
    }

    pub fn event_pages_from(self, run: BatchIndex, tag: Tag) -> Range<Vec<u8>> {
        self.event_page(run, tag, 0)..self.event_page(run.next(), Tag(0), 0)
    }

    pub fn last_tag_of_event_page(key: &[u8]) -> Option<Tag> {
        Some(Tag((u64::from_be_bytes(*key.last_chunk()?) >> u32::BITS) as u32))
    }

    pub fn branch_books(self, batch: BatchIndex) -> Vec<u8> {
        self.key(b'B', &[&batch.0.to_be_bytes()])
    }

    fn key(self, kind: u8, parts: &[&[u8]]) -> Vec<u8> {
        let mut key = Vec::with_capacity(32);
        key.extend(self.kernel.0.to_be_bytes());
        key.extend(self.generation.to_be_bytes());
        key.push(kind);
        parts.iter().for_each(|part| key.extend_from_slice(part));
        key
    }
}
