//! What a server is told when it starts.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::path::PathBuf;
use std::time::Duration;

use crank_control::Setting;
use crank_node::{Limits, Timing};
use serde::{Deserialize, Serialize};

/// Everything that a server needs besides its disk.
#[derive(Debug, Clone)]
pub struct Settings {
    /// The cluster's name, which keeps a node from joining another by mistake.
    pub cluster: String,
    /// The `host:port` of a few nodes, the same for all. The first founds the cluster.
    pub seeds: Vec<String>,
    /// How many nodes must be ready before the cluster is founded.
    pub founders: usize,
    /// Whether the first seed founds the cluster without being told to.
    pub auto_init: bool,
    /// The `host:port` at which peers dial this node, unless it is to find that out itself.
    pub advertise: Option<String>,
    /// Addresses that this node dials instead of others, as behind a proxy.
    pub via: BTreeMap<String, String>,
    /// Where clients are told to find this node, unless that follows from `http_listen`.
    pub url: Option<String>,
    /// What this node may fail together with.
    pub zone: crank_control::Zone,
    /// The `host:port` on which to listen for peers.
    pub peer_listen: String,
    /// The `host:port` on which to listen for clients.
    pub http_listen: String,
    /// The folder for the log, checkpoints and history.
    pub data_dir: PathBuf,
    /// How many replicas each kernel is founded with.
    pub replicas: usize,
    /// What every kernel is born with.
    pub kernel: crank_kernel::Settings,
    /// Whether the operator chose the key window. If not, that of an existing cluster holds.
    pub is_key_window_chosen: bool,
    /// The node's timeouts.
    pub timing: Timing,
    /// The node's bounds.
    pub limits: Limits,
    /// The longest that a client's request waits.
    pub request_timeout: Duration,
    /// What compiling a module may cost.
    pub trial: crate::Trial,
    /// What answering a question about the past may take.
    pub explaining: Explaining,
    /// For how long feeds keep their events.
    pub feed_retention: Duration,
    /// How many threads to start.
    pub threads: Threads,
    /// What becomes of the history.
    pub archiving: crate::Archiving,
    /// Where it keeps a copy of its program, if not in its data folder. Nothing is deleted there.
    pub programs: Option<PathBuf>,
    /// Whether operators may inject faults.
    pub allow_faults: bool,
    /// Which servers actors may call.
    pub outbound: crate::Allowed,
    /// What the node fills into the headers of those calls.
    pub secrets: crate::Secrets,
    /// Where spans go, if anywhere.
    pub otlp: Option<crate::Otlp>,
    /// Whom it lets in.
    pub security: crate::Security,
}

/// The bounds on the child process that answers a question about the past.
#[derive(Debug, Clone, Copy)]
pub struct Explaining {
    /// With none, no question is answered.
    pub memory_mib: u64,
    /// How far its priority is below the node's, from 0 to 19.
    pub niceness: u8,
}

/// The sizes of the pools. The log has one thread besides.
#[derive(Debug, Clone, Copy)]
pub struct Threads {
    /// For consensus, doors and streams: each has some of the kernels.
    pub shards: usize,
    /// For clients' connections, and as many again for peers'.
    pub io: usize,
    /// For kernels. No more are started than the node has replicas.
    pub runs: usize,
    /// For the work of checkpoints. Loading them may take as many as `runs`.
    pub archives: usize,
}

/// What the founders of a cluster must agree on. Later, only `name` and `kernel` count.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shape {
    /// The cluster's name.
    pub name: String,
    /// Its seeds, in order.
    pub seeds: Vec<String>,
    /// How many nodes it takes to found it.
    pub founders: usize,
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
            seeds: self.seeds.clone(),
            founders: self.founders,
            replicas: self.replicas,
            kernel: self.kernel.clone(),
        }
    }

    /// What only a kernel's leader uses, so that a node may lack it unnoticed until it leads. Only sites compare it.
    pub(crate) fn of_leaders(&self) -> BTreeSet<Setting> {
        let servers = self.outbound.entries().map(|it| ("--allow-outbound", it));
        let secrets = self.secrets.entries().map(|it| ("--outbound-secrets", it));
        // One store may have another name in each site.
        let store = self.archiving.store.iter().map(|_| ("--archive", String::new()));
        let all = servers.chain(secrets).chain(store).filter(|_| !self.zone.site.is_empty());
        all.map(|(flag, entry)| Setting { flag: flag.to_owned(), entry }).collect()
    }

    /// What to dial, to reach an address.
    pub(crate) fn dial<'a>(&'a self, address: &'a str) -> &'a str {
        self.via.get(address).map_or(address, String::as_str)
    }
}

impl Default for Explaining {
    fn default() -> Self {
        Self { memory_mib: 2048, niceness: 19 }
    }
}

impl Threads {
    /// The cores that this process may use, which a container or `taskset` may have cut.
    pub fn cores() -> usize {
        std::thread::available_parallelism().map_or(1, usize::from)
    }

    /// What suits a node that has so many cores.
    pub fn for_cores(cores: usize) -> Self {
        // Even one core gets two threads for kernels and for archives, so that a slow one stops no other.
        Self {
            shards: (cores / 3).clamp(1, 8),
            io: (cores / 4).clamp(1, 4),
            runs: cores.max(2),
            archives: (cores / 4).clamp(2, 8),
        }
    }
}

impl Shape {
    /// Why no cluster can have this shape, if none can.
    pub fn check(&self) -> Result<(), String> {
        let is_repeated = |seed: &&String| self.seeds.iter().filter(|it| it == seed).count() > 1;
        if let Some(seed) = self.seeds.iter().find(is_repeated) {
            Err(format!("--seeds names {seed} twice"))
        } else if !(1..=self.founders).contains(&self.seeds.len()) {
            Err("a cluster needs a seed, and at least as many nodes as seeds".to_owned())
        } else if !(1..=crank_abi::SLOTS).contains(&self.kernel.kernels) {
            Err(format!("a cluster has 1 to {} kernels", crank_abi::SLOTS))
        } else {
            crank_control::check_replicas(self.replicas, self.founders)
        }
    }
}

impl fmt::Display for Shape {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (kernels, window_ms) = (self.kernel.kernels, self.kernel.key_window_ms);
        let cluster = &self.name;
        write!(formatter, "{cluster} with {kernels} kernels and keys kept for {window_ms} ms")
    }
}
