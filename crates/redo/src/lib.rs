//! Makes one whole history out of what survives of every kernel's.
//!
//! A kernel that has lost its last batches leaves its peers remembering a past that it does not have. Nothing here guesses
//! at that past. Instead:
//!
//! 1. Each kernel's surviving batches are run, to learn what each of their steps did (`first_run.rs`).
//! 2. All kernels step back to the latest consistent cut (`cut.rs`). If nothing that a peer has heard was lost, none moves.
//! 3. The steps and commands beyond the cut are listed in the order of their moments (`script.rs`).
//! 4. All kernels run that list side by side (`stage.rs`). Steps that conflict keep their order (`footprints.rs`).
//! 5. Each request is compared with all that it first did (`comparison.rs`).
//! 6. Feeds keep the events that they had, and are told how the redo differs (`events.rs`).
//!
//! **A request that is redone has the same dealings with others as at first, or has no effect.** A transaction that would differ
//! leaves nothing, so it is tried again after the others. Any other request that differs is struck, and the redo starts again
//! without it (`amendments.rs`). So the result is an ordinary history, in which every request is whole.
//!
//! This crate does no I/O. The same survivors always give the same result.

mod amendments;
mod answers;
mod backdates;
mod by_key;
mod comparison;
mod cut;
mod doubts;
mod events;
mod finder;
mod first_run;
mod footprints;
mod progress;
mod records;
mod releases;
mod report;
mod script;
mod stage;
mod waves;

use bytes::Bytes;
use crank_kernel::{Batch, BatchIndex, Fault, Hash, Kernel, KernelId, RequestId, Time};
use rayon::prelude::*;

use self::amendments::Amendments;
use self::comparison::Comparison;
pub use self::comparison::Difference;
use self::cut::Cut;
use self::first_run::FirstRun;
pub use self::first_run::Heard;
use self::footprints::{Caution, Footprints};
pub use self::progress::Progress;
pub use self::records::ClientRecord;
pub use self::releases::Releases;
pub use self::report::{
    Changed, Differing, DroppedCommand, KernelEnd, LostRequest, NotCompared, OutsideCall, Report,
};
use self::script::Script;
use self::stage::Stage;

/// How many steps may run side by side.
const WINDOW_STEPS_MAX: usize = 16_384;

/// After so many passes that have broken the order, all amounts count as scarce. After twice as many, steps run one at a time.
const DISORDERLY_PASSES_MAX: usize = 4;

/// With clients' records every request may yet stand. So passes are spent on one at a time, up to so many, and so many steps in all.
const PATIENT_PASSES_MAX: usize = 256;
const PATIENT_STEPS_MAX: usize = 1 << 20;

/// To load or run so many bytes takes about as long as to redo one step.
const BYTES_A_STEP: usize = 1 << 10;

/// What survives of all kernels. Each is given from its *floor* on, up to which its history is true.
pub trait Survivors: Sync {
    /// How many kernels there are.
    fn kernels(&self) -> u32;

    /// A kernel that has just run the batch at its floor. It is asked for several times.
    fn at_floor(&self, kernel: KernelId) -> Result<Kernel, Error>;

    /// How many bytes of checkpoint and history that takes.
    fn bytes_to_floor(&self, _: KernelId) -> usize {
        0
    }

    /// Its batches after the floor. The last few may be a deposed leader's.
    fn tail(&self, kernel: KernelId) -> &[Surviving];

    /// Whether those are certain to include every batch that it has committed.
    fn is_whole(&self, kernel: KernelId) -> bool;

    /// The last packets that it had by its floor from beyond their senders' floors. If the floors are a consistent cut, there are none.
    fn heard_by_floor(&self, _: KernelId) -> &[Heard] {
        &[]
    }

    /// No lost batch can have had a later time.
    fn latest_time(&self) -> Time {
        Time(u64::MAX)
    }

    /// What clients have kept. Those whose requests survive are ignored.
    fn records(&self) -> &[ClientRecord] {
        &[]
    }

    /// A batch beyond which a kernel's cut must not lie. A test forces the cut back with this, to compare a redo with a whole history.
    fn cut_by(&self, _: KernelId) -> BatchIndex {
        BatchIndex(u64::MAX)
    }

    /// One of its batches up to the floor.
    fn earlier(&self, kernel: KernelId, batch: BatchIndex) -> Result<Batch, Error>;
}

/// A batch that survives.
#[derive(Debug, Clone)]
pub struct Surviving {
    /// The encoded batch.
    pub batch: Bytes,
    /// Its hash, if a replica has recorded that.
    pub hash: Option<Hash>,
    /// Whether a replica knows that it was committed.
    pub is_committed: bool,
}

impl Surviving {
    /// Where its packets came from.
    pub fn heard(&self) -> Vec<Heard> {
        Batch::decode(&self.batch).map(|it| Heard::all_in(&it).collect()).unwrap_or_default()
    }
}

/// The history that a cluster can go on from.
pub struct Recovered {
    /// For each kernel, the encoded batches that follow its floor, with their hashes.
    pub batches: Vec<Vec<(Bytes, Hash)>>,
    /// Each kernel at the end of `batches`.
    pub kernels: Vec<Kernel>,
    /// What an operator must accept.
    pub report: Report,
}

