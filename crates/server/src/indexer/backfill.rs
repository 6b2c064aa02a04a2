//! Fills the index's gaps by replaying this node's own history.
//!
//! A gap is what a replica did not run itself, because it loaded a peer's checkpoint, or what a damaged index has lost.
//! One kernel is replayed at a time, and the latest batches come first, since readers want those most.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::sleep;

use bytes::Bytes;
use crank_audit::{Auditor, Budget, Finding, History, Live, Origin, Progress};
use crank_index::Gap;
use crank_kernel::{BatchIndex, KernelId, Memory, Sandbox};
use crank_node::NodeId;
use crank_storage::{Inventory, Reader};
use tokio::runtime::Handle;

use super::Indexer;
use crate::cluster::control::Control;
use crate::metrics::Metrics;
use crate::runtime::archives::Histories;
use crate::timeouts::indexer::{BACKFILL_PAUSE_MAX, IDLE_PAUSE};

pub struct Backfill {
    indexer: Arc<Indexer>,
    control: Arc<Control>,
    metrics: Arc<Metrics>,
    histories: Histories,
    sandbox: Sandbox,
    runtime: Handle,
}

/// The history of one replica here.
struct OwnHistory<'a> {
    backfill: &'a Backfill,
    kernel: KernelId,
    reader: Reader,
}

impl Backfill {
    pub fn new(
        indexer: Arc<Indexer>,
        (control, metrics): (Arc<Control>, Arc<Metrics>),
        histories: Histories,
        sandbox: Sandbox,
    ) -> Self {
        Self { indexer, control, metrics, histories, sandbox, runtime: Handle::current() }
    }

    pub fn run(self) {
        // Elsewhere a priority is the whole process's.
        if cfg!(target_os = "linux") {
            let _ = rustix::process::nice(10);
        }
        let mut pause = IDLE_PAUSE;
        loop {
            let (mut has_filled, mut obstacle) = (false, None);
            for (kernel, gap) in self.latest_gaps().into_iter().take_while(|_| self.has_room()) {
                match self.fill_some(kernel, gap) {
                    Ok(has_any) => has_filled |= has_any,
                    Err(finding) => obstacle = Some(finding),
                }
            }
            self.indexer.attempt(|index| self.indexer.kernels().try_for_each(|it| index.sweep(it)));
            // A replica that has just loaded a checkpoint is still fetching its history.
            pause =
                if obstacle.is_some() { (pause * 2).min(BACKFILL_PAUSE_MAX) } else { IDLE_PAUSE };
            if !has_filled {
                if let Some(finding) = obstacle.filter(|_| pause == BACKFILL_PAUSE_MAX) {
                    tracing::info!("the index has a gap that cannot be filled yet: {finding}");
                }
                sleep(pause);
            }
        }
    }

    /// Also counts all that is missing, for `/metrics`.
    fn latest_gaps(&self) -> Vec<(KernelId, Gap)> {
        let (mut latest, mut batches) = (Vec::new(), 0);
        for kernel in self.indexer.kernels().filter(|&kernel| self.is_wanted(kernel)) {
            self.indexer.attempt(|index| {
                let gaps = index.gaps(kernel)?;
                batches += gaps.iter().map(|gap| gap.until.0 - gap.after.0).sum::<u64>();
                latest.extend(gaps.first().map(|&gap| (kernel, gap)));
                Ok(())
            });
        }
        self.metrics.unindexed_batches.store(batches, Relaxed);
        latest
    }

