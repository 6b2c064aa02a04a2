//! Makes one whole history out of what survives of every kernel's.
//!
//! A kernel that has lost its last batches leaves its peers remembering a past that it does not have. Nothing here guesses
//! at that past. Instead:
//!
//! 1. Each kernel's surviving batches are run, to learn what they answered (`first_run.rs`).
//! 2. All kernels step back to the latest consistent cut (`cut.rs`). If nothing that a peer has heard was lost, none moves.
//! 3. The requests and commands beyond the cut are listed in the order in which they were decided (`script.rs`).
//! 4. All kernels run that list side by side, one request at a time (`stage.rs`).
//!
//! **A request that is redone gives its first answer, or has no effect.** If it answers otherwise, the redo starts again with
//! that request at the end of the list, and in the end with the request revoked. So the result is an ordinary history, in
//! which every request is whole, and the redo need not know whether a request is a transaction or a workflow.
//!
//! This crate does no I/O. The same survivors always give the same result.

mod cut;
mod first_run;
mod releases;
mod report;
mod script;
mod stage;

use bytes::Bytes;
use crank_kernel::{Batch, BatchIndex, Fault, Hash, Kernel, KernelId};
use rayon::prelude::*;

use self::first_run::FirstRun;
pub use self::releases::Releases;
pub use self::report::{Changed, DroppedCall, DroppedCommand, KernelEnd, Report};
use self::script::Script;
pub use self::script::is_same;
use self::stage::Stage;

/// What survives of all kernels. Each is given from its *floor* on, and the floors are a consistent cut of true history.
pub trait Survivors: Sync {
    /// How many kernels there are.
    fn kernels(&self) -> u32;

    /// A kernel that has just run the batch at its floor. It is asked for several times.
    fn at_floor(&self, kernel: KernelId) -> Result<Kernel, Error>;

    /// Its batches after the floor. The last few may be a deposed leader's.
    fn tail(&self, kernel: KernelId) -> &[Surviving];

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
}

/// The history that a cluster can go on from.
pub struct Recovered {
    /// For each kernel, the encoded batches that follow its floor, with their hashes.
    pub batches: Vec<Vec<(Bytes, Hash)>>,
    /// For each kernel, the surviving batches beyond the cut, with the hashes that their receipts name.
    pub dropped: Vec<Vec<(Bytes, Hash)>>,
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
}

/// Cuts and redoes. `progress` hears how many steps of how many a pass has done.
pub fn recover(
    survivors: &dyn Survivors,
    progress: &dyn Fn(usize, usize),
) -> Result<Recovered, Error> {
    let ids = (0..survivors.kernels()).into_par_iter().map(KernelId);
    let runs = ids.map(|id| FirstRun::of(survivors, id)).collect::<Result<Vec<_>, _>>()?;
    let cut = cut::latest(&runs);
    let mut script = Script::of(survivors, &runs, &cut)?;
    let stage = loop {
        let mut stage = Stage::at_cut(survivors, &runs, &cut)?;
        stage.perform(&script, progress)?;
        if !script.put_off_changed(&stage) {
            break stage;
        }
    };
    let report = Report::of((&runs, &cut), &script, &stage);
    let (kernels, batches) = stage.finish().unzip();
    let dropped = runs
        .iter()
        .zip(&cut)
        .map(|(run, &cut)| run.after(cut).iter().map(|it| (it.bytes.clone(), it.hash)).collect());
    Ok(Recovered { batches, dropped: dropped.collect(), kernels, report })
}
