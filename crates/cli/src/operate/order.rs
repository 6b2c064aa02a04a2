//! Giving the cluster an order about its map, and waiting until it has been carried out.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use crank_client::Method;
use crank_client::api::{Cluster, Kernel, Replica, ReplicaState};
use serde_json::Value;

use crate::remote::Remote;
use crate::report::Report;

const POLL_PAUSE: Duration = Duration::from_millis(250);
const PROGRESS_PAUSE: Duration = Duration::from_secs(5);
/// A kernel may seem to have lost its majority for this long while its nodes restart.
const MAJORITY_PATIENCE: Duration = Duration::from_secs(3);
/// One that has had no leader for this long is stuck, whatever the reason.
const LEADER_PATIENCE: Duration = Duration::from_secs(60);

/// The flags of every such command.
#[derive(clap::Args)]
pub struct Orders {
    // Gains a command that returns at once. Off because only the waiting tells whether the order
    // was carried out. Turn it on when something else watches for that. No gain was measured, and
    // there is no journal entry.
    /// Return once the order is saved. Otherwise this waits, for as long as the moves take
    #[arg(long)]
    no_wait: bool,
    #[command(flatten)]
    remote: Remote,
}

impl Orders {
    /// Returns the version of the map that has the order.
    pub async fn give(&self, path: &str, body: Value) -> Result<u64> {
        let saved = self.tell(path, body).await;
        saved.and_then(|it: Value| it["version"].as_u64().context("the answer names no version"))
    }

    /// Gives an order that the map does not hold.
    pub async fn tell(&self, path: &str, body: Value) -> Result<Value> {
        self.remote.insist(Method::POST, path, &body.to_string()).await
    }

    /// Fails if a kernel that an order would have to change has lost its majority.
    pub async fn require_majorities(&self, is_concerned: impl Fn(&Kernel) -> bool) -> Result<()> {
        let remaining =
            |_: &Cluster, it: &Kernel| usize::from(is_concerned(it) && has_lost_majority(it));
        self.watch(0, remaining, |_| Ok(())).await.context("nothing was changed")
    }

    /// Until a map of that version or later shows that no kernel has a replica that remains to be seen to.
    /// Fails if it shows that the order no longer `stands`.
    pub async fn wait(
        &self,
        version: u64,
        stands: impl Fn(&Cluster) -> bool,
        remaining: impl Fn(&Cluster, &Kernel) -> usize,
    ) -> Result<()> {
        self.wait_while(version, stands, remaining, |_| Ok(())).await
    }

    /// The same, but it also fails as soon as `check` does.
    pub async fn wait_while(
        &self,
        version: u64,
        stands: impl Fn(&Cluster) -> bool,
        remaining: impl Fn(&Cluster, &Kernel) -> usize,
        mut check: impl FnMut(&Cluster) -> Result<()>,
    ) -> Result<()> {
        if self.no_wait {
            return Ok(());
        }
        let check = |cluster: &Cluster| {
            ensure!(
                stands(cluster),
                "a later order has replaced it, or a node that it names is down, draining or short of \
                 room; `crank status` shows how things are now"
            );
            check(cluster)
        };
        self.watch(version, remaining, check)
            .await
            .context("the order was saved, but cannot be finished")
    }

