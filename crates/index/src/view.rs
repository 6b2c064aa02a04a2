//! Reads one kernel's index: its recent excerpts, and the runs that lead up to them without a gap.

use std::sync::Arc;

use bytes::Bytes;
use crank_kernel::{
    ActorId, Backdate, BatchIndex, BranchBooks, DeliveryId, Finished, Hash, KernelId, KeyDigest,
    Mark, RequestId, Time,
};
use crank_node::excerpt::{
    EndRecord, Excerpt, Tag, decode_end, decode_handler, decode_request, key_of_ends,
};
use serde::{Deserialize, Serialize};

use crate::coverage::Span;
use crate::key_search::KeySearch;
use crate::layout::Keys;
use crate::page::PageBuilder;
use crate::run::{RequestRow, Unpacker, bucket_of, pages_of};
use crate::store::Snapshot;
use crate::{Audience, Edges, Entry, Page, Place, StoreError, Stretch, rfc3339};

/// Bounds the time that a page takes when few events are for its audience.
const RUNS_A_PAGE: usize = 32;

/// What became of the last request that had a key.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum KeyState {
    /// No batch since the first has admitted one.
    Unused,
    /// It has not ended. The hash is that of the batch that admitted it.
    Running(RequestId, Hash),
    /// It has.
    Finished(Finished),
}

/// Why one replica's index gives no answer. Another's may.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Unanswered {
    /// It lacks the latest batches.
    #[error("its latest batches are not indexed yet")]
    Behind,
    /// It lacks batches up to this time.
    #[error("some batches before {} are not indexed yet", rfc3339(*.0))]
    Gap(Time),
    /// The history up to this place is in a format that had no index.
    #[error("the batches before the upgrade of {} are not indexed", rfc3339(.0.time))]
    EarlierFormat(Place),
    /// It no longer keeps the events up to this place.
    #[error("its events before {} are no longer kept", rfc3339(.0.time))]
    Expired(Place),
    /// Its disk has failed it.
    #[error("{0}")]
    Unreadable(String),
    /// It lacks batches up to this place, and its replica's history cannot give them.
    #[error("the history lacks batches before {}", rfc3339(.0.time))]
    Lost(Place),
}

pub(crate) struct View {
    kernel: KernelId,
    /// Never empty.
    recent: Vec<Arc<Excerpt>>,
    disk: Option<Snapshot>,
    /// It has every batch after this.
    start: Mark,
    /// Whether the disk's last span is of the same past as the recent excerpts.
    is_disk_current: bool,
}

/// The [ends](crank_kernel::Event::is_end) of a name that are nearest to a place.
#[derive(Debug, Clone, Default, serde::Serialize, serde::Deserialize)]
pub struct EndsAround {
    /// The last before it.
    pub previous: Option<End>,
    /// The first that is not, and its data.
    pub next: Option<(End, Bytes)>,
}

/// Where one of them stands.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, serde::Serialize, serde::Deserialize,
)]
pub struct End {
    /// Where it counts, which may be [before it was published](crank_kernel::Backdate).
    pub place: Place,
    /// The crank that has committed it, if that is known.
    pub decision: Option<DeliveryId>,
    /// Whether it is from before an upgrade. Only [`EndsAround::note_upgrade`] can tell.
    pub is_earlier: bool,
}

impl EndsAround {
    /// Marks those up to the last batch of an earlier format.
    pub fn note_upgrade(&mut self, seam: BatchIndex) {
        let ends = self.previous.iter_mut().chain(self.next.as_mut().map(|it| &mut it.0));
        ends.for_each(|it| it.is_earlier = it.place.batch <= seam);
    }
}

type Answered<T> = Result<Result<T, Unanswered>, StoreError>;

