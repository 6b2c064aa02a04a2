//! Fills the index's gaps.
//!
//! A gap is what a replica did not run itself, because it loaded a peer's checkpoint, or what a damaged index has lost.
//! It is copied from a peer's index if one has it. Otherwise it comes from this node's own history: by a replay, which needs
//! memory for a second copy of the kernel, or from the runs that an upgrade has put beside the earlier format's batches.
//! One kernel is filled at a time, and the latest batches come first, since readers want those most.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::sleep;

use bytes::Bytes;
use crank_audit::{Auditor, Budget, Finding, Live, Origin, Progress, bytes_to_replay};
use crank_index::{Gap, Index, StoreError, Stretch, Unanswered};
use crank_kernel::{BatchIndex, KernelId, Memory, Sandbox};
use crank_node::NodeId;
use crank_storage::segment::{Segment, Span};
use crank_storage::{Inventory, Reader};
use parking_lot::Mutex;
use tokio::runtime::Handle;

use super::{Answer, Indexer, Question, Replicas};
use crate::cluster::control::Control;
use crate::metrics::Metrics;
use crate::timeouts::indexer::{ANSWER_LIMITS, BACKFILL_PAUSE_MAX, IDLE_PAUSE, PEER_WRITE_PAUSE};

/// How often a peer is asked that has yet to write what is wanted.
const ASKS_OF_A_PEER: usize = 3;

