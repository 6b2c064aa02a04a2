//! What a server is told when it starts.

use std::collections::BTreeMap;
use std::fmt;
use std::path::PathBuf;
use std::time::Duration;

use crank_node::{Limits, NodeId, Placement, Timing};
use serde::{Deserialize, Serialize};

/// Everything that a server needs besides its disk.
#[derive(Debug, Clone)]
pub struct Settings {
    /// This node.
    pub me: NodeId,
    /// The cluster's name, which keeps one cluster's nodes and disks out of another.
    pub cluster: String,
    /// Every node, this one included, and the `host:port` at which this node dials it.
    pub peers: BTreeMap<NodeId, String>,
    /// Where nodes serve clients, as far as is known before they say so themselves.
    pub urls: BTreeMap<NodeId, String>,
    /// The `host:port` on which to listen for peers.
    pub peer_listen: String,
    /// The `host:port` on which to listen for clients.
    pub http_listen: String,
    /// The folder for the log, checkpoints and history.
    pub data_dir: PathBuf,
    /// How many replicas each kernel has.
    pub replicas: usize,
    /// What every kernel is born with.
    pub kernel: crank_kernel::Settings,
    /// The node's timeouts.
    pub timing: Timing,
    /// The node's bounds.
    pub limits: Limits,
    /// The longest that a client's request waits.
    pub request_timeout: Duration,
    /// What compiling a module may cost.
    pub trial: crate::Trial,
    /// How many threads to start.
    pub threads: Threads,
    /// Whether operators may inject faults.
    pub allow_faults: bool,
}

/// The sizes of the pools. The log has one thread besides.
#[derive(Debug, Clone, Copy)]
pub struct Threads {
    /// For consensus, doors and streams: each has some of the kernels.
    pub shards: usize,
    /// For sockets and HTTP.
    pub io: usize,
    /// For kernels. No more are started than the node has replicas.
    pub runs: usize,
    /// For checkpoints and history.
    pub archives: usize,
}

/// What all nodes of a cluster must agree on, since placement and every hash follow from it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shape {
    /// The cluster's name.
    pub name: String,
    /// Its nodes, in order.
    pub nodes: Vec<NodeId>,
    /// How many replicas each kernel has.
    pub replicas: usize,
    /// What every kernel is born with.
    pub kernel: crank_kernel::Settings,
}

impl Settings {
    /// The part that all nodes share.
    pub fn shape(&self) -> Shape {
        Shape {
            name: self.cluster.clone(),
            nodes: self.peers.keys().copied().collect(),
            replicas: self.replicas,
            kernel: self.kernel.clone(),
        }
    }
}

impl Default for Threads {
    /// Follows the cores that this process may use, which a container or `taskset` may have cut.
    fn default() -> Self {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        // Even one core gets two threads for archives, so that one kernel's merge does not stop the others.
        Self {
            shards: (cores / 8).clamp(1, 8),
            io: (cores / 4).clamp(1, 4),
            runs: 128,
            archives: (cores / 4).clamp(2, 8),
        }
    }
}

impl Shape {
    /// Why no cluster can have this shape, if none can.
    pub fn check(&self) -> Result<(), String> {
        let (nodes, replicas) = (self.nodes.len(), self.replicas);
        if self.nodes.contains(&NodeId(0)) {
            Err("nodes are numbered from 1".to_owned())
        } else if ![1, 3, 5].contains(&replicas) {
            Err(format!("a kernel has 1, 3 or 5 replicas, not {replicas}"))
        } else if replicas > nodes {
            Err(format!("{replicas} replicas need as many nodes, and there are {nodes}"))
        } else if !(1..=crank_abi::SLOTS).contains(&self.kernel.kernels) {
            Err(format!("a cluster has 1 to {} kernels", crank_abi::SLOTS))
        } else {
            Ok(())
        }
    }

    pub(crate) fn placement(&self) -> Placement {
        Placement::spread(&self.nodes, self.kernel.kernels, self.replicas)
    }

    /// All but the kernels' settings, in words. Data folders are stamped with this text.
    pub(crate) fn membership(&self) -> String {
        let run = |run: &[NodeId]| match run {
            [first, .., last] => format!("{first}-{last}"),
            _ => run[0].to_string(),
        };
        let runs = self.nodes.chunk_by(|node, next| next.0.checked_sub(node.0) == Some(1));
        let nodes = runs.map(run).collect::<Vec<_>>().join(",");
        format!("{} (nodes {nodes}, replicas {})", self.name, self.replicas)
    }
}

impl fmt::Display for Shape {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (kernels, window_ms) = (self.kernel.kernels, self.kernel.key_window_ms);
        let cluster = self.membership();
        write!(formatter, "{cluster} with {kernels} kernels and keys kept for {window_ms} ms")
    }
}
