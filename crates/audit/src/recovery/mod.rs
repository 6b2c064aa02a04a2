//! Gathers what survives of a cluster, has it [cut and redone](crank_redo), and writes the result as an export.

mod continued;
mod floors;
mod folder;
mod instant;
mod keepers;
mod old_batches;
mod sources;
mod trial;

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex};

use crank_kernel::{Batch, BatchIndex, Input, Kernel, KernelId, Request, Sandbox, Time};
use crank_node::archive::Recorded;
use crank_node::{Entry, Remnant};
use crank_redo::{ClientRecord, Heard, Recovered, Report, Surviving, Survivors};
use crank_storage::Store;
use rayon::prelude::*;

use self::continued::Continued;
pub use self::folder::OfflineFolder;
pub use self::keepers::{Keepers, Kept};
use self::old_batches::OldBatches;
pub use self::sources::Sources;
use crate::index::INDEX;
use crate::{Auditor, ExportError, Exported, Finding, History, Live, Origin, Progress};

/// The history that a cluster can go on from.
pub struct Recovery<'a> {
    remains: Remains<'a>,
    recovered: Recovered,
}

/// Why a recovery has no result. It has changed nothing.
#[derive(Debug, thiserror::Error)]
pub enum RecoveryError {
    /// A source cannot be read, or does not belong with the others.
    #[error("{0}: {1}")]
    Source(String, String),
    /// The history is damaged in all sources.
    #[error(transparent)]
    History(#[from] Finding),
    /// A kernel would have to go back to batches that this build cannot run.
    #[error(
        "kernel {0} would have to go back to before the upgrade at its batch {1}, since it has heard \
         from batches that no source holds; give a data folder, a store or an export from after the \
         upgrade with --from"
    )]
    BeforeUpgrade(KernelId, BatchIndex),
    /// The nodes could not go on from what was written.
    #[error("the new history of kernel {0} cannot be installed: {1}")]
    Unusable(KernelId, String),
    /// It cannot be run.
    #[error(transparent)]
    Redo(#[from] crank_redo::Error),
    /// The result cannot be written.
    #[error(transparent)]
    Export(#[from] ExportError),
}

/// Each kernel's furthest history, and the furthest log that goes on from that.
struct Remains<'a> {
    sources: &'a Sources,
    history: Live<'a>,
    sandbox: &'a Sandbox,
    progress: &'a Progress,
    /// Where each kernel begins to run.
    floors: Vec<BatchIndex>,
    tails: Vec<Tail>,
    /// For each kernel, the last packets that it had by its floor from beyond the others'.
    heard: Vec<Vec<Heard>>,
    records: &'a [ClientRecord],
    /// By kernel.
    old_batches: Vec<Mutex<OldBatches>>,
}

struct Tail {
    batches: Vec<Surviving>,
    /// The requests of a log that cannot be run, since no source has the batches before it.
    stranded: Vec<Request>,
    is_whole: bool,
}

impl<'a> Recovery<'a> {
    /// Reads the sources, and changes none. `redo` shows how far it has come.
    pub fn plan(
        (sources, records): (&'a Sources, &'a [ClientRecord]),
        (sandbox, progress): (&'a Sandbox, &'a Progress),
        redo: &crank_redo::Progress,
    ) -> Result<Self, RecoveryError> {
        let history = Live::open(sources)?;
        sources.check_against(&history)?;
        let (floors, tails, heard, old_batches) = Default::default();
        let mut remains = Remains {
            sources,
            history,
            sandbox,
            progress,
            floors,
            tails,
            heard,
            records,
            old_batches,
        };
        let mut run = |trusts_logs| {
            remains.choose_floors(trusts_logs)?;
            Ok(crank_redo::recover(&remains, redo)?)
        };
        // A log that was trusted may turn out to be a deposed leader's.
        let mut recovered = match run(true) {
            Err(RecoveryError::Redo(crank_redo::Error::BeforeFloor(_))) => run(false),
            recovered => recovered,
        }?;
        recovered.kernels.par_drain(..).for_each(drop);
        Ok(Self { remains, recovered })
    }

    /// What the operator must accept.
    pub fn report(&self) -> &Report {
        &self.recovered.report
    }

    /// The requests that a log holds but that are lost all the same, since the batches before them are.
    pub fn stranded(&self) -> impl Iterator<Item = &Request> {
        let added = BTreeSet::from_iter(self.remains.records.iter().map(|it| it.id.key));
        let all = self.remains.tails.iter().flat_map(|tail| &tail.stranded);
        all.filter(move |it| !added.contains(&it.digest()))
    }

