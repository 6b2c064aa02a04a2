//! `crank node`: one node, from flags, the environment or a file.

use std::collections::BTreeMap;
use std::io::IsTerminal;
use std::path::PathBuf;

use anyhow::Result;
use crank_node::NodeId;
use crank_server::Settings;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tracing_subscriber::filter::Targets;
use tracing_subscriber::prelude::*;

use crate::report::Usage;
use crate::tuning::Tuning;

/// Set by `crank dev` for its children, so that they stop even if it is killed outright.
pub const STOP_WITH_PARENT: &str = "CRANK_STOP_WITH_PARENT";

type ByNode = BTreeMap<NodeId, String>;

#[derive(clap::Args)]
pub struct Options {
    /// A TOML file whose keys are the names of these flags. Flags and the environment win over it
    #[arg(long, env = "CRANK_CONFIG", value_name = "FILE")]
    config: Option<PathBuf>,
    /// This node's number, from 1
    #[arg(long, env = "CRANK_ID", value_name = "N")]
    id: u64,
    /// Every node, this one included, and where this node dials it
    #[arg(long, env = "CRANK_PEERS", value_name = "ID=HOST:PORT,..", value_parser = addresses)]
    peers: ByNode,
    /// How many kernels the cluster has. Fixed at the first start
    #[arg(long, env = "CRANK_KERNELS", value_name = "K")]
    kernels: u32,
    /// Replicas of each kernel: 1, 3 or 5. Fixed at the first start [default: 3, or 1 on fewer nodes]
    #[arg(long, env = "CRANK_REPLICAS", value_name = "R")]
    replicas: Option<usize>,
    /// A name that no other cluster has had. Nodes and data folders of another name are refused
    #[arg(long, env = "CRANK_CLUSTER", value_name = "NAME")]
    cluster: String,
    /// The folder for the log, checkpoints and history
    #[arg(long, env = "CRANK_DATA_DIR", value_name = "DIR")]
    data_dir: PathBuf,
    /// Where to listen for clients
    #[arg(long, env = "CRANK_HTTP", value_name = "HOST:PORT", default_value = "127.0.0.1:7401")]
    #[arg(value_parser = address)]
    http: String,
    /// Where to listen for peers [default: this node's entry in --peers]
    #[arg(long, env = "CRANK_PEER_LISTEN", value_name = "HOST:PORT", value_parser = address)]
    peer_listen: Option<String>,
    /// Where clients are told to find this node [default: from --http]
    #[arg(long, env = "CRANK_NODE_URL")]
    url: Option<String>,
    /// Where clients are told to find other nodes that have not yet said so themselves
    #[arg(long, env = "CRANK_URLS", value_name = "ID=URL,..", value_parser = by_node)]
    urls: Option<ByNode>,
    /// Let operators inject faults
    #[arg(long, env = "CRANK_ALLOW_FAULTS")]
    allow_faults: bool,
    /// What to log, such as `debug` or `info,crank_server::peer=debug`
    #[arg(long, env = "CRANK_LOG", value_name = "FILTER", default_value = "warn,crank=info")]
    log: Targets,
    #[command(flatten)]
    tuning: Tuning,
}

impl Options {
    pub fn run(self) -> Result<()> {
        let filter = self.log.clone();
        let settings = self.settings()?;
        // A log that cannot be written, on a full disk for one, must not take the node down.
        let lines = tracing_subscriber::fmt::layer().log_internal_errors(false);
        let lines = lines.with_writer(std::io::stderr).with_ansi(std::io::stderr().is_terminal());
        tracing_subscriber::registry().with(lines.with_target(false)).with(filter).init();

        // The usual soft limit of 1,024 descriptors is a few hundred clients.
        let descriptors = getrlimit(Resource::Nofile);
        let _ = setrlimit(Resource::Nofile, Rlimit { current: descriptors.maximum, ..descriptors });
        #[cfg(target_os = "linux")]
        if std::env::var_os(STOP_WITH_PARENT).is_some() {
            rustix::process::set_parent_process_death_signal(Some(rustix::process::Signal::TERM))?;
        }
        Ok(crank_server::serve(settings)?)
    }

    pub fn settings(self) -> Result<Settings, Usage> {
        let me = NodeId(self.id);
        let absent = || Usage(format!("--peers must list this node too, as {me}=HOST:PORT"));
        let own_address = self.peers.get(&me).ok_or_else(absent)?.clone();
        let mut urls = self.urls.unwrap_or_default();
        urls.extend(self.url.map(|url| (me, url)));
        let settings = Settings {
            me,
            cluster: self.cluster,
            replicas: self.replicas.unwrap_or(default_replicas(self.peers.len())),
            peers: self.peers,
            urls,
            peer_listen: self.peer_listen.unwrap_or(own_address),
            http_listen: self.http,
            data_dir: self.data_dir,
            kernel: self.tuning.kernel(self.kernels),
            timing: self.tuning.timing()?,
            limits: self.tuning.limits(),
            request_timeout: self.tuning.request_timeout(),
            trial: self.tuning.trial(),
            threads: self.tuning.threads(),
            allow_faults: self.allow_faults,
        };
        settings.shape().check().map_err(Usage)?;
        Ok(settings)
    }
}

pub fn default_replicas(nodes: usize) -> usize {
    if nodes >= 3 { 3 } else { 1 }
}

fn address(text: &str) -> Result<String, String> {
    match text.rsplit_once(':') {
        Some((host, port)) if !host.is_empty() && port.parse::<u16>().is_ok() => {
            Ok(text.to_owned())
        }
        _ => Err(format!("`{text}` is not HOST:PORT")),
    }
}

fn addresses(list: &str) -> Result<ByNode, String> {
    by_node(list)?.into_iter().map(|(node, text)| Ok((node, address(&text)?))).collect()
}

fn by_node(list: &str) -> Result<ByNode, String> {
    let mut values = ByNode::new();
    for pair in list.split(',').map(str::trim) {
        let parsed = pair.split_once('=').and_then(|(id, value)| Some((id.parse().ok()?, value)));
        let (id, value) = parsed.ok_or_else(|| format!("`{pair}` does not begin with `ID=`"))?;
        if values.insert(NodeId(id), value.to_owned()).is_some() {
            return Err(format!("node {id} is listed twice"));
        }
    }
    Ok(values)
}