impl View {
    pub fn new(kernel: KernelId, recent: Vec<Arc<Excerpt>>, disk: Option<Snapshot>) -> Self {
        let (first, head) = (*recent[0].after(), *recent[recent.len() - 1].until());
        // After a restart, the replica runs batches again that the disk already has.
        let joins = |span: &&Span| match span.until.batch > head.batch {
            true => span.until.era == head.era,
            false => span.until == first || recent.iter().any(|it| *it.until() == span.until),
        };
        let span = disk.as_ref().and_then(|disk| disk.coverage().last_span()).filter(joins);
        let start = span.map(|span| span.after).filter(|start| start.batch < first.batch);
        let is_disk_current = span.is_some();
        Self { kernel, start: start.unwrap_or(first), is_disk_current, recent, disk }
    }

    /// It has every batch after this place.
    pub fn start(&self) -> Place {
        Place::at(self.kernel, &self.start)
    }

    pub fn find(&self, key: KeyDigest) -> Answered<KeyState> {
        let mut search = KeySearch::new(self.kernel, key);
        let found = self.search(key, |row| search.meet(row))?;
        let has_read_all = self.start.batch == BatchIndex(0) || self.starts_at_origin();
        Ok(match found.or(search.finish().filter(|_| has_read_all)) {
            Some(state) => Ok(state),
            None if self.start.batch == BatchIndex(0) => Ok(KeyState::Unused),
            None if self.starts_at_origin() => Err(Unanswered::EarlierFormat(self.start())),
            None => Err(Unanswered::Gap(self.start.time)),
        })
    }

