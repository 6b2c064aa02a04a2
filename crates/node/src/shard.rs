//! Splitting a node among threads.
//!
//! One thread can carry only so many packets. But replicas share nothing that matters, so a process may
//! run several [`Node`](crate::Node)s under one id, each with some of the kernels: their replicas, and
//! the door for them. To each other they are like any other nodes, which talk through the driver. For a
//! combined read, the door of the home's kernel, at its leader, reads every other kernel too.

use std::sync::Arc;

use crank_kernel::KernelId;

use crate::message::Body;
use crate::{Message, NodeId, Placement};

/// Which of a node's shards has each kernel.
#[derive(Debug, Clone)]
pub struct Shards {
    count: usize,
    by_kernel: Arc<[usize]>,
}

/// One of them.
#[derive(Debug, Clone)]
pub struct Shard {
    /// How the node is split.
    pub shards: Shards,
    /// Which part this is, from 0.
    pub index: usize,
}

impl Shards {
    /// Deals the kernels out, so that each shard gets its share of those that the node prefers to
    /// lead, of those that it follows, and of the rest.
    pub fn new(placement: &Placement, node: NodeId, count: usize) -> Self {
        let mut kernels: Vec<_> = placement.kernels().collect();
        let seat = |kernel| placement.group(kernel).iter().position(|&member| member == node);
        kernels.sort_by_key(|&kernel| seat(kernel).unwrap_or(usize::MAX));
        let mut by_kernel = vec![0; kernels.len()];
        for (kernel, shard) in kernels.into_iter().zip((0..count).cycle()) {
            by_kernel[kernel.0 as usize] = shard;
        }
        Self { count, by_kernel: by_kernel.into() }
    }

    /// How many kernels there are.
    pub fn kernels(&self) -> usize {
        self.by_kernel.len()
    }

    /// Every shard.
    pub fn iter(&self) -> impl Iterator<Item = Shard> {
        (0..self.count).map(|index| Shard { shards: self.clone(), index })
    }

    /// The shard that has a kernel. The first answers for those that do not exist.
    pub fn of_kernel(&self, kernel: KernelId) -> usize {
        self.by_kernel.get(kernel.0 as usize).copied().unwrap_or(0)
    }

    /// The shard that a message is for, or nothing if it is news of a leader, which any may need.
    pub fn of_message(&self, message: &Message) -> Option<usize> {
        match message.body {
            _ if message.is_in_transit() => Some(self.of_kernel(message.kernel)),
            Body::Leading { .. }
            | Body::NotLeading { .. }
            | Body::Referral { .. }
            | Body::Leaderless { .. } => (self.count == 1).then_some(0),
            // It may be for an earlier run of the node, which had more shards.
            Body::Return { slip, .. } => Some(slip.shard % self.count),
            _ => Some(self.of_kernel(message.kernel)),
        }
    }
}

impl Shard {
    /// A node that is not split.
    pub fn whole() -> Self {
        Self { shards: Shards { count: 1, by_kernel: Arc::new([]) }, index: 0 }
    }

    pub(crate) fn has(&self, kernel: KernelId) -> bool {
        self.shards.of_kernel(kernel) == self.index
    }
}
