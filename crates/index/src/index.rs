//! One node's index, for any thread to use.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::time::{Duration, Instant};

use crank_kernel::{ActorId, BatchIndex, BranchBooks, KernelId, KeyDigest, RequestId, Time};
use crank_node::excerpt::Excerpt;
use crank_node::sizes::INDEX_RUN_BYTES;
use parking_lot::Mutex;

use crate::coverage::Coverage;
use crate::layout::VERSION;
use crate::recent::Recent;
use crate::store::{Earlier, Placing, Store};
use crate::view::View;
use crate::{Audience, Edges, EndsAround, KeyState, Page, Place, StoreError, Stretch, Unanswered};

/// A full disk poisons the store once. Damage that only a compaction meets does so again and again.
const POISONINGS_MAX: u32 = 3;

/// The outcomes and events of the kernels that a node is given excerpts of.
pub struct Index {
    folder: PathBuf,
    /// By kernel.
    recent: Vec<Mutex<Recent>>,
    /// By kernel, the last batch that no replay can reach for now.
    lost: Vec<AtomicU64>,
    /// None until it is needed, and after a failure.
    store: Mutex<Option<Arc<Store>>>,
    /// The last failure that a reader has met, for the writer to act on.
    failure: Mutex<Option<StoreError>>,
    poisonings: AtomicU32,
}

/// Batches that are missing.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Gap {
    /// The last before them.
    pub after: BatchIndex,
    /// The last of them.
    pub until: BatchIndex,
}

/// # Reading
impl Index {
    /// An index in this folder, for a cluster of so many kernels. This does not touch the disk.
    pub fn new(folder: PathBuf, kernels: u32) -> Self {
        let recent = (0..kernels).map(|_| Mutex::default()).collect();
        Self {
            folder,
            recent,
            lost: (0..kernels).map(|_| AtomicU64::new(0)).collect(),
            store: Mutex::default(),
            failure: Mutex::default(),
            poisonings: AtomicU32::new(0),
        }
    }

    /// The end of a kernel's last batch, and when its excerpt came.
    pub fn head(&self, kernel: KernelId) -> Option<(Place, Instant)> {
        let recent = self.recent.get(kernel.0 as usize)?.lock();
        Some((Place::at(kernel, recent.head()?), recent.last_added()?))
    }

    /// What had become of a key by the given batch, or a later one.
    pub fn find(
        &self,
        kernel: KernelId,
        at_least: BatchIndex,
        key: KeyDigest,
    ) -> Result<KeyState, Unanswered> {
        self.read((kernel, at_least), Place::START, |view| view.find(key))
    }

    /// Whether a key was used up to a batch. This needs none of the later batches.
    pub fn was_used_by(
        &self,
        kernel: KernelId,
        batch: BatchIndex,
        key: KeyDigest,
    ) -> Result<bool, Unanswered> {
        self.read((kernel, batch), Place::START, |view| view.was_used_by(batch, key))
    }

    /// The actor and method that a request has called, unless it was indexed by a release that did not keep them.
    pub fn handler(&self, request: RequestId) -> Result<Option<(ActorId, String)>, Unanswered> {
        self.read((request.kernel, request.batch), Place::START, |view| view.handler(request))
    }

    /// The [ends](crank_kernel::Event::is_end) of a name on both sides of a place. It looks back no further than `since`.
    pub fn ends_around(
        &self,
        (kernel, at_least): (KernelId, BatchIndex),
        actor: &ActorId,
        since: Place,
        at: Place,
    ) -> Result<EndsAround, Unanswered> {
        self.read((kernel, at_least), since, |view| view.ends_around(actor, since, at))
    }

    /// A kernel's next events for an audience, up to about so many bytes, once it has the given batch.
    pub fn page(
        &self,
        (kernel, at_least): (KernelId, BatchIndex),
        after: Place,
        audience: &Audience,
        bytes: usize,
    ) -> Result<Page, Unanswered> {
        self.read((kernel, at_least), after, |view| view.page(after, audience, bytes))
    }

    /// What a kernel's branches owned at a cut after the given batch, if that is kept.
    pub fn branch_books(
        &self,
        kernel: KernelId,
        batch: BatchIndex,
    ) -> Result<Option<BranchBooks>, Unanswered> {
        self.read((kernel, batch.next()), Place::START, |view| view.branch_books(batch).map(Ok))
    }

