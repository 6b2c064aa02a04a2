//! What a node is told when it starts.

use std::time::Duration;

use crank_kernel::KernelId;
use serde::{Deserialize, Serialize};

use crate::{NodeId, Shard};

/// Everything that a node needs besides its disk.
#[derive(Debug, Clone)]
pub struct Config {
    /// This node.
    pub me: NodeId,
    /// Drawn afresh at every start. It tells this run of the node from all others, and seeds it.
    pub boot: u64,
    /// Where the replicas are.
    pub placement: Placement,
    /// Which of them this is to host.
    pub shard: Shard,
    /// How long to wait for things.
    pub timing: Timing,
    /// How large things may grow.
    pub limits: Limits,
}

/// Which nodes hold each kernel's replicas.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Placement {
    /// By kernel. The first of each group leads whenever it can.
    groups: Vec<Vec<NodeId>>,
}

/// Timeouts. None of them bears on safety.
#[derive(Debug, Clone, Copy)]
pub struct Timing {
    /// Between a leader's heartbeats. Everything else that is periodic happens at this pace too.
    pub heartbeat: Duration,
    /// Silence from a leader for this long, up to half as long again, starts an election. A leader
    /// that has not heard from a majority for this long refuses input.
    pub election: Duration,
}

/// The bounds on a node's queues, and on how much work goes between checkpoints.
#[derive(Debug, Clone, Copy)]
pub struct Limits {
    /// Client operations in progress at this node.
    pub operations: usize,
    /// Requests and reads that one kernel's leader lets wait for their turn.
    pub queued_requests: usize,
    /// Batches that were cut but have not passed the gate.
    pub batches_in_flight: u64,
    /// The longest that a busy kernel lets inputs gather between two batches.
    pub gather: Duration,
    /// A batch takes no more inputs once it is this large.
    pub batch_bytes: usize,
    /// The fuel budget that each batch is given.
    pub batch_fuel: u64,
    /// A checkpoint is taken once the batches since the last one are this large...
    pub checkpoint_bytes: u64,
    /// ...or have spent this much fuel, which bounds the time that a restart takes.
    pub checkpoint_fuel: u64,
}

impl Placement {
    /// Deals out `replicas` replicas of each kernel, so that both replicas and leaders are as even
    /// over the nodes as they can be.
    ///
    /// # Panics
    /// If there are fewer nodes than replicas.
    pub fn spread(nodes: &[NodeId], kernels: u32, replicas: usize) -> Self {
        assert!((1..=nodes.len()).contains(&replicas), "each replica needs a node of its own");
        let mut seats = nodes.iter().copied().cycle();
        let mut leads = std::collections::BTreeMap::<NodeId, u32>::new();
        let groups = (0..kernels).map(|_| {
            let mut group: Vec<NodeId> = seats.by_ref().take(replicas).collect();
            let idlest = (0..replicas).min_by_key(|&seat| leads.get(&group[seat]));
            group.rotate_left(idlest.unwrap_or(0));
            *leads.entry(group[0]).or_default() += 1;
            group
        });
        Self { groups: groups.collect() }
    }

    /// Every kernel.
    pub fn kernels(&self) -> impl ExactSizeIterator<Item = KernelId> + use<> {
        (0..self.groups.len() as u32).map(KernelId)
    }

    /// The nodes that hold a kernel, its preferred leader first. None if there is no such kernel.
    pub fn group(&self, kernel: KernelId) -> &[NodeId] {
        self.groups.get(kernel.0 as usize).map_or(&[], Vec::as_slice)
    }

    /// The kernels of which a node holds a replica.
    pub fn hosted_by(&self, node: NodeId) -> impl Iterator<Item = KernelId> {
        self.kernels().filter(move |&kernel| self.group(kernel).contains(&node))
    }
}

impl Limits {
    /// How many bytes of input a leader lets wait for a batch before it refuses clients.
    pub(crate) fn queued_bytes(&self) -> usize {
        (self.batch_bytes * 8).max(1 << 20)
    }
}

impl Default for Timing {
    fn default() -> Self {
        Self { heartbeat: Duration::from_millis(100), election: Duration::from_millis(800) }
    }
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            operations: 100_000,
            queued_requests: 10_000,
            batches_in_flight: 4,
            gather: Duration::from_millis(2),
            batch_bytes: 1 << 20,
            batch_fuel: crank_kernel::BATCH_FUEL,
            checkpoint_bytes: 8 << 20,
            checkpoint_fuel: 4_000_000_000,
        }
    }
}
