//! What a replay found.

use crank_kernel::{BatchIndex, Hash, KernelId};
use serde::{Serialize, Serializer};

/// The result of replaying an export.
#[derive(Debug, Clone, Serialize)]
pub struct Verdict {
    /// Whether there are no `errors`.
    pub ok: bool,
    /// The kernels that passed, in order.
    pub kernels: Vec<Replayed>,
    /// For each kernel that did not, the first thing that is wrong.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub errors: Vec<Finding>,
}

/// Where one kernel's replay ended.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct Replayed {
    /// The kernel.
    pub kernel: KernelId,
    /// Its last batch.
    pub batch: BatchIndex,
    /// That batch's chain hash.
    #[serde(serialize_with = "hex")]
    pub hash: Hash,
    /// How many cranks it has run since its first batch.
    pub deliveries: u64,
    /// The checkpoint that the replay began at, or 0. Batches up to it were checked but not run.
    pub from: BatchIndex,
}

/// Where one kernel's exported history ends.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct End {
    /// The kernel.
    pub kernel: KernelId,
    /// Its last batch.
    pub batch: BatchIndex,
    /// That batch's chain hash.
    #[serde(serialize_with = "hex")]
    pub hash: Hash,
}

/// Something that is wrong with a history.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, thiserror::Error)]
#[error("kernel {kernel}, batch {batch}, {file}: {error}")]
pub struct Finding {
    /// In which kernel.
    pub kernel: KernelId,
    /// The first batch that cannot be vouched for.
    pub batch: BatchIndex,
    /// In which file of the export.
    pub file: String,
    /// What is wrong.
    pub error: String,
}

fn hex<S: Serializer>(hash: &Hash, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_str(hash)
}