    pub fn was_used_by(&self, batch: BatchIndex, key: KeyDigest) -> Answered<bool> {
        let has_all = |disk: &&Snapshot| {
            disk.coverage()
                .holding(batch)
                .is_some_and(|it| it.after.batch <= disk.coverage().origin())
        };
        let Some(disk) = self.disk.as_ref().filter(has_all) else {
            return Ok(Err(Unanswered::Gap(self.start.time)));
        };
        let is_use = |(_, _, record): RequestRow<'_>| {
            decode_request(record).filter(|it| it.0 == key && it.1 <= batch).map(drop)
        };
        Ok(Ok(self.find_on(disk, (Tag::of_key(key), BatchIndex(0)), is_use)?.is_some()))
    }

    pub fn handler(&self, request: RequestId) -> Answered<Option<(ActorId, String)>> {
        let found = self.search(request.key, |(_, _, record)| {
            let (key, admitted, ..) = decode_request(record)?;
            let is_its = (key, admitted) == (request.key, request.batch);
            decode_handler(record).filter(|_| is_its)
        })?;
        let is_in_gap = request.batch <= self.start.batch && !self.starts_at_origin();
        Ok(if is_in_gap { Err(Unanswered::Gap(self.start.time)) } else { Ok(found) })
    }

    pub fn ends_around(&self, actor: &ActorId, since: Place, at: Place) -> Answered<EndsAround> {
        if since < self.start() && !self.starts_at_origin() {
            return Ok(Err(Unanswered::Gap(self.start.time)));
        }
        let (key, kernel) = (key_of_ends(actor), self.kernel);
        let (tag, mut ends) = (Tag::of_key(key), EndsAround::default());
        let meet = |ends: &mut EndsAround, batch, record: &[u8]| {
            let Some(EndRecord { time, position, data, crank, backdate }) = decode_end(record, key)
            else {
                return;
            };
            let end = End {
                place: Place { time, kernel, batch, position }.backdated(backdate),
                decision: Backdate::decision_of(
                    backdate,
                    DeliveryId { kernel, batch, position: crank },
                ),
                is_earlier: false,
            };
            if (since..at).contains(&end.place) {
                ends.previous = ends.previous.max(Some(end));
            } else if end.place >= at && ends.next.as_ref().is_none_or(|it| end < it.0) {
                ends.next = Some((end, Bytes::copy_from_slice(data)));
            }
        };
        if let Some(disk) = self.runs()
            && let Some(first) = disk.spans_from(since.time).next().transpose()?
        {
            let (keys, mut unpacker) = (disk.keys(), Unpacker::new()?);
            let first = first.until.batch.max(self.start.batch.next());
            for entry in disk.range(keys.bucket_from(bucket_of(tag), first)) {
                let (name, list) = entry.into_inner()?;
                let run = Keys::run_of_pointers(&name).unwrap_or_default();
                for number in pages_of(tag, &list) {
                    let page = disk.require(keys.request_page(run, number))?;
                    unpacker.last_request(&page, |(batch, _, record)| {
                        meet(&mut ends, batch, record);
                        None::<()>
                    })?;
                }
                if ends.next.is_some() {
                    return Ok(Ok(ends));
                }
            }
        }
        for excerpt in &self.recent {
            let records = excerpt.requests().filter(|record| record.tag == tag);
            records.for_each(|record| meet(&mut ends, excerpt.until().batch, record.bytes));
        }
        Ok(Ok(ends))
    }

    /// Shows the records that may be a key's, newest first, until one gives an answer.
    fn search<T>(
        &self,
        key: KeyDigest,
        mut meet: impl FnMut(RequestRow<'_>) -> Option<T>,
    ) -> Result<Option<T>, StoreError> {
        let tag = Tag::of_key(key);
        let in_memory = self.recent.iter().rev().find_map(|excerpt| {
            let Mark { batch, hash, .. } = *excerpt.until();
            let mut records = excerpt.requests().rev().filter(|record| record.tag == tag);
            records.find_map(|record| meet((batch, hash, record.bytes.into())))
        });
        match (in_memory, self.runs()) {
            (None, Some(disk)) => self.find_on(disk, (tag, self.start.batch), meet),
            (found, _) => Ok(found),
        }
    }

    pub fn branch_books(&self, batch: BatchIndex) -> Result<Option<BranchBooks>, StoreError> {
        let next = self.recent.iter().find(|excerpt| excerpt.after().batch == batch);
        let (None, Some(disk)) = (next, &self.disk) else {
            return Ok(next.and_then(|next| next.branch_books()).cloned());
        };
        let page = disk.get(disk.keys().branch_books(batch))?;
        page.map(|page| Unpacker::new()?.branch_books(&page)).transpose()
    }

    pub fn stretch(&self, edges: Edges, bytes: usize) -> Answered<Stretch> {
        let disk = self.disk.as_ref().filter(|_| self.is_disk_current);
        let written = disk.and_then(|it| it.coverage().last_span()).map(|it| it.until.batch);
        match disk {
            _ if edges.until.batch <= self.start.batch => Ok(Err(Unanswered::Gap(self.start.time))),
            Some(disk) if written >= Some(edges.until.batch) => {
                Stretch::read(disk, edges, bytes).map(Ok)
            }
            _ => Ok(Err(Unanswered::Behind)),
        }
    }

    pub fn page(&self, after: Place, audience: &Audience, room_bytes: usize) -> Answered<Page> {
        let at = |mark: &Mark| Place::at(self.kernel, mark);
        let needs_runs = after < at(self.recent[0].after());
        let expired = self.disk.as_ref().and_then(|disk| disk.coverage().expired()).map(at);
        if let Some(expired) = expired.filter(|&expired| needs_runs && after < expired) {
            return Ok(Err(Unanswered::Expired(expired)));
        }
        // Feeds begin with the upgrade to a format that has them.
        if after < at(&self.start) && !self.starts_at_origin() {
            return Ok(Err(Unanswered::Gap(self.start.time)));
        }
        // Whoever asks from an earlier time must not take that for all since then.
        if after < at(&self.start) && after.is_chosen_time() && self.start.batch > BatchIndex(0) {
            return Ok(Err(Unanswered::Expired(at(&self.start))));
        }
        let start = if needs_runs { &self.start } else { self.recent[0].after() };
        let mut page = PageBuilder::new(self.kernel, start, after, room_bytes);
        if let Some(disk) = self.runs().filter(|_| needs_runs)
            && !self.add_runs(disk, (after, audience), &mut page)?
        {
            return Ok(Ok(page.finish(false)));
        }
        let is_latest = self.recent.iter().all(|excerpt| {
            let records = excerpt.events().filter(|record| audience.has(record.tag));
            let entries = records.map(|record| Entry {
                place: Place { position: record.position, ..at(excerpt.until()) },
                record: Bytes::copy_from_slice(record.bytes),
            });
            page.add(entries, excerpt.until())
        });
        Ok(Ok(page.finish(is_latest)))
    }

    /// The disk, if it has batches that come just before the recent ones.
    fn runs(&self) -> Option<&Snapshot> {
        self.disk.as_ref().filter(|_| self.start.batch < self.recent[0].after().batch)
    }

    fn starts_at_origin(&self) -> bool {
        self.start.batch == self.disk.as_ref().map_or(BatchIndex(0), |it| it.coverage().origin())
    }

    fn find_on<T>(
        &self,
        disk: &Snapshot,
        (tag, after): (Tag, BatchIndex),
        mut meet: impl FnMut(RequestRow<'_>) -> Option<T>,
    ) -> Result<Option<T>, StoreError> {
        let keys = disk.keys();
        let (mut unpacker, mut lists) = (Unpacker::new()?, 0);
        for entry in disk.range(keys.bucket(bucket_of(tag))).rev() {
            let (name, list) = entry.into_inner()?;
            let run = Keys::run_of_pointers(&name).unwrap_or_default();
            lists += 1;
            for number in pages_of(tag, &list).filter(|_| run > after) {
                let page = disk.require(keys.request_page(run, number))?;
                if let Some(state) = unpacker.last_request(&page, &mut meet)? {
                    return Ok(Some(state));
                }
            }
        }
        match lists == disk.coverage().pointer_lists(bucket_of(tag)) {
            true => Ok(None),
            false => Err(StoreError::damaged("some pointers are missing")),
        }
    }

    /// Says whether the page has reached the recent excerpts.
    fn add_runs(
        &self,
        disk: &Snapshot,
        (after, audience): (Place, &Audience),
        page: &mut PageBuilder,
    ) -> Result<bool, StoreError> {
        let (at, last) = (|mark: &Mark| Place::at(self.kernel, mark), self.recent[0].after());
        let (mut unpacker, mut reached, mut runs) =
            (Unpacker::new()?, after.max(at(&self.start)), 0);
        for span in disk.spans_from(after.time) {
            let span = span?;
            if at(&span.until) < after || span.until.batch <= self.start.batch {
                continue;
            }
            if at(&span.after) > reached {
                break;
            }
            let is_last = span.until.batch >= last.batch;
            let until = if is_last { last } else { &span.until };
            let mut entries = self.events_of(disk, span.until.batch, audience, &mut unpacker)?;
            entries.retain(|entry| entry.place <= at(until));
            entries.sort_by_key(|entry| entry.place);
            (reached, runs) = (at(until), runs + 1);
            let has_room = page.add(entries.into_iter(), until);
            if is_last || !has_room || runs == RUNS_A_PAGE {
                return Ok(is_last && has_room);
            }
        }
        Err(StoreError::damaged("a run is missing"))
    }

    fn events_of(
        &self,
        disk: &Snapshot,
        run: BatchIndex,
        audience: &Audience,
        unpacker: &mut Unpacker,
    ) -> Result<Vec<Entry>, StoreError> {
        let mut entries = Vec::new();
        let Some(mut wanted) = audience.first_from(Tag(0)) else { return Ok(entries) };
        for entry in disk.range(disk.keys().event_pages_from(run, wanted)) {
            let last_tag = |name: &[u8]| Keys::last_tag_of_event_page(name).unwrap_or(Tag(0));
            let (name, Some(page)) = entry.into_inner_if(|name| last_tag(name) >= wanted)? else {
                continue;
            };
            unpacker.events(&page, (self.kernel, audience), &mut entries)?;
            match audience.first_from(last_tag(&name)) {
                Some(next) => wanted = next,
                None => break,
            }
        }
        Ok(entries)
    }
}