    /// About so many bytes from the end of another index's gap. If they are still in memory, it has the next
    /// [`write`](Self::write) take them, and says that it is behind.
    pub fn stretch(
        &self,
        kernel: KernelId,
        edges: Edges,
        bytes: usize,
    ) -> Result<Stretch, Unanswered> {
        let read = |view: View| view.stretch(edges, bytes);
        let stretch = self.read((kernel, edges.until.batch), Place::START, read);
        if matches!(stretch, Err(Unanswered::Behind)) {
            self.recent.get(kernel.0 as usize).into_iter().for_each(|it| it.lock().hurry());
        }
        stretch
    }

    fn read<T>(
        &self,
        (kernel, at_least): (KernelId, BatchIndex),
        after: Place,
        read: impl FnOnce(View) -> Result<Result<T, Unanswered>, StoreError>,
    ) -> Result<T, Unanswered> {
        let recent = self.recent.get(kernel.0 as usize).ok_or(Unanswered::Behind)?;
        // Before the disk, since excerpts move from here to there.
        let recent = recent.lock().since(kernel, after);
        if recent.last().is_none_or(|last| last.until().batch < at_least) {
            return Err(Unanswered::Behind);
        }
        let store = self.opened().filter(|_| after < Place::at(kernel, recent[0].after()));
        let disk = store.as_ref().map(|store| store.snapshot(kernel)).transpose();
        let read = |view: View| {
            let start = view.start();
            let is_lost = start.batch.0 <= self.lost[kernel.0 as usize].load(Relaxed);
            Ok(read(view)?.map_err(|why| match why {
                Unanswered::Gap(_) if is_lost => Unanswered::Lost(start),
                why => why,
            }))
        };
        disk.and_then(|disk| read(View::new(kernel, recent, disk))).unwrap_or_else(|error| {
            let why = Unanswered::Unreadable(error.to_string());
            self.note_failure(error);
            Err(why)
        })
    }

    fn opened(&self) -> Option<Arc<Store>> {
        self.store.lock().clone()
    }
}

/// # Writing
impl Index {
    /// Takes the excerpt of a released batch into memory. Says whether that has made a [`write`](Self::write) due.
    pub fn add(&self, kernel: KernelId, excerpt: Arc<Excerpt>) -> bool {
        let mut recent = self.recent[kernel.0 as usize].lock();
        let was_due = recent.is_due();
        recent.add(excerpt);
        recent.is_due() && !was_due
    }

    /// Opens the disk if need be, and writes what is due. One thread calls this, and passes any error to
    /// [`note_failure`](Self::note_failure).
    pub fn write(&self) -> Result<(), StoreError> {
        if self.opened().is_none()
            && (self.folder.exists() || self.recent.iter().any(|it| it.lock().is_due()))
        {
            let store = Store::open(&self.folder, VERSION)?;
            *self.store.lock() = Some(Arc::new(store));
        }
        let Some(store) = self.opened() else { return Ok(()) };
        for (kernel, recent) in (0..).map(KernelId).zip(&self.recent) {
            let due = Some(recent.lock()).filter(|it| it.is_due()).map(|it| it.unwritten());
            let Some(excerpts @ [.., last]) = due.as_deref() else { continue };
            self.clear_if(kernel, |coverage| coverage.outlives(last.until()))?;
            match store.insert(kernel, excerpts)? {
                Earlier::Kept => recent.lock().note_written(excerpts),
                Earlier::Dropped => recent.lock().note_lost(),
            }
        }
        Ok(())
    }

    /// Has the next call of [`recover`](Self::recover) act on a failure.
    pub fn note_failure(&self, error: StoreError) {
        *self.failure.lock() = Some(error);
    }

    /// After a failure, closes the disk, deletes it if it is damaged, and says what was wrong. It is for the thread that writes.
    pub fn recover(&self) -> Option<StoreError> {
        let failure = self.failure.lock().clone()?;
        let store = self.store.lock().take();
        // Whoever still had it open could write into the folder of the next.
        while store.as_ref().is_some_and(|store| Arc::strong_count(store) > 1) {
            std::thread::sleep(Duration::from_millis(10));
        }
        drop(store);
        self.recent.iter().for_each(|recent| recent.lock().note_lost());
        let is_sound = match failure {
            StoreError::Unavailable(_) => true,
            StoreError::Poisoned => {
                !(self.poisonings.fetch_add(1, Relaxed) + 1).is_multiple_of(POISONINGS_MAX)
            }
            StoreError::Damaged(_) => false,
        };
        let is_mended = is_sound
            || std::fs::remove_dir_all(&self.folder)
                .err()
                .is_none_or(|it| it.kind() == ErrorKind::NotFound);
        self.failure.lock().take_if(|_| is_mended);
        Some(failure)
    }

