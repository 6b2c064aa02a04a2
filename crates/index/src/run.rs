//! A *run*: the excerpts of some thousands of requests, as they lie on disk.
//!
//! An entry in the store for each key and each event would cost more than the kernel spends on emitting them. So
//! records are packed into compressed pages, and a run is a few hundred entries.
//!
//! - **Requests** stay in their order, in which they compress well. Each has a *pointer* of five bytes, in the list of
//!   the bucket that its tag begins with. The store keeps one bucket's lists of all runs together, so a look-up reads
//!   a 256th of the pointers, in one scan.
//! - **Events** are sorted by their recipient's tag, so a feed reads only its own pages of each run.
//! - **Branches' books** are kept for each cut, but of a close's attempts only for the last.

use std::sync::Arc;

use bytes::Bytes;
use crank_kernel::{BatchIndex, BranchBooks, Hash, KernelId, KeyDigest, Mark, Time, prefetch};
use crank_node::LONGEST_HOLD;
use crank_node::excerpt::{Excerpt, Record, Tag};
use serde::{Deserialize, Serialize};
use serde_bytes::Bytes as Raw;
use zstd::bulk::{Compressor, Decompressor};

use crate::coverage::Span;
use crate::layout::Keys;
use crate::store::Snapshot;
use crate::{Audience, Entry, Place, StoreError};

/// Before compression. A page takes no further record once it is this large.
const PAGE_BYTES: usize = 16 << 10;
const COMPRESSION_LEVEL: i32 = -1;
/// Events are fetched from memory so many ahead of the one that is packed.
const AHEAD: usize = 8;
/// The rest of a tag, and the number of a page.
const POINTER_BYTES: usize = 5;

/// A batch, its hash, and a record of it.
pub type RequestRow<'a> = (BatchIndex, Hash, &'a Raw);
/// A tag, a place, and a record.
type EventRow<'a> = ([u8; 4], Time, BatchIndex, u32, &'a Raw);

/// A run that is ready to be written.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Run {
    pub span: Span,
    pub request_pages: Vec<Vec<u8>>,
    /// By bucket.
    pub pointers: Vec<(u8, Vec<u8>)>,
    /// Each with the tag of its last event.
    pub event_pages: Vec<(Tag, Vec<u8>)>,
    /// Each with the last batch before its cut.
    pub branch_books: Vec<(BatchIndex, Vec<u8>)>,
}

/// Cuts rows into pages.
struct Packer {
    compressor: Compressor<'static>,
    open: Vec<u8>,
}

