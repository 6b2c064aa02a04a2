//! The index's disk: one keyspace of `fjall`, so that a run and its kernel's coverage are kept or lost together.

use std::fmt::Display;
use std::io;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use crank_kernel::{BatchIndex, KernelId, Time};
use crank_node::excerpt::{Excerpt, Tag};
use fjall::config::{FilterPolicy, PartitioningPolicy};
use fjall::{
    Database, Iter, Keyspace, KeyspaceCreateOptions, KvSeparationOptions, LsmError,
    OwnedWriteBatch, PersistMode, Readable, Slice,
};
use parking_lot::Mutex;
use rustix::io::Errno;

use crate::Stretch;
use crate::coverage::{Coverage, Span};
use crate::layout::{Keys, VERSION_KEY, coverage_key};
use crate::run::Run;

const CACHE_BYTES: u64 = 16 << 20;
const MEMTABLE_BYTES: u64 = 16 << 20;
const JOURNAL_BYTES: u64 = 64 << 20;
const OPEN_FILES: usize = 32;
const REMOVALS_A_WRITE: usize = 4096;
const EXPIRED_RUNS_A_WRITE: usize = 64;

pub struct Store {
    database: Database,
    keyspace: Keyspace,
    /// Held from reading a coverage to writing it back.
    writing: Mutex<()>,
}

/// One kernel's part of the store, at one instant.
pub struct Snapshot {
    snapshot: fjall::Snapshot,
    keyspace: Keyspace,
    kernel: KernelId,
    coverage: Coverage,
}

/// Why the index's disk cannot be used.
#[derive(Debug, Clone, thiserror::Error)]
pub enum StoreError {
    /// It lacks room or descriptors. What it holds is sound.
    #[error("the index cannot use its disk: {0}")]
    Unavailable(String),
    /// Work in the background has failed, for a reason that the store does not tell.
    #[error("the index has failed to write its disk")]
    Poisoned,
    /// It must be built anew.
    #[error("the index is damaged: {0}")]
    Damaged(String),
}

/// What became of the runs that a kernel had before a write.
#[derive(PartialEq, Eq)]
pub enum Earlier {
    Kept,
    /// They were of another past.
    Dropped,
}

/// Where in a gap a stretch may lie.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Placing {
    /// At its end, which shows that it is of the same past.
    AtEnd,
    Anywhere,
}

impl Store {
    pub fn open(folder: &Path, version: [u8; 2]) -> Result<Self, StoreError> {
        let database = Database::builder(folder)
            .cache_size(CACHE_BYTES)
            .max_journaling_size(JOURNAL_BYTES)
            .max_cached_files(Some(OPEN_FILES))
            // Of two, one spins for as long as the other compacts.
            .worker_threads(1)
            .open()?;
        // Pages lie apart from their keys, so compaction rewrites only pointers. Hardly a read asks for a key that is absent.
        let options = || {
            KeyspaceCreateOptions::default()
                .max_memtable_size(MEMTABLE_BYTES)
                .filter_policy(FilterPolicy::disabled())
                .index_block_partitioning_policy(PartitioningPolicy::all(true))
                .with_kv_separation(Some(KvSeparationOptions::default()))
        };
        let keyspace = database.keyspace("index", options)?;
        match keyspace.get(VERSION_KEY)? {
            None if keyspace.is_empty()? => keyspace.insert(VERSION_KEY, version)?,
            Some(written) if *written == version => {}
            _ => return Err(StoreError::damaged("another release has written it")),
        }
        Ok(Self { database, keyspace, writing: Mutex::default() })
    }

    pub fn snapshot(&self, kernel: KernelId) -> Result<Snapshot, StoreError> {
        let snapshot = self.database.snapshot();
        let coverage = snapshot.get(&self.keyspace, coverage_key(kernel))?;
        let coverage = coverage.map(|bytes| postcard::from_bytes(&bytes)).transpose()?;
        let (keyspace, coverage) = (self.keyspace.clone(), coverage.unwrap_or_default());
        Ok(Snapshot { snapshot, keyspace, kernel, coverage })
    }

