//! Where this node has last had each kernel's operations answered, for threads that cannot ask it.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use crank_kernel::KernelId;
use crank_node::NodeId;

/// By kernel: the other node that leads it, or 0, which is no node's id.
pub struct Leaders(Box<[AtomicU64]>);

impl Leaders {
    pub fn new(kernels: usize) -> Self {
        Self((0..kernels).map(|_| AtomicU64::new(0)).collect())
    }

    pub fn note(&self, kernel: KernelId, elsewhere: Option<NodeId>) {
        if self.elsewhere(kernel) != elsewhere
            && let Some(leader) = self.0.get(kernel.0 as usize)
        {
            leader.store(elsewhere.map_or(0, |node| node.0), Relaxed);
        }
    }

    /// A kernel's leader, if that is known and is another node.
    pub fn elsewhere(&self, kernel: KernelId) -> Option<NodeId> {
        Some(self.0.get(kernel.0 as usize)?.load(Relaxed)).filter(|&id| id != 0).map(NodeId)
    }
}