/// Why there is no history to go on from.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// A survivor cannot be read.
    #[error("{0}")]
    Unreadable(String),
    /// A batch cannot be run.
    #[error("kernel {0} cannot run batch {1}: {2}")]
    Fault(KernelId, BatchIndex, Fault),
    /// A batch gives another hash than its replicas recorded.
    #[error(
        "batch {1} of kernel {0} gives another hash here; recover with the build that the nodes ran"
    )]
    Diverged(KernelId, BatchIndex),
    /// A kernel had heard by its floor from a batch that is given up.
    #[error("kernel {0} must go back to before its floor")]
    BeforeFloor(KernelId),
    /// A client's record cannot be true.
    #[error("the record of request {0} cannot be used: {1}")]
    Record(RequestId, String),
    /// Records name batches that survive, but not with their requests.
    #[error(
        "{} of the records name batches that survive without their requests, as when an earlier recovery or \
         restore has lost those; take them out, and have their clients send them again with the same keys",
        .0.len()
    )]
    Absent(Vec<RequestId>),
}

/// How many passes the redo can afford for its added requests.
fn patience(survivors: &dyn Survivors, script: &Script) -> usize {
    if script.added.is_empty() {
        return 0;
    }
    let bytes = (0..survivors.kernels()).into_par_iter().map(KernelId).map(|id| {
        survivors.bytes_to_floor(id)
            + survivors.tail(id).iter().map(|it| it.batch.len()).sum::<usize>()
    });
    let steps = script.entries.len() + bytes.sum::<usize>() / BYTES_A_STEP;
    PATIENT_PASSES_MAX.min(PATIENT_STEPS_MAX / steps)
}

/// Cuts and redoes.
pub fn recover(survivors: &dyn Survivors, progress: &Progress) -> Result<Recovered, Error> {
    let ids = Vec::from_iter((0..survivors.kernels()).map(KernelId));
    progress.begin(0, ids.iter().map(|&id| survivors.tail(id).len()).sum());
    let runs = ids.into_par_iter().with_max_len(1).map(|id| FirstRun::of(survivors, id, progress));
    let (runs, kernels): (Vec<_>, Vec<_>) = runs.collect::<Result<_, _>>()?;
    let mut cut = Cut::latest(runs, |it| survivors.cut_by(it))?;
    records::check_early_records(survivors, &cut, &kernels)?;
    // One that does not go back need not be run from its checkpoint again for the first pass.
    let unless_cut =
        |(kernel, run): (Kernel, &FirstRun)| cut.beyond(run.id).is_empty().then_some(kernel);
    let mut at_cut: Vec<_> = kernels.into_par_iter().zip(cut.runs()).map(unless_cut).collect();
    survivors.records().iter().try_for_each(|record| cut.hear_of(record))?;
    let script = Script::of(survivors, &cut)?;
    let (comparison, mut footprints) = (Comparison::new(&cut, &script), Footprints::default());
    // A part may have voted before the cut.
    let batches = cut.runs().iter().flat_map(|run| run.after(run.floor));
    let first_runs = Vec::from_iter(batches.map(|it| &it.observed));
    footprints.learn(&first_runs, &script, &Default::default());

    let (mut amendments, mut window_max, mut disorderly) =
        (Amendments::with_patience(patience(survivors, &script)), WINDOW_STEPS_MAX, 0);
    let (stage, pass, differences) = loop {
        progress.begin(progress.passes() + 1, script.entries.len());
        let mut stage = Stage::at_cut((survivors, &mut at_cut), &cut, &script, &amendments)?;
        let pass = stage.perform((&footprints, window_max), progress)?;
        footprints.learn(&pass.observed(), &script, pass.failed_trials());
        let differences = comparison.with(&pass);
        // With no run lost and none changed, the waves have known of every conflict that matters.
        let is_exact =
            cut.has_every_run() && differences.is_empty() && pass.failed_trials().is_empty();
        if !is_exact && !pass.has_kept_order(&footprints) {
            disorderly += 1;
            match disorderly / DISORDERLY_PASSES_MAX {
                0 => footprints.set_caution(Caution::Debits),
                1 => footprints.set_caution(Caution::AllChanges),
                _ => window_max = 1,
            }
            footprints.learn(&pass.observed(), &script, pass.failed_trials());
            continue;
        }
        match amendments.after(&script, (&pass, &differences), &footprints) {
            Some(more) => {
                drop(stage);
                amendments = more;
            }
            None => break (stage, pass, differences),
        }
    };
    let report = Report::of((survivors, &cut), &script, (&pass, &differences))?;
    let (kernels, batches): (Vec<_>, _) = stage.finish(&report.changed)?.into_iter().unzip();
    let hash = Hash::of(&Vec::from_iter(kernels.iter().flat_map(|it| it.hash().0)));
    // Freeing millions of requests takes seconds, for which nobody need wait.
    let effects = comparison.into_first();
    rayon::spawn(move || drop((script, pass, effects)));
    rayon::spawn(move || drop((cut, footprints)));
    Ok(Recovered { batches, kernels, report: Report { hash, ..report } })
}
