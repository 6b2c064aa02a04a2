//! `crank node`: one node, from flags, the environment or a file.

use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::Command;

use anyhow::Result;
use crank_server::{Settings, StartError};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use crate::address;
use crate::logging::Logging;
use crate::report::Usage;
use crate::security::{SecurityFlags, SecurityLimits};
use crate::tuning::Tuning;

/// Set by `crank dev` for its children, so that they stop even if it is killed outright.
pub const STOP_WITH_PARENT: &str = "CRANK_STOP_WITH_PARENT";

#[derive(clap::Args)]
pub struct Options {
    /// A TOML file whose keys are the names of these flags. Flags and the environment win over it
    #[arg(long, env = "CRANK_CONFIG", value_name = "FILE")]
    config: Option<PathBuf>,
    /// A few nodes' peer addresses, the same for every node, each written as that node advertises it
    #[arg(long, env = "CRANK_SEEDS", value_name = "HOST:PORT,..", required = true)]
    #[arg(value_delimiter = ',', value_parser = address::dialled)]
    seeds: Vec<String>,
    // Gains a start with no further command. Off because seeds that start without their disks would
    // found an empty cluster. Set it only where the data does not matter. See journal/founding.md.
    /// Found the cluster without waiting for `crank init`. For development and tests
    #[arg(long, env = "CRANK_AUTO_INIT")]
    auto_init: bool,
    /// How many kernels the cluster has. Fixed at its founding
    #[arg(long, env = "CRANK_KERNELS", value_name = "K")]
    kernels: u32,
    /// How many nodes to wait for before founding the cluster [default: the seeds]
    #[arg(long, env = "CRANK_NODES", value_name = "N")]
    nodes: Option<usize>,
    /// Replicas that each kernel is founded with: 1, 3 or 5 [default: 3, or 1 on fewer nodes]
    #[arg(long, env = "CRANK_REPLICAS", value_name = "R")]
    replicas: Option<usize>,
    /// The cluster's name. Nodes and data folders of another name are refused
    #[arg(long, env = "CRANK_CLUSTER", value_name = "NAME", default_value = "crankworks")]
    cluster: String,
    // Gains a cluster that outlasts a data centre. Off because only the operator knows where a node stands. Set it on
    // every node if there are several. See journal/sites.md.
    /// This node's data centre. With three or more, none gets a majority of any kernel's replicas
    #[arg(long, env = "CRANK_SITE", value_name = "NAME", value_parser = crate::operate::sites::name)]
    site: Option<String>,
    // Gains replicas that outlast a rack; no gain was measured. Off because only the operator knows what fails
    // together. Set it if there are such groups, best three or more. See journal/control-plane.md.
    /// What this node may fail together with, such as its rack. Replicas are spread over a site's zones
    #[arg(long, env = "CRANK_ZONE", value_name = "NAME")]
    zone: Option<String>,
    // Gains spans in a company's traces; no gain was measured. Off because it needs a collector. Set it if there is
    // one. See journal/opentelemetry.md.
    /// Send spans to this OpenTelemetry collector, such as http://localhost:4318
    #[arg(long, env = "CRANK_OTLP", value_name = "URL", hide_env_values = true)]
    otlp: Option<String>,
    /// Of the requests that callers have sampled, give spans to at most so many a second
    #[arg(long, env = "CRANK_OTLP_RATE", value_name = "N", default_value = "10")]
    otlp_rate: std::num::NonZeroU32,
    /// The folder for the log, checkpoints and history
    #[arg(long, env = "CRANK_DATA_DIR", value_name = "DIR")]
    data_dir: PathBuf,
    /// Where to listen for clients
    #[arg(long, env = "CRANK_HTTP", value_name = "HOST:PORT", default_value = "127.0.0.1:7401")]
    #[arg(value_parser = address::listened)]
    http: String,
    /// Where to listen for peers [default: --advertise, or 127.0.0.1:7501]
    #[arg(long, env = "CRANK_PEER_LISTEN", value_name = "HOST:PORT")]
    #[arg(value_parser = address::listened)]
    peer_listen: Option<String>,
    /// Where peers dial this node, and so who it is. `crank nodes move` changes it [default: found out]
    #[arg(long, env = "CRANK_ADVERTISE", value_name = "HOST:PORT", value_parser = address::dialled)]
    advertise: Option<String>,
    // Gains a way to peers through a proxy. Off because it needs the proxy's addresses. Set it when
    // peers cannot be dialled directly. No gain was measured, and there is no journal entry.
    /// Dial the second address to reach the node at the first, as through a proxy
    #[arg(long, env = "CRANK_VIA", value_name = "HOST:PORT=HOST:PORT,..")]
    #[arg(value_delimiter = ',', value_parser = address::detour)]
    via: Vec<(String, String)>,
    /// Where clients are told to find this node [default: from --http]
    #[arg(long, env = "CRANK_NODE_URL", value_parser = address::url)]
    url: Option<String>,
    // Gains a key that outlasts the disk; no gain was measured. Off because a lost key is harmless.
    // Set it to spare auditors a new key after a disk is replaced. See journal/signatures.md.
    /// Keep the key that signs history here, so that it outlasts the disk [default: in the data folder]
    #[arg(long, env = "CRANK_SIGNING_KEY", value_name = "FILE")]
    signing_key: Option<PathBuf>,
    // Gains one copy for all nodes of a machine. Off because the copy belongs with the data, and nothing is
    // deleted there. Set it where many nodes share a disk. See journal/identity.md.
    /// Keep a copy of this program here, for a restart that needs its results [default: in the data folder]
    #[arg(long, env = "CRANK_PROGRAMS", value_name = "DIR")]
    programs: Option<PathBuf>,
    // Gains a way to rehearse a halt. Off because it lets an operator corrupt or stop a replica.
    // Turn it on for rehearsals and tests. No gain was measured, and there is no journal entry.
    /// Let operators inject faults
    #[arg(long, env = "CRANK_ALLOW_FAULTS")]
    allow_faults: bool,
    /// A drill with --restore: archive nothing, call no server outside, and leave the export's cluster alone
    #[arg(long, env = "CRANK_REHEARSAL")]
    rehearsal: bool,
    /// Set by `crank dev`: a restore leaves the export's cluster alone, but may use a store and other servers
    #[arg(long, hide = true)]
    drill: bool,
    #[command(flatten)]
    logging: Logging,
    #[command(flatten)]
    security: SecurityFlags,
    #[command(flatten)]
    limits: SecurityLimits,
    #[command(flatten)]
    tuning: Tuning,
}

