//! The one who asks. Each question has a file of its own.

use std::num::NonZeroUsize;

use crank_kernel::{BatchIndex, KernelId, Sandbox};

use crate::{Finding, History, Progress};

/// A kernel in memory is about this many times as large as its checkpoint's records.
const MEMORY_PER_RECORD_BYTE: u64 = 4;
/// A segment, compressed and not, and what changes while it runs.
const MEMORY_PER_CURSOR: u64 = 64 << 20;

/// About how much memory it takes to run a kernel from this checkpoint.
pub fn bytes_to_replay(manifest: &crank_storage::checkpoint::Manifest) -> u64 {
    manifest.bytes().saturating_mul(MEMORY_PER_RECORD_BYTE).saturating_add(MEMORY_PER_CURSOR)
}

/// Answers questions about a history by running it again.
///
/// Nothing is taken on trust on the way: each checkpoint that is restored must match its root, and each
/// batch that is run must give the hash that was recorded. Only [`replay`](Self::replay) runs them all.
#[derive(Clone, Copy)]
pub struct Auditor<'a> {
    /// What is asked about.
    pub history: &'a dyn History,
    /// Where its modules run.
    pub sandbox: &'a Sandbox,
    /// Counts the batches that are run.
    pub progress: &'a Progress,
    /// What the work may use.
    pub budget: Budget,
}

/// How much of the machine an auditor may use.
#[derive(Debug, Clone, Copy)]
pub struct Budget {
    /// How many threads. Each holds one kernel.
    pub jobs: NonZeroUsize,
    /// Fewer run if their kernels seem not to fit in this together. One always does.
    pub memory_bytes: u64,
}

/// Why a question has no answer.
#[derive(Debug, thiserror::Error)]
pub enum AuditError {
    /// The history is not sound, or cannot be read.
    #[error(transparent)]
    Unsound(#[from] Finding),
    /// What was asked about is not in it.
    #[error("{0}")]
    Absent(String),
    /// Only the earlier program can answer.
    #[error("batch {1} of kernel {0} is from before an upgrade")]
    Earlier(KernelId, BatchIndex),
    /// The answer could not be written.
    #[error("cannot write {0}: {1}")]
    Unwritable(String, String),
}

/// The batches after one, up to and including another.
#[derive(Debug, Clone, Copy, Default)]
pub struct Period {
    /// Only later batches.
    pub after: BatchIndex,
    /// No later ones than this. Without it, to the end.
    pub until: Option<BatchIndex>,
}

impl Default for Budget {
    fn default() -> Self {
        let jobs = std::thread::available_parallelism().unwrap_or(NonZeroUsize::MIN);
        Self { jobs, memory_bytes: 16 << 30 }
    }
}

impl<'a> Auditor<'a> {
    /// One with the default budget.
    pub fn new(history: &'a dyn History, sandbox: &'a Sandbox, progress: &'a Progress) -> Self {
        Self { history, sandbox, progress, budget: Budget::default() }
    }

    /// Says that something is not in the history, unless that is known only from replicas that may be behind.
    pub(crate) fn absent(&self, words: String) -> AuditError {
        self.history
            .check_is_current()
            .map_or_else(AuditError::Unsound, |()| AuditError::Absent(words))
    }

    /// One kernel, or all.
    pub(crate) fn kernels(&self, only: Option<KernelId>) -> Vec<KernelId> {
        let all = || (0..self.history.settings().kernels).map(KernelId).collect();
        only.map_or_else(all, |kernel| vec![kernel])
    }

    /// How many threads may help with a restore. More than three would finish before the one they help.
    pub(crate) fn helpers(&self) -> usize {
        (self.budget.jobs.get() - 1).min(3)
    }

    /// How many kernels may run at once, if they are like one at the given checkpoint.
    pub(crate) fn seats(&self, kernel: KernelId, checkpoint: BatchIndex) -> usize {
        self.kernels_that_fit(kernel, checkpoint).min(self.budget.jobs.get())
    }

    /// How many of those may be held at once.
    pub(crate) fn kernels_that_fit(&self, kernel: KernelId, checkpoint: BatchIndex) -> usize {
        let manifest = (checkpoint.0 > 0).then(|| self.history.manifest(kernel, checkpoint).ok());
        let each = manifest.flatten().as_ref().map_or(MEMORY_PER_CURSOR, bytes_to_replay);
        ((self.budget.memory_bytes / each) as usize).max(1)
    }
}