    /// Says whether it has added anything.
    fn fill_some(&self, kernel: KernelId, gap: Gap) -> Result<bool, Finding> {
        let Some(reader) = self.histories.get(kernel) else { return Ok(false) };
        let stock = reader.take_stock(Vec::new()).ok();
        let lost = stock.map(|it| last_beyond_replay(&it, gap.until)).unwrap_or_default();
        self.indexer.attempt(|index| {
            index.set_lost(kernel, lost);
            Ok(())
        });
        if lost == gap.until {
            return Err(Finding::in_index(
                kernel,
                lost,
                "the history lacks batches that lead to it",
            ));
        }
        let (own, mut filled) = (OwnHistory { backfill: self, kernel, reader }, Ok(false));
        let (history, progress) = (Live::open(&own)?, Progress::default());
        let seam = history.outline(kernel)?.seam;
        if gap.after < seam {
            self.indexer.attempt(|index| index.set_origin(kernel, seam));
        }
        let budget = Budget { jobs: std::num::NonZeroUsize::MIN, ..Budget::default() };
        let auditor = Auditor { budget, ..Auditor::new(&history, &self.sandbox, &progress) };
        self.indexer.attempt(|index| {
            let excerpts =
                auditor.excerpts(kernel, gap.after.max(lost), gap.until).map_while(|excerpt| {
                    filled = excerpt.as_ref().map(|_| true).map_err(Finding::clone);
                    // Only the next count may say that nothing is left.
                    let missing = &self.metrics.unindexed_batches;
                    missing.store(missing.load(Relaxed).saturating_sub(1).max(1), Relaxed);
                    excerpt.ok().filter(|_| self.has_room() && self.is_wanted(kernel))
                });
            index.fill(kernel, excerpts.map(Arc::new))
        });
        filled
    }

    fn is_wanted(&self, kernel: KernelId) -> bool {
        let map = self.control.map();
        map.group(kernel)
            .is_some_and(|it| crank_node::indexers(&it.wanted).contains(&self.indexer.me))
    }

    /// A replay holds a second copy of its kernel.
    fn has_room(&self) -> bool {
        self.metrics.memory.lock().0 == Memory::Enough && !self.metrics.disk_short.load(Relaxed)
    }
}

/// The last batch up to `until` that is in no segment, or that follows such a one with no checkpoint between. It is 0 if there is none.
fn last_beyond_replay(stock: &Inventory, until: BatchIndex) -> BatchIndex {
    // What a silent store has is not lost.
    let (Some(manifest), None) = (&stock.manifest, &stock.store_error) else {
        return BatchIndex(0);
    };
    let kept = manifest.checkpoint.batch;
    let spans = stock.spans.iter().chain(&stock.spares).map(|it| (it.first, it.last));
    let mut spans = Vec::from_iter(spans.chain([(kept.next(), BatchIndex(u64::MAX))]));
    spans.sort_unstable();
    let (mut reached, mut missing) = (manifest.summary.seam, None);
    for (first, last) in spans {
        if reached < until && reached.next() < first {
            missing = Some(BatchIndex(first.0 - 1));
        }
        reached = reached.max(last);
    }
    // A checkpoint is trusted only together with the segment that it ends.
    let entries = stock.landmarks.iter().copied().chain([kept]);
    missing.map_or(BatchIndex(0), |last| entries.filter(|&it| it > last).fold(until, Ord::min))
}

impl Origin for OwnHistory<'_> {
    fn kernels(&self) -> u32 {
        self.kernel.0 + 1
    }

    fn replicas(&self, kernel: KernelId) -> Vec<NodeId> {
        (kernel == self.kernel).then_some(self.backfill.indexer.me).into_iter().collect()
    }

    fn inventory(&self, _: NodeId, kernel: KernelId) -> io::Result<Bytes> {
        let Backfill { indexer, runtime, .. } = self.backfill;
        let tail = runtime.block_on(indexer.inbox.inspect(kernel, move |node| node.tail(kernel)));
        self.reader.inventory(tail.unwrap_or_default()).map_err(io::Error::other)
    }

    fn file(&self, _: NodeId, _: KernelId, name: &str) -> io::Result<Bytes> {
        Ok(self.reader.file(name).map_err(io::Error::other)?.ok_or(io::ErrorKind::NotFound)?)
    }
}