    /// Removes some of a kernel's events that are older than a time, if it has any.
    pub fn expire(&self, kernel: KernelId, before: Time) -> Result<(), StoreError> {
        self.opened().map_or(Ok(()), |store| store.expire(kernel, before))
    }

    /// Drops all of a kernel whose replica has left this node.
    pub fn forget(&self, kernel: KernelId) -> Result<(), StoreError> {
        *self.recent[kernel.0 as usize].lock() = Recent::default();
        self.clear_if(kernel, |coverage| coverage.last_span().is_some())
    }

    fn clear_if(
        &self,
        kernel: KernelId,
        is_useless: impl FnOnce(&Coverage) -> bool,
    ) -> Result<(), StoreError> {
        let Some(store) = self.opened() else { return Ok(()) };
        store.amend(kernel, |coverage| {
            if is_useless(coverage) {
                coverage.clear();
            }
        })
    }
}

/// # Mending
/// These may take hours, so they are for another thread than the one that writes.
impl Index {
    /// Drops all after each kernel's batch among `ends` from a folder that no index has open. A recovery changes nothing before its cut.
    pub fn rewind(folder: &Path, ends: &[BatchIndex]) -> Result<(), StoreError> {
        if !folder.exists() {
            return Ok(());
        }
        let store = Store::open(folder, VERSION)?;
        (0..).map(KernelId).zip(ends).try_for_each(|(kernel, &end)| store.rewind(kernel, end))?;
        store.sync()
    }

    /// What is missing of a kernel, the latest first.
    pub fn gaps(&self, kernel: KernelId) -> Result<Vec<Gap>, StoreError> {
        let Some(store) = self.opened() else { return Ok(Vec::new()) };
        let snapshot = store.snapshot(kernel)?;
        Ok(snapshot.coverage().gaps().map(|(after, until)| Gap { after, until }).collect())
    }

    /// Those of the latest gap.
    pub fn edges(&self, kernel: KernelId) -> Result<Option<Edges>, StoreError> {
        self.opened().map_or(Ok(None), |store| Ok(store.snapshot(kernel)?.coverage().edges()))
    }

    /// Writes what fits into a gap from its end, and says whether anything did.
    pub fn adopt(&self, kernel: KernelId, stretch: Stretch) -> Result<bool, StoreError> {
        self.opened().map_or(Ok(false), |store| store.adopt(kernel, stretch, Placing::AtEnd))
    }

    /// The same for runs from the kernel's own history, which need not reach the gap's end.
    pub fn adopt_own(&self, kernel: KernelId, stretch: Stretch) -> Result<bool, StoreError> {
        self.opened().map_or(Ok(false), |store| store.adopt(kernel, stretch, Placing::Anywhere))
    }

    /// The last batch that is missing, up to this one.
    pub fn last_missing(
        &self,
        kernel: KernelId,
        by: BatchIndex,
    ) -> Result<Option<BatchIndex>, StoreError> {
        let gap = self.gaps(kernel)?.into_iter().find(|it| it.after < by);
        Ok(gap.map(|it| it.until.min(by)))
    }

    /// Writes consecutive excerpts that a replay has made.
    pub fn fill(
        &self,
        kernel: KernelId,
        excerpts: impl Iterator<Item = Arc<Excerpt>>,
    ) -> Result<(), StoreError> {
        let (mut excerpts, mut run, mut bytes) = (excerpts.peekable(), Vec::new(), 0);
        while let Some(excerpt) = excerpts.next() {
            bytes += excerpt.weight();
            run.push(excerpt);
            if bytes >= INDEX_RUN_BYTES || excerpts.peek().is_none() {
                let Some(store) = self.opened() else { break };
                if store.insert(kernel, &run)? == Earlier::Dropped {
                    self.recent[kernel.0 as usize].lock().note_lost();
                }
                run.clear();
                bytes = 0;
            }
        }
        Ok(())
    }

    /// Notes up to which batch a kernel's history here cannot be replayed, or with 0 that all of it can.
    pub fn set_lost(&self, kernel: KernelId, until: BatchIndex) {
        self.lost[kernel.0 as usize].store(until.0, Relaxed);
    }

    /// Frees the room of what a kernel has dropped.
    pub fn sweep(&self, kernel: KernelId) -> Result<(), StoreError> {
        self.opened().map_or(Ok(()), |store| store.sweep(kernel))
    }
}
