//! Makes one whole history out of what survives of every kernel's.
//!
//! A kernel that has lost its last batches leaves its peers remembering a past that it does not have. Nothing here guesses
//! at that past. Instead:
//!
//! 1. Each kernel's surviving batches are run, to learn what they answered (`first_run.rs`).
//! 2. All kernels step back to the latest consistent cut (`cut.rs`). If nothing that a peer has heard was lost, none moves.
//! 3. The requests and commands beyond the cut are listed in the order in which they were decided (`script.rs`).
//! 4. All kernels run that list side by side (`stage.rs`). Requests that conflict keep their order (`footprints.rs`).
//! 5. Feeds keep the events that they had, and are told how the redo differs (`events.rs`).
//!
//! **A request that is redone gives its first answer, or has no effect.** A transaction that is now refused leaves nothing, so it is
//! tried again after the others. If any request takes effect with another answer, the redo starts again with that request at the end
//! of the list. One that never gives its answer is revoked. So the result is an ordinary history, in which every request is whole.
//!
//! This crate does no I/O. The same survivors always give the same result.

mod answers;
mod by_request;
mod cut;
mod events;
mod first_run;
mod footprints;
mod progress;
mod records;
mod rejections;
mod releases;
mod report;
mod script;
mod stage;
mod waves;

use bytes::Bytes;
use crank_kernel::{Batch, BatchIndex, Fault, Hash, Kernel, KernelId, RequestId};
use rayon::prelude::*;

use self::cut::Cut;
use self::first_run::FirstRun;
use self::footprints::{Caution, Footprints};
pub use self::progress::Progress;
pub use self::records::ClientRecord;
pub use self::releases::Releases;
pub use self::report::{Changed, DroppedCall, DroppedCommand, KernelEnd, LostRequest, Report};
use self::script::Script;
use self::stage::Stage;

/// How many requests may run side by side.
const WINDOW_STEPS_MAX: usize = 16_384;

/// After so many passes that have broken the order, all amounts count as scarce. After twice as many, requests run one at a time.
const DISORDERLY_PASSES_MAX: usize = 4;

/// How often the cut moves back for workflows that were under way there.
const STEPS_BACK_MAX: usize = 8;

/// What survives of all kernels. Each is given from its *floor* on, and the floors are a consistent cut of true history.
pub trait Survivors: Sync {
    /// How many kernels there are.
    fn kernels(&self) -> u32;

    /// A kernel that has just run the batch at its floor. It is asked for several times.
    fn at_floor(&self, kernel: KernelId) -> Result<Kernel, Error>;

    /// Its batches after the floor. The last few may be a deposed leader's.
    fn tail(&self, kernel: KernelId) -> &[Surviving];

    /// Whether those are certain to include every batch that it has committed.
    fn is_whole(&self, kernel: KernelId) -> bool;

    /// What clients have kept. Those whose requests survive are ignored.
    fn records(&self) -> &[ClientRecord] {
        &[]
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
    /// A client's record cannot be true.
    #[error("the record of request {0} is not of this cluster: {1}")]
    Record(RequestId, &'static str),
}

/// Cuts and redoes.
pub fn recover(survivors: &dyn Survivors, progress: &Progress) -> Result<Recovered, Error> {
    let ids = Vec::from_iter((0..survivors.kernels()).map(KernelId));
    progress.begin(0, ids.iter().map(|&id| survivors.tail(id).len()).sum());
    let runs = ids.into_par_iter().with_max_len(1).map(|id| FirstRun::of(survivors, id, progress));
    let mut cut = Cut::latest(runs.collect::<Result<_, _>>()?);
    survivors.records().iter().try_for_each(|record| cut.hear_of(record))?;
    let (mut script, mut footprints) = read(survivors, &cut)?;

    let (mut window_max, mut disorderly, mut steps_back) = (WINDOW_STEPS_MAX, 0, 0);
    let (stage, pass) = loop {
        progress.begin(progress.passes() + 1, script.steps.len());
        let mut stage = Stage::at_cut(survivors, &cut, &script)?;
        let pass = stage.perform(&script, (&footprints, window_max), progress)?;
        footprints.learn(&pass.observed(), pass.failed_trials());
        // Work that is under way cannot be made to wait for its turn, unless the cut lies before it.
        let mut spoiled = script.spoiled_by_cut(&pass, &footprints);
        spoiled.retain(|&request| cut.is_just_after(request));
        if !spoiled.is_empty() && steps_back < STEPS_BACK_MAX {
            steps_back += 1;
            cut.step_back(&spoiled);
            (script, footprints) = read(survivors, &cut)?;
        } else if !pass.has_kept_order(&footprints) {
            disorderly += 1;
            match disorderly / DISORDERLY_PASSES_MAX {
                0 => footprints.set_caution(Caution::Debits),
                1 => footprints.set_caution(Caution::AllChanges),
                _ => window_max = 1,
            }
            footprints.learn(&pass.observed(), pass.failed_trials());
        } else {
            let rehearse = |script: &Script, rehearsal| {
                progress.begin(progress.passes() + 1, script.steps.len());
                Stage::at_cut(survivors, &cut, script)?.rehearse(
                    script,
                    &footprints,
                    progress,
                    rehearsal,
                )
            };
            if !script.amend((survivors, &cut), &pass, &rehearse)? {
                break (stage, pass);
            }
        }
    };
    let report = Report::of((survivors, &cut), &script, &pass)?;
    let (kernels, batches): (Vec<_>, _) = stage.finish(&cut, &report.changed)?.into_iter().unzip();
    let hash = Hash::of(&Vec::from_iter(kernels.iter().flat_map(|it| it.hash().0)));
    // Freeing millions of requests takes seconds, for which nobody need wait.
    rayon::spawn(move || drop((script, pass)));
    rayon::spawn(move || drop((cut, footprints)));
    Ok(Recovered { batches, kernels, report: Report { hash, ..report } })
}

/// What lies beyond a cut, and what it has used.
fn read(survivors: &dyn Survivors, cut: &Cut) -> Result<(Script, Footprints), Error> {
    let mut footprints = Footprints::default();
    footprints.learn(&Vec::from_iter(cut.all_beyond().map(|it| &it.observed)), &Default::default());
    Ok((Script::of(survivors, cut, &footprints)?, footprints))
}