    /// Whether a snapshot lies before the cut, so that it is one of the new history too.
    pub fn keeps(&self, snapshot: &crate::SnapshotCut) -> bool {
        self.report().kernels.iter().all(|it| snapshot.batch(it.kernel) <= it.cut)
    }

    /// Writes the new history as an export, and loads that as a node would. Fails, and leaves no export, unless every kernel
    /// then stands at the end of its redo.
    pub fn write(&self, store: Arc<dyn Store>) -> Result<Exported, RecoveryError> {
        self.write_continued(&Continued::of((&self.remains, &self.recovered), None)?, store)
    }

    /// The same, but without the old history that the keepers have. It also says what they keep of each kernel.
    pub fn write_for(
        &self,
        keepers: &Keepers,
        store: Arc<dyn Store>,
    ) -> Result<(Exported, Vec<Kept>), RecoveryError> {
        let write = |keepers| {
            let continued = Continued::of((&self.remains, &self.recovered), keepers)?;
            Ok((self.write_continued(&continued, Arc::clone(&store))?, continued.kept()))
        };
        match write(Some(keepers)) {
            // A last checkpoint has no intact copy, so the nodes must compute it from earlier history.
            Err(RecoveryError::Export(ExportError::Missing(..))) => write(None),
            written => written,
        }
    }

    fn write_continued(
        &self,
        continued: &Continued<'_, '_>,
        store: Arc<dyn Store>,
    ) -> Result<Exported, RecoveryError> {
        let mut exported = crate::export(continued, &*store, self.remains.progress)?;
        continued.correct(&mut exported.short);
        let ends =
            self.remains.floors.iter().zip(&self.recovered.batches).map(|(floor, batches)| {
                let (_, hash) = batches.last().expect("every kernel is told of the recovery");
                (BatchIndex(floor.0 + batches.len() as u64), *hash)
            });
        let loaded = trial::load(Arc::clone(&store), &Vec::from_iter(ends), self.remains.sandbox);
        if loaded.is_err() {
            store.delete(INDEX).map_err(ExportError::from)?;
        }
        loaded.map(|()| exported)
    }
}

impl Remains<'_> {
    /// A kernel's floor may rest on another's log if `trusts_logs`. Otherwise the floors are a consistent cut.
    fn choose_floors(&mut self, trusts_logs: bool) -> Result<(), RecoveryError> {
        let (history, sources) = (&self.history, self.sources);
        let ids = || (0..sources.kernels()).into_par_iter().map(KernelId);
        let tail = |kernel, floor| {
            let tail = Tail::of(history, (kernel, floor), sources.logs(kernel))?;
            Ok::<_, Finding>(Tail { is_whole: tail.is_whole && sources.are_whole(kernel), ..tail })
        };
        let log = |kernel| {
            let end = history.outline(kernel)?.end();
            let batches = if trusts_logs { tail(kernel, end)?.batches } else { Vec::new() };
            Ok::<_, Finding>(floors::Log::of(end, &batches))
        };
        let logs = ids().map(log).collect::<Result<Vec<_>, _>>()?;
        let floors =
            floors::of(history, Auditor::new(history, self.sandbox, self.progress), &logs)?;
        self.heard = ids()
            .map(|it| floors::heard_beyond(history, it, (&floors, &logs)))
            .collect::<Result<_, _>>()?;
        self.floors = floors.iter().map(|it| it.batch).collect();
        self.tails =
            ids().map(|it| tail(it, self.floors[it.0 as usize])).collect::<Result<_, _>>()?;
        if sources.may_grow() {
            instant::trim(&mut self.tails, &self.floors);
        }
        self.old_batches = floors.iter().map(|_| Mutex::default()).collect();
        Ok(())
    }
}

