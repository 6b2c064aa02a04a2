//! Who goes on holding the old history, so that a recovery need not copy it.

use crank_kernel::KernelId;
use crank_node::NodeId;

use crate::origin::STORE;

/// The sources whose files the next generation [inherits](crank_storage::Inheritance).
#[derive(Debug, Clone)]
pub enum Keepers {
    /// The new history is written in full.
    Nobody,
    /// The cluster's shared store. No other store or export may be among the sources.
    Store,
    /// For each kernel, the nodes that are to found its next group.
    Nodes(Vec<Vec<NodeId>>),
}

impl Keepers {
    pub(super) fn include(&self, kernel: KernelId, node: NodeId) -> bool {
        match self {
            Self::Nobody => false,
            Self::Store => node == STORE,
            Self::Nodes(groups) => groups[kernel.0 as usize].contains(&node),
        }
    }
}
