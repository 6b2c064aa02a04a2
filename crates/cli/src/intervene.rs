//! `crank repair`, `crank vouch` and `crank fault diverge`: what an operator can do to replicas.

use anyhow::{Context, Result, bail};
use crank_client::Method;
use crank_client::api::{Cluster, Kernel, ReplicaState};
use serde_json::{Value, json};

use crate::remote::Remote;
use crate::report::Report;

#[derive(clap::Args)]
pub struct Replica {
    /// The node that hosts the replica
    #[arg(long, value_name = "N")]
    node: u64,
    /// Its kernel
    #[arg(long, value_name = "K")]
    kernel: u32,
    #[command(flatten)]
    remote: Remote,
}

#[derive(clap::Args)]
pub struct Vouch {
    /// The kernel that is shut
    #[arg(long, value_name = "K")]
    kernel: u32,
    /// Go ahead. Without this, the command only says what may be lost
    #[arg(long)]
    accept_loss: bool,
    #[command(flatten)]
    remote: Remote,
}

impl Replica {
    pub async fn repair(self, report: Report) -> Result<()> {
        self.order("repair", "is being rebuilt; `crank status` shows when it serves", report).await
    }

    pub async fn diverge(self, report: Report) -> Result<()> {
        self.order("diverge", "will alter its next state write", report).await
    }

    async fn order(self, intervention: &str, effect: &str, report: Report) -> Result<()> {
        let Self { node, kernel, remote } = self;
        intervene(&remote, node, kernel, intervention).await?;
        let done = json!({"ok": true, "node": node, "kernel": kernel});
        report.result(&done, format!("kernel {kernel} on node {node} {effect}"));
        Ok(())
    }
}

impl Vouch {
    pub async fn run(self, report: Report) -> Result<()> {
        let cluster: Cluster = self.remote.ask(Method::GET, "/v1/cluster").await?;
        let kernel = cluster.kernels.iter().find(|kernel| kernel.id == self.kernel);
        let kernel = kernel.with_context(|| format!("there is no kernel {}", self.kernel))?;
        if let Some(leader) = kernel.leader {
            bail!("kernel {} is not shut: node {leader} leads it", kernel.id);
        }
        let risk = risk(kernel);
        if !self.accept_loss {
            bail!("{risk}\n\nNothing was done. To go ahead, add --accept-loss.");
        }
        let reachable = kernel.replicas.iter().filter(|it| it.state != ReplicaState::Unreachable);
        let nodes: Vec<u64> = reachable.map(|replica| replica.node).collect();
        for &node in &nodes {
            intervene(&self.remote, node, kernel.id, "vouch").await?;
        }
        let done = json!({"ok": true, "kernel": kernel.id, "nodes": nodes, "risk": risk});
        let words =
            format!("{risk}\n\nVouched for nodes {nodes:?}. `crank status` shows when it serves.");
        report.result(&done, words);
        Ok(())
    }
}

/// What the operator is agreeing to.
fn risk(kernel: &Kernel) -> String {
    let mut risk = format!(
        "kernel {} would go on from the furthest log or checkpoint among these:\n",
        kernel.id
    );
    for replica in &kernel.replicas {
        let standing = match replica.committed {
            None => "unreachable, so its log is left out".to_owned(),
            Some(batch) => {
                let reason = replica.reason.as_deref().unwrap_or("serving");
                format!("knows batch {batch} to be committed; {reason}")
            }
        };
        risk += &format!("  node {}: {standing}\n", replica.node);
    }
    risk + "Any later batch that only lost or unreachable disks hold is given up for good. Requests in it \
            were confirmed to clients and will be gone, and messages that it sent or received may be \
            lost or repeated. If a node or disk can still be brought back, do that instead. A node \
            that is left out now must have its data folder wiped before it is started again."
}

async fn intervene(remote: &Remote, node: u64, kernel: u32, intervention: &str) -> Result<Value> {
    remote.ask(Method::POST, &format!("/v1/nodes/{node}/kernels/{kernel}/{intervention}")).await
}