impl Options {
    pub fn run(self) -> Result<()> {
        self.logging.start()?;
        let settings = self.settings()?;
        crate::upgrade::refuse_unfinished(&settings.data_dir)?;

        // The usual soft limit of 1,024 descriptors is a few hundred clients.
        let descriptors = getrlimit(Resource::Nofile);
        let _ = setrlimit(Resource::Nofile, Rlimit { current: descriptors.maximum, ..descriptors });
        #[cfg(target_os = "linux")]
        if std::env::var_os(STOP_WITH_PARENT).is_some() {
            rustix::process::set_parent_process_death_signal(Some(rustix::process::Signal::TERM))?;
        }
        crank_allocator::start_memory_thread()?;
        match crank_server::serve(settings) {
            Err(StartError::Again) => {
                crank_server::Stderr::drain();
                let mut same = Command::new(std::env::current_exe()?);
                Err(same.args(std::env::args_os().skip(1)).exec().into())
            }
            // Supervisors are told not to restart a node that exits with this status.
            Err(error) if error.is_permanent() => Err(Usage(error.to_string()).into()),
            served => Ok(served?),
        }
    }

    pub fn settings(self) -> Result<Settings, Usage> {
        let founders = self.nodes.unwrap_or(self.seeds.len());
        let peer_listen = self.peer_listen.or(self.advertise.clone());
        let archiving = self.tuning.archiving(self.signing_key);
        let settings = Settings {
            cluster: self.cluster,
            seeds: self.seeds,
            founders,
            auto_init: self.auto_init,
            replicas: self.replicas.unwrap_or(default_replicas(founders)),
            advertise: self.advertise,
            via: self.via.into_iter().collect(),
            url: self.url,
            zone: crank_control::Zone {
                site: self.site.unwrap_or_default(),
                name: self.zone.unwrap_or_default(),
            },
            peer_listen: peer_listen.unwrap_or_else(|| "127.0.0.1:7501".to_owned()),
            http_listen: self.http,
            data_dir: self.data_dir,
            kernel: self.tuning.kernel(self.kernels),
            is_key_window_chosen: self.tuning.key_window_ms.is_some(),
            timing: self.tuning.timing()?,
            limits: self.tuning.limits()?,
            request_timeout: self.tuning.request_timeout(),
            trial: self.tuning.trial(),
            feed_retention: self.tuning.feed_retention(),
            explaining: self.tuning.explaining(),
            threads: self.tuning.threads(),
            archiving: crank_server::Archiving {
                store: archiving.store.filter(|_| !self.rehearsal),
                is_drill: self.rehearsal || self.drill,
                ..archiving
            },
            programs: self.programs,
            allow_faults: self.allow_faults,
            outbound: if self.rehearsal { Default::default() } else { self.limits.outbound()? },
            secrets: self.limits.secrets()?,
            otlp: self.otlp.map(|collector| crank_server::Otlp { collector, rate: self.otlp_rate }),
            security: self.security.with(&self.limits)?,
        };
        settings.shape().check().map_err(Usage)?;
        Ok(settings)
    }
}

pub fn default_replicas(nodes: usize) -> usize {
    if nodes >= 3 { 3 } else { 1 }
}