    /// Writes those of some consecutive excerpts that it lacks.
    pub fn insert(
        &self,
        kernel: KernelId,
        excerpts: &[Arc<Excerpt>],
    ) -> Result<Earlier, StoreError> {
        let Some(head) = excerpts.last().map(|last| last.until()) else { return Ok(Earlier::Kept) };
        self.change(kernel, |snapshot, batch| {
            let coverage = &mut snapshot.coverage;
            let mut marks = excerpts.iter().map(|excerpt| excerpt.after()).chain([head]);
            let is_of_other_past = marks.any(|mark| coverage.contradicts(mark));
            if is_of_other_past {
                coverage.clear();
            }
            let is_new = |excerpt: &Excerpt| coverage.holding(excerpt.until().batch).is_none();
            // A recovery rewinds to a checkpoint, and can only drop whole runs.
            let runs = excerpts.chunk_by(|one, next| {
                is_new(one) == is_new(next)
                    && one.until().era == next.until().era
                    && !one.is_checkpoint()
            });
            for run in runs.filter(|run| is_new(&run[0])).collect::<Vec<_>>() {
                snapshot.add(Run::pack(run)?, batch)?;
            }
            Ok(if is_of_other_past { Earlier::Dropped } else { Earlier::Kept })
        })
    }

    /// Writes those of a stretch's runs that fit into a gap. Says whether there were any.
    pub fn adopt(
        &self,
        kernel: KernelId,
        stretch: Stretch,
        place: Placing,
    ) -> Result<bool, StoreError> {
        self.change(kernel, |snapshot, batch| {
            let mut has_any = false;
            for run in stretch.runs {
                let coverage = &mut snapshot.coverage;
                let fits_apart = place == Placing::Anywhere && coverage.has_room_apart(&run.span);
                if !coverage.has_room_for(&run.span) && !fits_apart {
                    continue;
                }
                let has_expired =
                    stretch.expired.is_some_and(|it| run.span.until.batch <= it.batch);
                if has_expired && !coverage.has_expired(&run.span) {
                    coverage.expire(run.span.until);
                }
                coverage.set_origin(stretch.origin.max(coverage.origin()));
                snapshot.add(run, batch)?;
                has_any = true;
            }
            Ok(has_any)
        })
    }

    /// Removes the events of the oldest few runs that ended before a time.
    pub fn expire(&self, kernel: KernelId, before: Time) -> Result<(), StoreError> {
        self.change(kernel, |snapshot, batch| {
            let from = snapshot.coverage.expired().map_or(Time(0), |mark| mark.time);
            let mut removed = 0;
            for span in snapshot.spans_from(from) {
                let span = span?;
                if span.until.time >= before || removed == EXPIRED_RUNS_A_WRITE {
                    break;
                }
                let pages = snapshot.keys().event_pages_from(span.until.batch, Tag(0));
                // A kernel's first batches have no time, which does not make them old.
                let is_blank =
                    span.until.time == Time(0) && snapshot.range(pages.clone()).next().is_none();
                if !is_blank && !snapshot.coverage.has_expired(&span) {
                    for page in snapshot.range(pages) {
                        batch.remove(&self.keyspace, page.key()?);
                    }
                    snapshot.coverage.expire(span.until);
                    removed += 1;
                }
            }
            Ok(())
        })
    }

    /// Removes the runs that end after a batch.
    pub fn rewind(&self, kernel: KernelId, last: BatchIndex) -> Result<(), StoreError> {
        self.change(kernel, |snapshot, batch| {
            let (keys, mut end) = (snapshot.keys(), None);
            for span in snapshot.spans(keys.spans_from(Time(0))).rev() {
                let Span { after, until } = span?;
                if until.batch <= last {
                    break;
                }
                batch.remove(&self.keyspace, keys.span(until.time, until.batch));
                let pages = [
                    keys.request_pages(until.batch),
                    keys.event_pages_from(until.batch, Tag(0)),
                    keys.branch_books(after.batch)..keys.branch_books(until.batch),
                ];
                for page in pages.into_iter().flat_map(|it| snapshot.range(it)) {
                    batch.remove(&self.keyspace, page.key()?);
                }
                end = Some(after);
            }
            let Some(end) = end else { return Ok(()) };
            for bucket in 0..=u8::MAX {
                for list in snapshot.range(keys.bucket_from(bucket, end.batch.next())) {
                    batch.remove(&self.keyspace, list.key()?);
                    snapshot.coverage.discount_pointer_list(bucket);
                }
            }
            snapshot.coverage.truncate(end);
            Ok(())
        })
    }

    /// Has all changes so far survive a power cut.
    pub fn sync(&self) -> Result<(), StoreError> {
        Ok(self.database.persist(PersistMode::SyncAll)?)
    }

    /// Changes a kernel's coverage alone.
    pub fn amend(
        &self,
        kernel: KernelId,
        amend: impl FnOnce(&mut Coverage),
    ) -> Result<(), StoreError> {
        self.change(kernel, |snapshot, _| {
            amend(&mut snapshot.coverage);
            Ok(())
        })
    }

