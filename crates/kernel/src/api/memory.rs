//! How much memory a kernel's machines have left.

use serde::{Deserialize, Serialize};

/// Each node measures its own, and the leader writes the result into every batch. So all replicas, and any
/// replay, refuse the same work.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Memory {
    /// Nothing is refused for it.
    #[default]
    Enough,
    /// A request is refused if its first step would make the kernel grow.
    Short,
    /// No handler may begin by making the kernel grow, and a request is refused unless it frees memory.
    Full,
}
