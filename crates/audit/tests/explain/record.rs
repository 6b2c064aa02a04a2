//! A history in memory, and all of its deliveries.

use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use crank_audit::{Auditor, Budget, Finding, History, Outline, Progress};
use crank_kernel::{Batch, BatchIndex, Delivery, Kernel, KernelId, RootSum, Sandbox, Settings};
use crank_node::archive::{Checkpoint, Recorded};
use crank_storage::checkpoint::{Manifest, PieceId};
use crank_storage::segment::{Segment, Span};
use crank_storage::{StoreError, Summary};
use probe_actors::Step::{self, *};
use rand::RngExt;

use crate::cluster::{Cluster, SANDBOX};
use crate::network::Weather;

/// Batches in a segment. Every other segment ends with a checkpoint.
pub const SEGMENT: usize = 10;

pub struct Record {
    settings: Settings,
    sandbox: Sandbox,
    kernels: Vec<Kept>,
    /// Kernel by kernel, each kernel's in order.
    pub deliveries: Vec<Delivery>,
    pub progress: Progress,
    pub restores: AtomicU64,
}

#[derive(Default)]
struct Kept {
    segments: BTreeMap<Span, Segment>,
    checkpoints: BTreeMap<BatchIndex, (BTreeMap<Bytes, Bytes>, RootSum)>,
}

/// What each kernel of a cluster has run.
pub fn logs(cluster: &Cluster) -> Vec<Vec<Batch>> {
    let logs = cluster.members.iter().map(|member| &member.log);
    logs.map(|log| log.iter().map(|(batch, _)| batch.clone()).collect()).collect()
}

impl Record {
    pub fn of(cluster: &Cluster) -> Self {
        Self::run(&logs(cluster), Settings::new(cluster.members.len() as u32))
    }

    /// Runs the batches and records what comes of them, as a forger could.
    pub fn run(logs: &[Vec<Batch>], settings: Settings) -> Self {
        Self::run_in(SANDBOX.clone(), logs, settings)
    }

    pub fn run_in(sandbox: Sandbox, logs: &[Vec<Batch>], settings: Settings) -> Self {
        let (mut kernels, mut deliveries) = (Vec::new(), Vec::new());
        for (id, log) in (0..).map(KernelId).zip(logs) {
            let mut kernel = Kernel::new(id, settings.clone(), sandbox.clone());
            let (mut kept, mut sum, mut summary) = <(Kept, RootSum, Summary)>::default();
            for (number, batches) in log.chunks(SEGMENT).enumerate() {
                let run = |batch: &Batch| {
                    let outputs =
                        kernel.run_observed(batch, &mut |it| deliveries.push(it)).unwrap();
                    Recorded { index: outputs.batch, batch: batch.encode(), hash: outputs.hash }
                };
                let recorded: Vec<_> = batches.iter().map(run).collect();
                kernel.checkpoint().seal(&mut sum);
                let segment = Segment::new(id, &mut summary, &recorded).unwrap();
                let segment = segment.attested(sum.root(), Vec::new());
                kept.segments.insert(segment.span(), segment);
                if number % 2 == 1 {
                    kept.checkpoints.insert(kernel.batch(), (kernel.records(), sum.clone()));
                }
            }
            kernels.push(kept);
        }
        let (progress, restores) = Default::default();
        Self { settings, sandbox, kernels, deliveries, progress, restores }
    }

    pub fn auditor(&self, jobs: usize) -> Auditor<'_> {
        let budget = Budget { jobs: NonZeroUsize::new(jobs).unwrap(), ..Budget::default() };
        Auditor { history: self, sandbox: &self.sandbox, progress: &self.progress, budget }
    }

    /// Has a kernel's history go on as another's after a batch.
    pub fn borrow_segments(&mut self, other: &Self, kernel: usize, after: BatchIndex) {
        let theirs = other.kernels[kernel].segments.iter().filter(|it| it.0.first > after);
        self.kernels[kernel].segments.extend(theirs.map(|(span, it)| (*span, it.clone())));
    }

    /// Gives a checkpoint the records and the root of another history's.
    pub fn borrow_checkpoint(&mut self, other: &Self, kernel: usize, batch: BatchIndex) {
        let theirs = other.kernels[kernel].checkpoints[&batch].clone();
        self.kernels[kernel].checkpoints.insert(batch, theirs);
    }
}

