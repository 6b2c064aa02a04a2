//! What a replay found.

use crank_kernel::{BatchIndex, Hash, KernelId};
use crank_storage::checkpoint::{PieceId, landmark};
use serde::{Deserialize, Serialize};

use crate::index::INDEX;
use crate::view::text;

/// The result of replaying an export.
#[derive(Debug, Clone, Serialize)]
pub struct Verdict {
    /// Whether there are no `errors`.
    pub ok: bool,
    /// The kernels that passed, in order.
    pub kernels: Vec<Replayed>,
    /// What the kernels proved of each other. Only a replay of the whole history can say.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub streams: Option<Streams>,
    /// The first thing that is wrong with each kernel that did not, or else with each stream.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub errors: Vec<Finding>,
}

/// Where one kernel's replay ended.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Replayed {
    /// The kernel.
    pub kernel: KernelId,
    /// Its last batch.
    pub batch: BatchIndex,
    /// That batch's chain hash.
    #[serde(with = "crate::index::text")]
    pub hash: Hash,
    /// How many cranks it has run since its first batch.
    pub deliveries: u64,
    /// The checkpoint that the replay began at, or 0. Batches up to it were checked but not run.
    pub from: BatchIndex,
}

/// What went from kernel to kernel.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Streams {
    /// How many messages were taken in. Each is what its sender produced under that number.
    pub messages: u64,
    /// How many more had been sent when the history ended.
    pub in_flight: u64,
}

/// Where one kernel's exported history ends.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct End {
    /// The kernel.
    pub kernel: KernelId,
    /// Its last batch.
    pub batch: BatchIndex,
    /// That batch's chain hash.
    #[serde(serialize_with = "text")]
    pub hash: Hash,
}

/// Something that is wrong with a history.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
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

impl Finding {
    /// In a file of the kernel's folder.
    pub(crate) fn in_file(
        kernel: KernelId,
        batch: BatchIndex,
        name: &str,
        error: impl ToString,
    ) -> Self {
        Self { kernel, batch, file: format!("kernels/{kernel}/{name}"), error: error.to_string() }
    }

    /// One about the list of a history's files.
    pub fn in_index(kernel: KernelId, batch: BatchIndex, error: impl ToString) -> Self {
        Self { kernel, batch, file: INDEX.into(), error: error.to_string() }
    }

    pub(crate) fn in_checkpoint(kernel: KernelId, batch: BatchIndex, error: impl ToString) -> Self {
        Self::in_file(kernel, batch, &landmark::name(batch), error)
    }

    pub(crate) fn in_piece(kernel: KernelId, batch: BatchIndex, id: PieceId) -> Self {
        Self::in_file(kernel, batch, &id.name(), "the file is missing or was changed")
    }
}