pub struct Backfill {
    indexer: Arc<Indexer>,
    control: Arc<Control>,
    metrics: Arc<Metrics>,
    peers: Replicas,
    sandbox: Sandbox,
    runtime: Handle,
    /// The segments that keep their names, but of which a replay has found no intact copy.
    damaged: Mutex<BTreeSet<(KernelId, Span)>>,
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
        peers: Replicas,
        sandbox: Sandbox,
    ) -> Self {
        let (runtime, damaged) = (Handle::current(), Mutex::default());
        Self { indexer, control, metrics, peers, sandbox, runtime, damaged }
    }

    pub fn run(self) {
        // Elsewhere a priority is the whole process's.
        if cfg!(target_os = "linux") {
            let _ = rustix::process::nice(10);
        }
        let mut pause = IDLE_PAUSE;
        loop {
            let (mut has_filled, mut obstacle) = (false, None);
            for (kernel, gap) in self.latest_gaps().into_iter().take_while(|_| self.has_disk()) {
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
        if self.copy_from_a_peer(kernel) {
            if self.attempt(|index| Ok(index.gaps(kernel)?.is_empty())) {
                tracing::info!(%kernel, "kernel {kernel}: has copied what its index lacked from a peer");
            }
            return Ok(true);
        }
        let Some(reader) = self.indexer.histories.get(kernel) else { return Ok(false) };
        let obstacle = |why: &str| Finding::in_index(kernel, gap.until, why);
        let mut stock = reader.take_stock(Vec::new()).map_err(|it| obstacle(&it.to_string()))?;
        self.leave_out_damaged((kernel, &reader), &mut stock);
        let seam = stock.manifest.as_ref().map(|it| it.summary.seam).unwrap_or_default();
        let missing = last_missing(&stock, gap.until);
        let lost = match missing {
            Some(missing) if gap.until > seam => last_beyond_replay(&stock, missing, gap.until),
            Some(missing) if missing >= gap.until => gap.until,
            _ => BatchIndex(0),
        };
        // Readers are told that batches are lost, and text keys then go unchecked. So it must not be said while they are being fetched.
        let is_for_good =
            lost > BatchIndex(0) && missing.is_some_and(|it| self.do_all_lack(kernel, it));
        self.indexer.index.set_lost(kernel, if is_for_good { lost } else { BatchIndex(0) });
        if lost == gap.until {
            // Keys that had expired by an upgrade have left no trace in the kernel, so only the index of that time knows them.
            let earlier = self.attempt(|index| index.last_missing(kernel, seam));
            if let Some(until) = earlier.filter(|&it| is_for_good && it < gap.until)
                && self.copy_from_before_upgrade(kernel, (&reader, &stock), until) == Ok(true)
            {
                return Ok(true);
            }
            return Err(obstacle("the history lacks batches that lead to it"));
        }
        if gap.until <= seam {
            return self.copy_from_before_upgrade(kernel, (&reader, &stock), gap.until);
        }
        let (level, usage) = *self.metrics.memory.lock();
        let needed = stock.manifest.as_ref().map_or(0, bytes_to_replay);
        if level != Memory::Enough || needed > usage.room_until(Memory::Short) {
            let mib = needed >> 20;
            return Err(obstacle(&format!(
                "no peer has it, and a replay needs {mib} MiB of spare memory"
            )));
        }
        let gap = Gap { after: gap.after.max(lost).max(seam), ..gap };
        self.replay(kernel, reader, gap).inspect(|&has_any| {
            if has_any && self.attempt(|index| Ok(index.gaps(kernel)?.is_empty())) {
                tracing::info!(%kernel, "kernel {kernel}: has computed what its index lacked");
            }
        })
    }

    fn copy_from_a_peer(&self, kernel: KernelId) -> bool {
        let Some(edges) = self.attempt(|index| index.edges(kernel)) else { return false };
        self.other_holders(kernel).into_iter().any(|node| {
            for _ in 0..ASKS_OF_A_PEER {
                match self.ask(node, Question::Stretch(kernel, edges)) {
                    Some(Answer::Stretch(Ok(stretch))) => {
                        return self.attempt(|index| index.adopt(kernel, stretch));
                    }
                    Some(Answer::Stretch(Err(Unanswered::Behind))) => sleep(PEER_WRITE_PAUSE),
                    _ => break,
                }
            }
            false
        })
    }

    /// Each run lies in the segment in which it ends.
    fn copy_from_before_upgrade(
        &self,
        kernel: KernelId,
        (reader, stock): (&Reader, &Inventory),
        mut until: BatchIndex,
    ) -> Result<bool, Finding> {
        let mut has_any = false;
        while let Some(&span) =
            stock.spans.iter().chain(&stock.spares).find(|it| it.contains(until))
            && self.has_disk()
        {
            let finding = |why: String| Finding::in_index(kernel, until, &why);
            let file = reader.file(&span.name()).map_err(|it| finding(it.to_string()))?;
            let segment = Segment::decode_as(kernel, span, &file.unwrap_or_default());
            let runs = segment.and_then(|it| Ok(it.earlier()?.index.clone()));
            let stretch = Stretch::decode(&runs.map_err(|it| finding(it.0))?).unwrap_or_default();
            let Some(start) = stretch.start() else {
                // A later gap that is lost stays so.
                if self
                    .attempt(|index| index.gaps(kernel))
                    .first()
                    .is_some_and(|it| it.until == until)
                {
                    self.indexer.index.set_lost(kernel, until);
                }
                return Err(finding("the index had a gap at the upgrade".into()));
            };
            if !self.attempt(|index| index.adopt_own(kernel, stretch)) {
                break;
            }
            (has_any, until) = (true, start.batch);
            if self.attempt(|index| index.gaps(kernel)).is_empty() {
                break;
            }
        }
        Ok(has_any)
    }

    fn replay(&self, kernel: KernelId, reader: Reader, gap: Gap) -> Result<bool, Finding> {
        let (own, mut filled) = (OwnHistory { backfill: self, kernel, reader }, Ok(false));
        let (history, progress) = (Live::open(&own)?, Progress::default());
        let budget = Budget { jobs: std::num::NonZeroUsize::MIN, ..Budget::default() };
        let auditor = Auditor { budget, ..Auditor::new(&history, &self.sandbox, &progress) };
        self.indexer.attempt(|index| {
            let excerpts = auditor.excerpts(kernel, gap.after, gap.until).map_while(|excerpt| {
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

    /// Whether no other replica can read a batch either.
    fn do_all_lack(&self, kernel: KernelId, batch: BatchIndex) -> bool {
        let lacks = |node| {
            matches!(self.ask(node, Question::Lacks(kernel, batch)), Some(Answer::Lacks(true)))
        };
        self.other_holders(kernel).into_iter().all(lacks)
    }

    /// Takes the segments that a replay has failed to read out of a stock, unless they have been mended.
    fn leave_out_damaged(&self, (kernel, reader): (KernelId, &Reader), stock: &mut Inventory) {
        let mut damaged = self.damaged.lock();
        damaged.retain(|&(its, span)| its != kernel || is_unreadable(reader, span));
        for spans in [&mut stock.spans, &mut stock.spares] {
            spans.retain(|&span| !damaged.contains(&(kernel, span)));
        }
    }

    fn other_holders(&self, kernel: KernelId) -> Vec<NodeId> {
        let map = self.control.map();
        let holders = map.group(kernel).into_iter().flat_map(|group| group.holders());
        // The first is the preferred leader, which seldom has an index.
        let mut others = Vec::from_iter(holders.filter(|node| *node != self.indexer.me));
        others.reverse();
        others
    }

    fn ask(&self, node: NodeId, question: Question) -> Option<Answer> {
        self.runtime.block_on(self.peers.ask(node, question, ANSWER_LIMITS.len())).ok()
    }

    /// Gives the default after a failure.
    fn attempt<T: Default>(&self, work: impl FnOnce(&Index) -> Result<T, StoreError>) -> T {
        let mut result = T::default();
        self.indexer.attempt(|index| work(index).map(|it| result = it));
        result
    }

    fn is_wanted(&self, kernel: KernelId) -> bool {
        let map = self.control.map();
        map.group(kernel)
            .is_some_and(|it| crank_node::indexers(&it.wanted).contains(&self.indexer.me))
            || map.standbys(kernel).nodes.contains(&self.indexer.me)
    }

    /// A replay holds a second copy of its kernel.
    fn has_room(&self) -> bool {
        self.metrics.memory.lock().0 == Memory::Enough && self.has_disk()
    }

    fn has_disk(&self) -> bool {
        !self.metrics.disk_short.load(Relaxed)
    }
}

/// Whether a replica that keeps a checkpoint has no intact copy of an earlier batch. What a silent store has is not lacking.
pub fn lacks(history: &Reader, batch: BatchIndex) -> bool {
    history.take_stock(Vec::new()).is_ok_and(|stock| {
        let mut holders = stock.spans.iter().chain(&stock.spares).filter(|it| it.contains(batch));
        stock.store_error.is_none()
            && stock.manifest.is_some_and(|it| batch <= it.checkpoint.batch)
            && holders.all(|&span| is_unreadable(history, span))
    })
}

fn is_unreadable(history: &Reader, span: Span) -> bool {
    matches!(history.file(&span.name()), Ok(None))
}

/// The end of the last gap among the segments that lead to a batch, within that batch's format.
fn last_missing(stock: &Inventory, until: BatchIndex) -> Option<BatchIndex> {
    // What a silent store has is not lost.
    let (Some(manifest), None) = (&stock.manifest, &stock.store_error) else {
        return None;
    };
    let kept = manifest.checkpoint.batch;
    let spans = stock.spans.iter().chain(&stock.spares).map(|it| (it.first, it.last));
    let mut spans = Vec::from_iter(spans.chain([(kept.next(), BatchIndex(u64::MAX))]));
    spans.sort_unstable();
    let seam = Some(manifest.summary.seam).filter(|seam| *seam < until);
    let (mut reached, mut missing) = (seam.unwrap_or_default(), None);
    for (first, last) in spans {
        if reached < until && reached.next() < first {
            missing = Some(BatchIndex(first.0 - 1));
        }
        reached = reached.max(last);
    }
    missing
}

/// The last batch up to `until` that follows a missing one with no checkpoint between.
fn last_beyond_replay(stock: &Inventory, missing: BatchIndex, until: BatchIndex) -> BatchIndex {
    let kept = stock.manifest.as_ref().map(|it| it.checkpoint.batch);
    // A checkpoint is trusted only together with the segment that it ends.
    let entries = stock.landmarks.iter().copied().chain(kept);
    entries.filter(|&it| it > missing).fold(until, Ord::min)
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
        let file = self.reader.file(name).map_err(io::Error::other)?;
        let damaged = Span::parse(name).filter(|_| file.is_none());
        self.backfill.damaged.lock().extend(damaged.map(|span| (self.kernel, span)));
        Ok(file.ok_or(io::ErrorKind::NotFound)?)
    }
}