    /// Until the kernels of some nodes that were given up serve, but for those that lack other nodes too. Fails if one is shut.
    pub async fn wait_without(&self, lost: &[u64]) -> Result<()> {
        if self.no_wait {
            return Ok(());
        }
        let began = Instant::now();
        let is_down = |it: &&Replica| it.state == ReplicaState::Unreachable;
        let waits = |kernel: &&Kernel| {
            kernel.replicas.iter().any(|it| lost.contains(&it.node))
                && !kernel.replicas.iter().any(|it| it.answers && Some(it.node) == kernel.leader)
        };
        let lacks_others = |kernel: &&Kernel| {
            kernel.replicas.iter().filter(is_down).any(|it| !lost.contains(&it.node))
        };
        loop {
            let cluster: Cluster = self.remote.insist(Method::GET, "/v1/cluster", "").await?;
            let waiting = || cluster.all_kernels().filter(waits);
            for kernel in waiting() {
                let mut reasons = kernel.replicas.iter().flat_map(|it| &it.reason);
                if let Some(reason) = reasons.find(|it| it.starts_with("shut")) {
                    bail!(
                        "kernel {} is now {reason}. Start a node that was given up, if you can, or run `crank recover`",
                        kernel.id
                    );
                }
            }
            match (waiting().find(|it| !lacks_others(it)), waiting().next()) {
                (_, None) => return Ok(()),
                (Some(kernel), _) if began.elapsed() > self.remote.timeout_or(LEADER_PATIENCE) => {
                    bail!(
                        "the order was saved, but kernel {} does not serve yet; `crank status` says why",
                        kernel.id
                    )
                }
                (None, Some(kernel)) if began.elapsed() > MAJORITY_PATIENCE => {
                    eprintln!(
                        "warning: kernel {} lacks other nodes too; see `crank status`",
                        kernel.id
                    );
                    return Ok(());
                }
                _ => tokio::time::sleep(POLL_PAUSE).await,
            }
        }
    }

    /// Fails if a kernel that it waits for stays without a leader, since only a leader changes its members.
    async fn watch(
        &self,
        version: u64,
        remaining: impl Fn(&Cluster, &Kernel) -> usize,
        mut check: impl FnMut(&Cluster) -> Result<()>,
    ) -> Result<()> {
        let (mut said, mut leaderless) = (Instant::now(), BTreeMap::new());
        loop {
            let cluster: Cluster = self.remote.insist(Method::GET, "/v1/cluster", "").await?;
            // The node that was asked may stop, as it does once it is removed.
            self.remote.gateway()?.add_fallbacks(&cluster.nodes);
            if cluster.version >= version {
                check(&cluster)?;
            }
            for kernel in cluster.all_kernels() {
                let is_lost = has_lost_majority(kernel);
                let since = leaderless.remove(&kernel.id).filter(|&(_, was)| was == is_lost);
                if kernel.leader.is_some() || remaining(&cluster, kernel) == 0 {
                    continue;
                }
                let (since, id) = (since.map_or_else(Instant::now, |(since, _)| since), kernel.id);
                if since.elapsed() > if is_lost { MAJORITY_PATIENCE } else { LEADER_PATIENCE } {
                    bail!(
                        "kernel {id} has no majority that can change its members; `crank status` says \
                         why. Bring its nodes back. If their machines are gone for good, start empty \
                         nodes at their addresses and run `crank recover`"
                    );
                }
                leaderless.insert(id, (since, is_lost));
            }
            let remaining: usize = cluster.all_kernels().map(|it| remaining(&cluster, it)).sum();
            if cluster.version >= version && remaining == 0 {
                return Ok(());
            }
            if said.elapsed() >= PROGRESS_PAUSE {
                eprintln!("{remaining} to go; see `crank status`. Ctrl-C stops only the waiting");
                said = Instant::now();
            }
            tokio::time::sleep(POLL_PAUSE).await;
        }
    }

    pub fn report(&self, report: Report, mut what: Value, done: impl Display) {
        what["ok"] = true.into();
        match self.no_wait {
            true => report.result(&what, "the order is saved; `crank status` shows how far it is"),
            false => report.result(&what, done),
        }
    }
}

/// Whether it has no leader, and at least half of its voters are down or shut.
fn has_lost_majority(kernel: &Kernel) -> bool {
    let holds = |node| kernel.wanted.contains(node) || kernel.leaving.contains(node);
    let voters = || {
        kernel.replicas.iter().filter(|it| holds(&it.node) && !kernel.joining.contains(&it.node))
    };
    let is_lost = |replica: &&Replica| {
        replica.state == ReplicaState::Unreachable
            || replica.reason.as_ref().is_some_and(|it| it.starts_with("shut"))
    };
    kernel.leader.is_none() && voters().filter(is_lost).count() * 2 >= voters().count()
}
