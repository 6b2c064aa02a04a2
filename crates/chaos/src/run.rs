//! A whole run on this machine: start a cluster, load it, hurt it, and judge the record.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Result, ensure};
use crank_harness::{Cluster, Setup};

use crate::judge::{Verdict, judge};
use crate::nemesis::{Nemesis, force_recovery, lose_some_kernels};
use crate::record::{self, Entry};
use crate::{Session, Workload};

/// Every second or so, so that most recoveries need a checkpoint and most faults land near one.
const CHECKPOINT_BYTES: &str = "150000";

/// The same on any machine: few, but enough for kernels to share a log and to race each other.
const THREADS: [&str; 4] = ["--node-threads", "2", "--run-threads", "2"];

/// The options of `chaos run`.
#[derive(Debug, Clone, clap::Args)]
pub struct Run {
    /// The `crank` program
    #[arg(long, default_value = "target/release/crank")]
    pub crank: PathBuf,
    /// Tidewater's module
    #[arg(long, default_value = "target/apps/tidewater.wasm")]
    pub app: PathBuf,
    /// A later version, which the run upgrades to and rolls back from
    #[arg(long, default_value = "target/apps/tidewater-next.wasm")]
    pub next_app: PathBuf,
    /// Replicas of each kernel: 3 or 5
    #[arg(long, default_value_t = 3)]
    pub replicas: u32,
    /// Nodes [default: two more than replicas, so that groups overlap only in part]
    #[arg(long)]
    pub nodes: Option<u32>,
    /// Kernels
    #[arg(long, default_value_t = 6)]
    pub kernels: u32,
    // Gains faults under TLS and tokens; no gain was measured, and no reason for the default is
    // recorded. Turn it on after a change to security. journal/chaos.md has such runs.
    /// With TLS and tokens
    #[arg(long)]
    pub secure: bool,
    // Gains faults during moves; no gain was measured, and no reason for the default is recorded.
    // Turn it on after a change to membership. journal/chaos.md has such runs.
    /// Move a replica to another node while faults strike
    #[arg(long)]
    pub moves: bool,
    /// Where the cluster lives, and where the record and the nodes' logs are left
    #[arg(long, default_value = "target/chaos")]
    pub out: PathBuf,
    /// The load.
    #[command(flatten)]
    pub workload: Workload,
}

impl Run {
    /// Runs to the end. It is an error only if no record could be made.
    pub fn run(&self) -> Result<Verdict> {
        let Self { crank, replicas, kernels, workload, .. } = self;
        ensure!(*replicas >= 3, "a group of fewer than three has no minority to lose");
        let (nodes, seed) = (self.nodes.unwrap_or(replicas + 2), workload.seed);
        let moving = if self.moves { "-moving" } else { "" };
        let out = self.out.join(format!("seed-{seed}-replicas-{replicas}{moving}"));
        fs::create_dir_all(&out)?;
        eprintln!("seed {seed}: {nodes} nodes, {kernels} kernels of {replicas}, in {out:?}");

        let setup = Setup::new(crank).app(&self.app).shape(nodes, *kernels, *replicas).inside(&out);
        let flags = ["--allow-faults", "--checkpoint-bytes", CHECKPOINT_BYTES];
        let secure = self.secure.then_some("--secure");
        let mut cluster = setup.flags(flags).flags(THREADS).flags(secure).start()?;
        let network = cluster.interpose()?;

        let record = out.join("record.ndjson");
        let mut session =
            Session::begin(&cluster.urls(), cluster.credentials(), workload, &record)?;
        session.keep_upgrading(fs::read(&self.next_app)?);
        let length = Duration::from_secs(workload.seconds.into());
        let outcome = lose_some_kernels(&mut cluster, &mut session)
            .and_then(|()| {
                Nemesis::new(&mut cluster, &network, &session).rage(seed, length, self.moves)
            })
            .and_then(|()| force_recovery(&mut cluster, &session, seed))
            .and_then(|()| session.close(crank, &cluster.folder().join("export")));
        if let Err(death) = keep_logs(&cluster, &out).and(cluster.check_alive()) {
            session.wire.record.write(&Entry::Trouble(format!("{death:#}")));
        }
        session.end(outcome)?;
        drop(cluster);
        Ok(judge(&record::read(&record)?))
    }
}

/// Copies the logs out of the cluster's folder. A node that panicked just as it was being stopped
/// did not seem to end by itself, so only its log tells.
fn keep_logs(cluster: &Cluster, out: &Path) -> Result<()> {
    let mut panics = Vec::new();
    for name in cluster.all().iter().map(|node| format!("node-{node}.log")) {
        let log = fs::read(cluster.folder().join(&name))?;
        fs::write(out.join(&name), &log)?;
        let log = String::from_utf8_lossy(&log);
        panics.extend(
            log.lines().find(|it| it.contains("panicked")).map(|it| format!("{name}: {it}")),
        );
    }
    ensure!(panics.is_empty(), "{}", panics.join("; "));
    Ok(())
}
