//! Snapshots: consistent cuts that the cluster has taken and named.

mod reader;
mod tables;

use crank_kernel::{BatchIndex, CutEnd, Hash, Kernel, KernelId, Time};
use serde::{Deserialize, Serialize};

pub use self::reader::SnapshotReader;
pub use self::tables::SnapshotRows;
use crate::{AuditError, Auditor};

/// Enough of a hash to tell a batch from one that a forced recovery has put in its place.
const HASH_DIGITS: usize = 16;

/// Where every kernel stood at a snapshot. All else about it follows from the history.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct SnapshotCut {
    /// Its name.
    pub id: String,
    /// When the last kernel took it.
    pub time_ms: Time,
    /// Whether it is a close, at which no trade was open.
    pub close: bool,
    kernels: Vec<SnapshotEnd>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
struct SnapshotEnd {
    batch: BatchIndex,
    hash_start: String,
}

impl SnapshotCut {
    /// From every kernel's end, in order.
    pub fn new(id: String, close: bool, ends: &[CutEnd]) -> Self {
        let time_ms = ends.iter().map(|end| end.time).max().unwrap_or_default();
        let kernels = ends.iter().map(|end| SnapshotEnd::new(end.batch, end.hash)).collect();
        Self { id, time_ms, close, kernels }
    }

    /// A kernel's last batch in it.
    pub fn batch(&self, kernel: KernelId) -> BatchIndex {
        self.kernels.get(kernel.0 as usize).map(|end| end.batch).unwrap_or_default()
    }

    pub(crate) fn ends_with(&self, kernel: KernelId, batch: BatchIndex, hash: Hash) -> bool {
        self.kernels.get(kernel.0 as usize) == Some(&SnapshotEnd::new(batch, hash))
    }

    pub(crate) fn absent_from(&self, kernel: KernelId) -> String {
        format!(
            "the history of kernel {kernel} does not hold snapshot {}: it ends before that, is \
             another cluster's, or has given those batches up",
            self.id
        )
    }
}

impl SnapshotEnd {
    fn new(batch: BatchIndex, hash: Hash) -> Self {
        Self { batch, hash_start: hash.to_string()[..HASH_DIGITS].into() }
    }
}

impl Auditor<'_> {
    fn kernel_at(&self, snapshot: &SnapshotCut, id: KernelId) -> Result<Kernel, AuditError> {
        let kernel = self.cursor_after(id, snapshot.batch(id))?.kernel;
        let is_it = snapshot.ends_with(id, kernel.batch(), kernel.hash());
        is_it.then_some(kernel).ok_or_else(|| AuditError::Absent(snapshot.absent_from(id)))
    }
}
