//! `crank dev`: a cluster on this machine, one process a node.
//!
//! ```text
//! DIR/plan.json      the cluster's shape and ports, so that the same DIR resumes
//! DIR/cluster.json   for scripts; there only while the cluster serves
//! DIR/authority/     with `--secure`: the cluster's keys
//! DIR/cut            with `--sites`: the [links] that are cut
//! DIR/node-1/        a node's data
//! DIR/node-1.log     and its log
//! ```
//!
//! It is no supervisor: a node that dies stays down, since killing nodes is what it is for.

mod children;
pub mod keys;
mod links;
mod plan;
mod reload;

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use crank_client::api::{Cluster, Kernel, ReplicaState};
use crank_client::{Client, Config, CredentialFlags, Endpoint};
use crank_node::NodeId;
use serde::Serialize;
use serde_json::json;
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::{Instant, sleep, timeout};

use self::children::Children;
pub use self::children::log_tail;
use self::plan::{Launch, Plan};
use self::reload::Reload;
use crate::deploy::read_module;
use crate::report::Report;
use crate::security::SecurityLimits;
use crate::status::trouble;
use crate::tuning::Tuning;

const POLL_PAUSE: Duration = Duration::from_millis(25);
/// Between lines about a cluster that does not serve yet. Recovery has no limit that we could know.
const PROGRESS_PAUSE: Duration = Duration::from_secs(5);
const DEPLOY_LIMIT: Duration = Duration::from_secs(120);

#[derive(clap::Args)]
pub struct Options {
    /// How many nodes [default: 3, or 3 for each site]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..=1000))]
    nodes: Option<u16>,
    /// How many kernels [default: 4]
    #[arg(long, value_name = "K")]
    kernels: Option<u32>,
    /// Replicas of each kernel: 1, 3 or 5 [default: 3, or 1 on fewer nodes]
    #[arg(long, value_name = "R")]
    replicas: Option<usize>,
    /// Deal the nodes out to so many sites, named a, b, c and so on. To cut a link, write a line such as `a b` in DIR/cut
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u8).range(2..=5))]
    sites: Option<u8>,
    /// The round trip between any two sites [default: 0, or that of the last run]
    #[arg(long, value_name = "MS", value_parser = clap::value_parser!(u16).range(..=500))]
    site_rtt_ms: Option<u16>,
    /// Where the cluster keeps everything. The same folder resumes it
    #[arg(long, default_value = ".crank")]
    dir: PathBuf,
    /// The first node's HTTP port. The others follow it, and peer ports start 100 higher. 0 picks
    /// free ones [default: 7401, or those of the last run]
    #[arg(long, value_name = "P")]
    port: Option<u16>,
    /// An app to deploy once the cluster serves [default: the project in this folder, if any]
    #[arg(long, value_name = "FILE")]
    app: Option<PathBuf>,
    // Gains TLS and tokens, for 5% more CPU by the medians on a shared machine. No reason for the
    // default is recorded. Turn it on to try an app with tokens and scopes. See
    // journal/who-is-let-in.md.
    /// TLS and tokens. cluster.json has an admin's. A folder that has been secure stays so
    #[arg(long)]
    secure: bool,
    // Gains a way to rehearse a halt. Off because it lets an operator corrupt or stop a replica.
    // Turn it on for rehearsals and tests. No gain was measured, and there is no journal entry.
    /// Let `crank fault` inject faults
    #[arg(long)]
    allow_faults: bool,
    #[command(flatten)]
    limits: SecurityLimits,
    #[command(flatten)]
    tuning: Tuning,
}

impl Options {
    pub async fn run(self, report: Report) -> Result<()> {
        self.tuning.timing()?;
        let reload = if self.app.is_none() { Reload::here()? } else { None };
        let module = self.app.as_deref().map(read_module).transpose()?;
        crate::upgrade::refuse_unfinished(&self.dir)?;
        let (dir, _lock) = claim(&self.dir)?;
        let description = dir.join("cluster.json");
        let _ = fs::remove_file(&description);
        let plan = Plan::for_run(&dir, &self)?;
        let launches = plan.launches(&dir, &self)?;
        // Its ports may be others than at its last run.
        let nodes = launches.iter().map(|it| (NodeId(it.id.into()), (&*it.data_dir, &*it.peer)));
        crank_server::readdress(&nodes.collect())?;
        let programs = crank_server::Programs::at(dir.join(plan::PROGRAMS));
        programs.link_own().context("cannot keep a copy of this program")?;
        let admin = if plan.secure { keys::prepare(&dir)? } else { CredentialFlags::default() };

        let restored = (plan.secure && self.tuning.restore.is_some()).then_some(&*dir);

        let mut terminate = signal(SignalKind::terminate())?;
        let mut interrupt = signal(SignalKind::interrupt())?;
        let mut children = Children::default();
        let ended = tokio::select! {
            failed = live(&mut children, (launches, admin, restored), module, reload, &description, report) => failed,
            _ = terminate.recv() => Ok(()),
            _ = interrupt.recv() => Ok(()),
        };
        let _ = fs::remove_file(&description);
        children.stop().await;
        ended
    }
}