impl Tail {
    /// It counts as whole unless the furthest log cannot be used.
    fn of<'l>(
        history: &Live<'_>,
        (kernel, floor): (KernelId, BatchIndex),
        logs: impl Iterator<Item = &'l Remnant>,
    ) -> Result<Self, Finding> {
        let end = history.outline(kernel)?.end();
        let mut recorded = read(history, kernel, floor, end)?;
        if recorded.is_empty() {
            // Only to compare logs with. After a gap there may be nothing but a checkpoint.
            let before = BatchIndex(end.0.saturating_sub(1));
            recorded = read(history, kernel, before, end).unwrap_or_default();
        }
        // A log that contradicts the history is a deposed leader's, and none of its later batches was committed.
        let agrees = |Remnant { entries, .. }: &&Remnant| {
            let first = entries[0].position.index.0;
            let own = |it: &Recorded| entries.get(it.index.0.checked_sub(first)? as usize);
            recorded.iter().all(|it| own(it).is_none_or(|entry| entry.batch == it.batch))
        };
        let last = |log: &&Remnant| log.entries.last().map(|entry| entry.position);
        let logs = logs.filter(|log| last(log).is_some_and(|it| it.index > end)).filter(agrees);
        let (joining, apart): (Vec<_>, Vec<_>) =
            logs.partition(|log| log.entries[0].position.index <= end.next());

        let surviving = |it: &Recorded| Surviving {
            batch: it.batch.clone(),
            hash: Some(it.hash),
            is_committed: true,
        };
        let mut batches =
            Vec::from_iter(recorded.iter().filter(|it| it.index > floor).map(surviving));
        let (mut reached, furthest) = (end, joining.into_iter().max_by_key(last));
        if let Some(Remnant { entries, committed, .. }) = furthest {
            let beyond = entries.iter().filter(|it| it.position.index > end);
            for Entry { position, batch } in beyond.take_while(|it| Batch::is_intact(&it.batch)) {
                let is_committed = position.index <= *committed;
                batches.push(Surviving { batch: batch.clone(), hash: None, is_committed });
                reached = position.index;
            }
        }
        // What follows a damaged batch is stranded too.
        let damaged = furthest.filter(|log| last(log).is_some_and(|it| it.index > reached));
        let stranded = damaged.or(apart.into_iter().max_by_key(last));
        let is_whole = stranded.is_none();
        let stranded =
            stranded.map(|log| requests_after(&log.entries, reached)).unwrap_or_default();
        Ok(Self { batches, stranded, is_whole })
    }
}

fn requests_after(log: &[Entry], reached: BatchIndex) -> Vec<Request> {
    let batches =
        log.iter().filter(|it| it.position.index > reached).flat_map(|it| Batch::decode(&it.batch));
    let request = |input| if let Input::Request(request) = input { Some(request) } else { None };
    batches.flat_map(|batch| batch.inputs).filter_map(request).collect()
}

/// The batches after one, up to and including another. Those from before an upgrade are left out.
fn read(
    history: &Live<'_>,
    kernel: KernelId,
    after: BatchIndex,
    through: BatchIndex,
) -> Result<Vec<Recorded>, Finding> {
    let (outline, mut batches) = (history.outline(kernel)?, Vec::new());
    let after = after.max(outline.seam);
    for span in outline.spans.into_iter().filter(|it| it.last > after && it.first <= through) {
        let damaged = |damage| Finding::in_file(kernel, span.first, &span.name(), damage);
        let all = history.segment(kernel, span)?.batches().map_err(damaged)?;
        batches.extend(all.into_iter().filter(|it| it.index > after && it.index <= through));
    }
    Ok(batches)
}

impl Survivors for Remains<'_> {
    fn kernels(&self) -> u32 {
        self.history.settings().kernels
    }

    fn at_floor(&self, kernel: KernelId) -> Result<Kernel, crank_redo::Error> {
        let auditor = Auditor::new(&self.history, self.sandbox, self.progress);
        let cursor = auditor.cursor_after(kernel, self.floors[kernel.0 as usize]);
        cursor.map(|cursor| cursor.kernel).map_err(unreadable)
    }

    fn bytes_to_floor(&self, kernel: KernelId) -> usize {
        let floor = self.floors[kernel.0 as usize];
        let from =
            self.history.outline(kernel).map(|it| it.checkpoint_by(floor)).unwrap_or_default();
        let state = self.history.manifest(kernel, from).map_or(0, |it| it.bytes());
        let batches = read(&self.history, kernel, from, floor).unwrap_or_default();
        state as usize + batches.iter().map(|it| it.batch.len()).sum::<usize>()
    }

    fn tail(&self, kernel: KernelId) -> &[Surviving] {
        &self.tails[kernel.0 as usize].batches
    }

    fn is_whole(&self, kernel: KernelId) -> bool {
        self.tails[kernel.0 as usize].is_whole
    }

    fn heard_by_floor(&self, kernel: KernelId) -> &[Heard] {
        &self.heard[kernel.0 as usize]
    }

    fn latest_time(&self) -> Time {
        self.sources.latest_time
    }

    fn records(&self) -> &[ClientRecord] {
        self.records
    }

    fn earlier(&self, kernel: KernelId, batch: BatchIndex) -> Result<Batch, crank_redo::Error> {
        let mut old = self.old_batches[kernel.0 as usize].lock().expect("nothing panics under it");
        let absent =
            || unreadable(format!("batch {batch} of kernel {kernel} is from before an upgrade"));
        old.get(&self.history, kernel, batch).map_err(unreadable)?.ok_or_else(absent)
    }
}

fn unreadable(error: impl ToString) -> crank_redo::Error {
    crank_redo::Error::Unreadable(error.to_string())
}