/// Reads pages, one after another.
pub struct Unpacker(Decompressor<'static>);

impl Run {
    /// Packs consecutive excerpts of one era.
    pub fn pack(excerpts: &[Arc<Excerpt>]) -> Result<Self, StoreError> {
        let span =
            Span { after: *excerpts[0].after(), until: *excerpts[excerpts.len() - 1].until() };
        let (mut run, mut packer) = (Self::empty(span), Packer::new()?);
        let requests = excerpts.iter().flat_map(|excerpt| {
            let Mark { batch, hash, .. } = *excerpt.until();
            excerpt.requests().map(move |it| (it.tag, (batch, hash, Raw::new(it.bytes))))
        });
        run.pack_requests(requests, &mut packer)?;

        let events = excerpts.iter().flat_map(|it| it.events().map(|record| (it.until(), record)));
        let events: Vec<_> = events.collect();
        let rank =
            |(number, (_, record)): (u64, &(_, Record<'_>))| u64::from(record.tag.0) << 32 | number;
        let mut order: Vec<u64> = (0..).zip(&events).map(rank).collect();
        order.sort_unstable();
        let event = |rank: &u64| &events[*rank as u32 as usize];
        let events = order.iter().enumerate().map(|(nth, rank)| {
            // In this order they lie all over memory.
            order.get(nth + 2 * AHEAD).inspect(|later| prefetch(event(later)));
            order.get(nth + AHEAD).inspect(|later| prefetch(event(later).1.bytes));
            let (mark, Record { tag, position, bytes }) = *event(rank);
            (tag.0.to_be_bytes(), mark.time, mark.batch, position, Raw::new(bytes))
        });
        run.pack_events(events, &mut packer)?;
        run.pack_branch_books(excerpts, &mut packer)?;
        Ok(run)
    }

    /// All or a part of the run that ends with a batch on a disk.
    pub fn read(disk: &Snapshot, end: BatchIndex, part: Span) -> Result<Self, StoreError> {
        let (mut run, mut packer) = (Self::empty(part), Packer::new()?);
        let (keys, mut unpacker) = (disk.keys(), Unpacker::new()?);
        let is_wanted = |batch| part.after.batch < batch && batch <= part.until.batch;
        let mut unpack = |pages| {
            let pages = disk.range(pages).map(|page| unpacker.unpack(&page.value()?));
            pages.collect::<Result<Vec<_>, StoreError>>().map(|pages| pages.concat())
        };

        let bytes = unpack(keys.request_pages(end))?;
        let mut requests = Vec::new();
        for row in rows::<RequestRow<'_>>(&bytes) {
            let row = row?;
            let key =
                row.2.first_chunk().ok_or_else(|| StoreError::damaged("a record is short"))?;
            requests.extend(is_wanted(row.0).then_some((Tag::of_key(KeyDigest(*key)), row)));
        }
        run.pack_requests(requests.into_iter(), &mut packer)?;

        let bytes = unpack(keys.event_pages_from(end, Tag(0)))?;
        let events = rows::<EventRow<'_>>(&bytes).collect::<Result<Vec<_>, _>>()?;
        run.pack_events(events.into_iter().filter(|row| is_wanted(row.2)), &mut packer)?;

        let books = keys.branch_books(part.after.batch)..keys.branch_books(part.until.batch);
        for entry in disk.range(books) {
            let (key, page) = entry.into_inner()?;
            run.branch_books.push((Keys::run_of_pointers(&key).unwrap_or_default(), page.to_vec()));
        }
        Ok(run)
    }

    /// About how large it is.
    pub fn bytes(&self) -> usize {
        let pages = self.request_pages.iter().chain(self.pointers.iter().map(|it| &it.1));
        let pages = pages.chain(self.event_pages.iter().map(|it| &it.1));
        let pages = pages.chain(self.branch_books.iter().map(|it| &it.1));
        size_of::<Self>() + pages.map(Vec::len).sum::<usize>()
    }

    fn empty(span: Span) -> Self {
        let (request_pages, pointers, event_pages, branch_books) = Default::default();
        Self { span, request_pages, pointers, event_pages, branch_books }
    }

    fn pack_branch_books(
        &mut self,
        excerpts: &[Arc<Excerpt>],
        packer: &mut Packer,
    ) -> Result<(), StoreError> {
        let cuts = excerpts.iter().filter_map(|it| Some((it.until().time, it.branch_books()?)));
        let mut cuts = cuts.peekable();
        while let Some((Time(taken_ms), books)) = cuts.next() {
            let hold_ends = Time(taken_ms.saturating_add(LONGEST_HOLD.as_millis() as u64));
            if cuts.peek().is_none_or(|(next, _)| *next > hold_ends) {
                let page = packer.compressor.compress(&postcard::to_allocvec(books)?)?;
                self.branch_books.push((books.end().0, page));
            }
        }
        Ok(())
    }

    fn pack_requests<'a>(
        &mut self,
        rows: impl Iterator<Item = (Tag, RequestRow<'a>)>,
        packer: &mut Packer,
    ) -> Result<(), StoreError> {
        let mut pointers = Vec::new();
        for (tag, row) in rows {
            let page =
                u16::try_from(self.request_pages.len()).expect("fuel bounds a batch's results");
            pointers.push(u64::from(tag.0) << u16::BITS | u64::from(page));
            self.request_pages.extend(packer.add(&row)?);
        }
        self.request_pages.extend(packer.close()?);
        pointers.sort_unstable();
        pointers.dedup();
        let bucket = |pointer: &u64| (pointer >> (8 * POINTER_BYTES)) as u8;
        for same in pointers.chunk_by(|one, other| bucket(one) == bucket(other)) {
            let mut list = Vec::with_capacity(same.len() * POINTER_BYTES);
            same.iter().for_each(|it| list.extend(&it.to_be_bytes()[8 - POINTER_BYTES..]));
            self.pointers.push((bucket(&same[0]), list));
        }
        Ok(())
    }

    /// The rows are in the order of their tags.
    fn pack_events<'a>(
        &mut self,
        rows: impl Iterator<Item = EventRow<'a>>,
        packer: &mut Packer,
    ) -> Result<(), StoreError> {
        let mut last = Tag(0);
        for row in rows {
            last = Tag(u32::from_be_bytes(row.0));
            self.event_pages.extend(packer.add(&row)?.map(|page| (last, page)));
        }
        self.event_pages.extend(packer.close()?.map(|page| (last, page)));
        Ok(())
    }
}

/// The bucket of a key's pointers.
pub fn bucket_of(tag: Tag) -> u8 {
    tag.0.to_be_bytes()[0]
}

/// The pages to which a list points for a tag, the latest first.
pub fn pages_of(tag: Tag, list: &[u8]) -> impl Iterator<Item = u16> {
    let pointers = list.as_chunks::<POINTER_BYTES>().0.iter().rev();
    let own = pointers.filter(move |pointer| pointer[..3] == tag.0.to_be_bytes()[1..]);
    own.map(|&[.., high, low]| u16::from_be_bytes([high, low]))
}

impl Packer {
    fn new() -> Result<Self, StoreError> {
        Ok(Self { compressor: Compressor::new(COMPRESSION_LEVEL)?, open: Vec::new() })
    }

    /// Returns a page if the row has filled it.
    fn add(&mut self, row: &impl Serialize) -> Result<Option<Vec<u8>>, StoreError> {
        crank_kernel::append_encoded(&mut self.open, row);
        if self.open.len() < PAGE_BYTES { Ok(None) } else { self.close() }
    }

    fn close(&mut self) -> Result<Option<Vec<u8>>, StoreError> {
        let page = (!self.open.is_empty()).then(|| self.compressor.compress(&self.open));
        self.open.clear();
        Ok(page.transpose()?)
    }
}

impl Unpacker {
    pub fn new() -> Result<Self, StoreError> {
        Ok(Self(Decompressor::new()?))
    }

    /// Shows `pick` the rows of a page of requests, the last first, until it makes something of one.
    pub fn last_request<T>(
        &mut self,
        page: &[u8],
        pick: impl FnMut(RequestRow<'_>) -> Option<T>,
    ) -> Result<Option<T>, StoreError> {
        let page = self.unpack(page)?;
        Ok(rows(&page).collect::<Result<Vec<_>, _>>()?.into_iter().rev().find_map(pick))
    }

    /// Adds a page's events for an audience to `entries`.
    pub fn events(
        &mut self,
        page: &[u8],
        (kernel, audience): (KernelId, &Audience),
        entries: &mut Vec<Entry>,
    ) -> Result<(), StoreError> {
        for row in rows::<EventRow<'_>>(&self.unpack(page)?) {
            let (tag, time, batch, position, record) = row?;
            if audience.has(Tag(u32::from_be_bytes(tag))) {
                let place = Place { time, kernel, batch, position };
                entries.push(Entry { place, record: Bytes::copy_from_slice(record) });
            }
        }
        Ok(())
    }

    pub fn branch_books(&mut self, page: &[u8]) -> Result<BranchBooks, StoreError> {
        Ok(postcard::from_bytes(&self.unpack(page)?)?)
    }

    fn unpack(&mut self, page: &[u8]) -> Result<Vec<u8>, StoreError> {
        let size = zstd::zstd_safe::get_frame_content_size(page).ok().flatten();
        let rows = size.and_then(|size| self.0.decompress(page, size as usize).ok());
        rows.ok_or_else(|| StoreError::damaged("a page cannot be unpacked"))
    }
}

fn rows<'a, T: Deserialize<'a>>(mut bytes: &'a [u8]) -> impl Iterator<Item = postcard::Result<T>> {
    std::iter::from_fn(move || {
        let row =
            (!bytes.is_empty()).then(|| postcard::take_from_bytes(std::mem::take(&mut bytes)))?;
        Some(row.map(|(row, rest)| {
            bytes = rest;
            row
        }))
    })
}