/// Starts the cluster and watches it. Returns only if it cannot be started.
async fn live(
    children: &mut Children,
    (mut launches, mut admin, restored): (Vec<Launch>, CredentialFlags, Option<&Path>),
    module: Option<Vec<u8>>,
    mut reload: Option<Reload>,
    description: &Path,
    report: Report,
) -> Result<()> {
    for launch in &mut launches {
        launch.pid = children.start(launch)?;
    }
    let url = &launches[0].url;
    let ready = async {
        // A restored cluster takes no token from before its founding.
        if let Some(dir) = restored {
            while admin.config(url)?.nodes[0].get("/healthz").await.is_err() {
                sleep(POLL_PAUSE).await;
            }
            admin = keys::prepare(dir)?;
        }
        prepare(admin.config(url)?, module, reload.as_mut()).await
    };
    let client = tokio::select! {
        ready = ready => ready?,
        exit = children.next_exit() => bail!("{exit}"),
    };
    let cluster = json!({"token": admin.token, "ca_cert": admin.ca_cert, "nodes": launches});
    write_json(description, &cluster)?;

    let mut words = format!("The cluster serves. {} describes it.\n\n", description.display());
    for Launch { id, pid, url, log, site, .. } in &launches {
        let site = site.as_ref().map(|site| format!("  site {site}")).unwrap_or_default();
        words += &format!("  node {id}{site}  {url}  pid {pid}  {}\n", log.display());
    }
    if let Some(ca_cert) = &admin.ca_cert {
        let (ca_cert, description) = (ca_cert.display(), description.display());
        words += &format!("\n  export CRANK_CA_CERT={ca_cert}\n");
        words += &format!("  export CRANK_TOKEN=$(jq -r .token {description})\n");
    }
    report.result(&cluster, format!("{words}\nTry `crank status --url {url}`. Ctrl-C stops it."));
    if let Some(reload) = reload {
        tokio::spawn(reload.watch(client));
    }
    loop {
        let exit = children.next_exit().await;
        eprintln!("{exit}\nIt stays down. Its `command` in cluster.json starts it again.");
    }
}

/// Waits until the cluster serves, and deploys the app.
async fn prepare(
    config: Config,
    module: Option<Vec<u8>>,
    reload: Option<&mut Reload>,
) -> Result<Client> {
    let mut said = Instant::now();
    while let Some(obstacle) = obstacle(&config.nodes[0]).await {
        if said.elapsed() >= PROGRESS_PAUSE {
            eprintln!("waiting: {obstacle}");
            said = Instant::now();
        }
        sleep(POLL_PAUSE).await;
    }
    let client = Client::connect(config.timeout(DEPLOY_LIMIT)).await?;
    if let Some(module) = module {
        client.deploy(module).await.context("cannot deploy the app")?;
    }
    if let Some(reload) = reload {
        reload.deploy(&client).await;
    }
    Ok(client)
}

/// What keeps the cluster from serving. A halted replica does not, while its kernel has a leader.
async fn obstacle(node: &Endpoint) -> Option<String> {
    let response = timeout(PROGRESS_PAUSE, node.get("/v1/cluster")).await.ok().and_then(Result::ok);
    let Some(cluster) = response.and_then(|response| response.json::<Cluster>().ok()) else {
        return Some(format!("{node} does not answer"));
    };
    let down = cluster.nodes.iter().find(|node| !node.up);
    let in_kernel = |kernel: &Kernel| {
        let mut behind = kernel.replicas.iter().filter(|it| it.state == ReplicaState::CatchingUp);
        let halted = kernel.replicas.iter().find_map(|replica| trouble(kernel.id, replica));
        let why = || halted.unwrap_or_else(|| format!("kernel {} has no leader", kernel.id));
        let leaderless = || kernel.leader.is_none().then(why);
        behind.find_map(|replica| trouble(kernel.id, replica)).or_else(leaderless)
    };
    let down = down.map(|node| format!("node {} does not answer", node.id));
    down.or_else(|| cluster.kernels.iter().find_map(in_kernel))
}

/// Makes the folder ours for as long as the file is open, and returns its absolute path.
fn claim(dir: &Path) -> Result<(PathBuf, File)> {
    let open = || {
        fs::create_dir_all(dir)?;
        std::io::Result::Ok((std::path::absolute(dir)?, File::open(dir)?))
    };
    let (dir, lock) = open().with_context(|| format!("cannot use {}", dir.display()))?;
    if lock.try_lock().is_err() {
        bail!("{} is in use by another `crank dev`", dir.display());
    }
    Ok((dir, lock))
}

/// Whoever sees the file sees all of it. Only we do, since it may hold a token.
pub fn write_json(path: &Path, value: &impl Serialize) -> Result<()> {
    let text = serde_json::to_string_pretty(value)? + "\n";
    crank_trust::write_secret(path, text.as_bytes())
        .with_context(|| format!("cannot write {}", path.display()))
}