    /// Removes the runs that a kernel has dropped.
    pub fn sweep(&self, kernel: KernelId) -> Result<(), StoreError> {
        let snapshot = self.snapshot(kernel)?;
        if !snapshot.coverage.has_garbage() {
            return Ok(());
        }
        let mut garbage = snapshot.range(snapshot.keys().earlier_generations()).peekable();
        while garbage.peek().is_some() {
            let mut batch = self.database.batch();
            for entry in garbage.by_ref().take(REMOVALS_A_WRITE) {
                batch.remove(&self.keyspace, entry.key()?);
            }
            batch.commit()?;
        }
        self.amend(kernel, |coverage| coverage.note_swept(snapshot.coverage.generation()))
    }

    /// Commits a change together with the coverage that it leaves, unless that is as it was.
    fn change<T>(
        &self,
        kernel: KernelId,
        change: impl FnOnce(&mut Snapshot, &mut OwnedWriteBatch) -> Result<T, StoreError>,
    ) -> Result<T, StoreError> {
        let _writing = self.writing.lock();
        let (mut snapshot, mut batch) = (self.snapshot(kernel)?, self.database.batch());
        let before = postcard::to_allocvec(&snapshot.coverage)?;
        let result = change(&mut snapshot, &mut batch)?;
        let after = postcard::to_allocvec(&snapshot.coverage)?;
        if after != before {
            batch.insert(&self.keyspace, coverage_key(kernel), after);
            batch.commit()?;
        }
        Ok(result)
    }
}

impl Snapshot {
    pub fn coverage(&self) -> &Coverage {
        &self.coverage
    }

    pub fn keys(&self) -> Keys {
        Keys::new(self.kernel, self.coverage.generation())
    }

    pub fn range(&self, keys: Range<Vec<u8>>) -> Iter {
        self.snapshot.range(&self.keyspace, keys)
    }

    pub fn get(&self, key: Vec<u8>) -> Result<Option<Slice>, StoreError> {
        Ok(self.snapshot.get(&self.keyspace, key)?)
    }

    /// A value that something else in the store names.
    pub fn require(&self, key: Vec<u8>) -> Result<Slice, StoreError> {
        self.get(key)?.ok_or_else(|| StoreError::damaged("a page is missing"))
    }

    /// The spans of the runs that end at a time or later, in order.
    pub fn spans_from(&self, time: Time) -> impl Iterator<Item = Result<Span, StoreError>> + use<> {
        self.spans(self.keys().spans_from(time))
    }

    pub fn spans(
        &self,
        keys: Range<Vec<u8>>,
    ) -> impl DoubleEndedIterator<Item = Result<Span, StoreError>> + use<> {
        self.range(keys).map(|it| Ok(postcard::from_bytes(&it.value()?)?))
    }

    fn add(&mut self, run: Run, batch: &mut OwnedWriteBatch) -> Result<(), StoreError> {
        let (keys, end) = (self.keys(), run.span.until);
        let mut put = |key: Vec<u8>, value: Vec<u8>| batch.insert(&self.keyspace, key, value);
        put(keys.span(end.time, end.batch), postcard::to_allocvec(&run.span)?);
        for (number, page) in (0..).zip(run.request_pages) {
            put(keys.request_page(end.batch, number), page);
        }
        for (bucket, list) in run.pointers {
            put(keys.pointers(bucket, end.batch), list);
            self.coverage.count_pointer_list(bucket);
        }
        for (batch, page) in run.branch_books {
            put(keys.branch_books(batch), page);
        }
        if !self.coverage.has_expired(&run.span) {
            for (number, (last, page)) in (0..).zip(run.event_pages) {
                put(keys.event_page(end.batch, last, number), page);
            }
        }
        self.coverage.add(run.span);
        Ok(())
    }
}

impl StoreError {
    pub(crate) fn damaged(why: impl Display) -> Self {
        Self::Damaged(why.to_string())
    }
}

impl From<io::Error> for StoreError {
    fn from(error: io::Error) -> Self {
        match Errno::from_io_error(&error) {
            Some(Errno::NOSPC | Errno::DQUOT | Errno::MFILE | Errno::NFILE | Errno::NOMEM) => {
                Self::Unavailable(error.to_string())
            }
            _ => Self::damaged(error),
        }
    }
}

impl From<fjall::Error> for StoreError {
    fn from(error: fjall::Error) -> Self {
        match error {
            fjall::Error::Io(error) | fjall::Error::Storage(LsmError::Io(error)) => error.into(),
            fjall::Error::Poisoned | fjall::Error::Locked => Self::Poisoned,
            error => Self::damaged(error),
        }
    }
}

impl From<postcard::Error> for StoreError {
    fn from(error: postcard::Error) -> Self {
        Self::damaged(error)
    }
}
