//! Work for a kernel, done away from the node's own thread.

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use crank_kernel::{Batch, Delta, Fault, Kernel, KernelId, Observer, Outputs, Query};

use crate::excerpt::Excerpt;
use crate::views::{self, Answers};

/// For [`Run::estimate`]: what ordinary actors take for a batch or a query, for its inputs, and for a batch's budget.
const STEP_US: usize = 30;
const BYTES_PER_US: usize = 4;
const LEFTOVER_US: usize = 2_000;

/// A kernel together with its next batches and queries. Owning the kernel is what guarantees one
/// crank at a time, whichever thread it lands on.
pub struct Run {
    pub(crate) id: KernelId,
    pub(crate) kernel: Box<Kernel>,
    pub(crate) batches: Vec<Bytes>,
    /// Asked after the batches.
    pub(crate) queries: Vec<Query>,
    /// Whether the last batch left work over.
    pub(crate) has_leftover: bool,
    /// Whether replies and packets are wanted. Only the replica that led when a batch was lent out ever sends them.
    pub(crate) is_leaders: bool,
    /// Whether to make an excerpt of each batch.
    pub(crate) is_indexed: bool,
    /// How many stored values to check while we are at it.
    pub(crate) scrub: usize,
    /// The salt of a divergence drill.
    pub(crate) diverge: Option<u64>,
    /// Whether to panic, as a drill.
    pub(crate) panics: bool,
}

/// The kernel coming back, with what it produced.
pub struct Ran {
    pub(crate) id: KernelId,
    pub(crate) result: Result<Produce, Loss>,
}

/// Why a run has lost its kernel.
#[derive(Debug, thiserror::Error)]
pub(crate) enum Loss {
    /// A file of its checkpoint could not be read. The next load mends that.
    #[error("{0}")]
    Unreadable(String),
    /// The machine had no memory for a guest. That says nothing against the replica.
    #[error("{0}")]
    Shortage(String),
    /// The replica must halt.
    #[error("{0}")]
    Broken(String),
}

impl From<Fault> for Loss {
    fn from(fault: Fault) -> Self {
        match fault {
            Fault::Unreadable(_) => Self::Unreadable(fault.to_string()),
            _ if fault.is_shortage() => Self::Shortage(fault.to_string()),
            _ => Self::Broken(fault.to_string()),
        }
    }
}

pub(crate) struct Produce {
    pub kernel: Box<Kernel>,
    pub batches: Vec<RanBatch>,
    pub answers: Answers,
}

pub(crate) struct RanBatch {
    pub outputs: Outputs,
    pub excerpt: Option<Arc<Excerpt>>,
    pub bytes: u64,
    /// What the next checkpoint would have to copy.
    pub changed_bytes: u64,
    /// If the batch asked for a checkpoint.
    pub delta: Option<Delta>,
}

impl Ran {
    /// What a driver reports of a run that panicked. The kernel is lost with it.
    pub fn panicked(kernel: KernelId, message: &str) -> Self {
        Self { id: kernel, result: Err(Loss::Broken(format!("its kernel panicked: {message}"))) }
    }

    /// A run that has ended in a fault.
    pub fn failed(kernel: KernelId, fault: Fault) -> Self {
        Self { id: kernel, result: Err(fault.into()) }
    }

    /// Whose run it was.
    pub fn kernel(&self) -> KernelId {
        self.id
    }
}

impl Run {
    /// Whose run it is.
    pub fn kernel(&self) -> KernelId {
        self.id
    }

    /// A guess at how long it will take, from the size of its batches and the work that was left over.
    pub fn estimate(&self) -> Duration {
        let bytes: usize = self.batches.iter().map(Bytes::len).sum();
        let leftover = usize::from(self.has_leftover) * LEFTOVER_US;
        let steps = self.batches.len() + self.queries.len();
        Duration::from_micros((steps * STEP_US + bytes / BYTES_PER_US + leftover + 1) as u64)
    }

    /// Does the work. Usually takes about a millisecond, but seconds if a module must be compiled.
    pub fn perform(self) -> Ran {
        self.perform_observed(None)
    }

    /// Whether this replica led when its batches were lent out.
    pub fn is_leaders(&self) -> bool {
        self.is_leaders
    }

    /// Does the work, and tells an observer what each crank did.
    pub fn perform_observed(self, observer: Option<&mut dyn Observer>) -> Ran {
        let id = self.id;
        self.produce(observer)
            .map_or_else(|it| Ran::failed(id, it), |it| Ran { id, result: Ok(it) })
    }

    fn produce(self, mut observer: Option<&mut dyn Observer>) -> Result<Produce, Fault> {
        assert!(!self.panics, "an operator asked for a panic, as a drill");
        let mut kernel = self.kernel;
        if let Some(salt) = self.diverge {
            kernel.diverge(salt);
        }
        let mut batches = Vec::with_capacity(self.batches.len());
        for bytes in &self.batches {
            let batch = Batch::decode(bytes)?;
            let before = kernel.mark();
            let books = if self.is_indexed { kernel.branch_books_before(&batch)? } else { None };
            let mut outputs = match &mut observer {
                None => kernel.run(&batch)?,
                Some(observer) => kernel.run_observed(&batch, *observer)?,
            };
            let excerpt = || Excerpt::of(&outputs, [before, kernel.mark()], batch.checkpoint);
            let excerpt =
                self.is_indexed.then(excerpt).map(|it| Arc::new(it.with_branch_books(books)));
            // What nobody will read is freed here, where it is still in the cache and in this thread's heap.
            outputs.emitted = Default::default();
            if !self.is_leaders {
                (outputs.notices, outputs.packets, outputs.events) = Default::default();
            }
            let delta = batch.checkpoint.then(|| kernel.checkpoint());
            let (bytes, changed_bytes) = (bytes.len() as u64, kernel.changed_bytes());
            batches.push(RanBatch { outputs, excerpt, bytes, changed_bytes, delta });
        }
        let answers = views::answer(&kernel, self.queries)?;
        kernel.scrub(self.scrub)?;
        Ok(Produce { kernel, batches, answers })
    }
}

impl fmt::Debug for Run {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (batches, queries, after) =
            (self.batches.len(), self.queries.len(), self.kernel.batch());
        write!(out, "Run(k{}: {batches} batches after {after}, {queries} queries)", self.id)
    }
}

impl fmt::Debug for Ran {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.result {
            Ok(produce) => write!(out, "Ran(k{}: through {})", self.id, produce.kernel.batch()),
            Err(fault) => write!(out, "Ran(k{}: {fault})", self.id),
        }
    }
}