impl History for Record {
    fn settings(&self) -> &Settings {
        &self.settings
    }

    fn outline(&self, kernel: KernelId) -> Result<Outline, Finding> {
        let Kept { segments, checkpoints } = &self.kernels[kernel.0 as usize];
        let (spans, checkpoints) = (segments.keys().copied(), checkpoints.keys().copied());
        Ok(Outline {
            seam: BatchIndex(0),
            spans: spans.collect(),
            checkpoints: checkpoints.collect(),
        })
    }

    fn segment(&self, kernel: KernelId, span: Span) -> Result<Segment, Finding> {
        Ok(self.kernels[kernel.0 as usize].segments[&span].clone())
    }

    fn manifest(&self, kernel: KernelId, batch: BatchIndex) -> Result<Manifest, Finding> {
        let (mut manifest, kept) = (Manifest::genesis(kernel), &self.kernels[kernel.0 as usize]);
        let root = kept.checkpoints[&batch].1.root();
        manifest.checkpoint = Checkpoint { batch, root, ..manifest.checkpoint };
        let segment = kept.segments.values().find(|it| it.span().last == batch).unwrap();
        manifest.summary = segment.summary(batch).unwrap();
        Ok(manifest)
    }

    fn piece(&self, _: KernelId, _: PieceId) -> Result<Option<Bytes>, StoreError> {
        Ok(None)
    }

    fn restore(
        &self,
        id: KernelId,
        batch: BatchIndex,
        sandbox: &Sandbox,
        _: usize,
    ) -> Result<(Kernel, RootSum), Finding> {
        self.restores.fetch_add(1, Relaxed);
        let (records, sum) = self.kernels[id.0 as usize].checkpoints[&batch].clone();
        let kernel =
            Kernel::restore(id, self.settings.clone(), sandbox.clone(), records.into_iter());
        Ok((kernel.unwrap(), sum))
    }
}

/// Puppets on three kernels in a tangle of calls, sleeps, timers and failures, stopped in mid-flight.
/// In calm weather kernels take turns, so there each is given a clock that is off by its own amount.
pub fn tangle(settings: &Settings, weather: Weather, seed: u64) -> Cluster {
    let mut cluster = Cluster::with_settings(settings, &["probe"], weather, seed);
    for turn in 0..900 {
        if turn % 15 == 0 || turn > 890 {
            let (id, script) = (puppet(&mut cluster), script(&mut cluster, 3));
            cluster.begin(&id, &script);
        }
        let error_ms = if weather == Weather::Calm { [0, 150, 400][turn % 3] } else { 0 };
        cluster.time.0 += error_ms;
        cluster.step();
        cluster.time.0 -= error_ms;
    }
    cluster
}

fn puppet(cluster: &mut Cluster) -> String {
    format!("p{}", cluster.random.random_range(0..7))
}

fn script(cluster: &mut Cluster, depth: u32) -> Vec<Step> {
    let step = |_| {
        let (id, ms) = (puppet(cluster), cluster.random.random_range(0..200));
        let kind = cluster.random.random_range(if depth == 0 { 0..6 } else { 0..20 });
        let mut inner = || script(cluster, depth - 1);
        match kind {
            0 | 1 => Add(1),
            2 => Put(ms % 5, id),
            3 => Remove(ms % 5),
            4 => Sleep(ms),
            5 => Cancel,
            6..=8 => Call(id, inner()),
            9 | 10 => Send(id, inner()),
            11..=13 => Within(ms, id, inner()),
            14 => Join(vec![(id.clone(), vec![Add(1)]), (id, vec![Add(1)])]),
            15 | 16 => After(ms, inner()),
            17 => Forward(id, inner()),
            18 => Call(id, vec![Book(1)]),
            _ => Refuse,
        }
    };
    (0..depth.clamp(1, 2) + 1).map(step).collect()
}
