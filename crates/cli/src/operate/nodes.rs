//! `crank nodes`: listing, draining and removing them.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use crank_client::Method;
use crank_client::api::{Cluster, Kernel};
use serde_json::{Value, json};

use super::order::Orders;
use super::survey::items;
use super::table::table;
use crate::remote::Remote;
use crate::report::Report;

/// Replicas that have their votes fetch the last of their history in moments, if anybody can give it.
const HANDOVER_PATIENCE: Duration = Duration::from_secs(30);

#[derive(clap::Subcommand)]
pub enum Command {
    /// Show every node, with its zone, its release and what it holds
    List(Remote),
    /// Move all replicas off nodes, and give them none
    Drain(Nodes),
    /// Let drained nodes take replicas again
    Activate(Nodes),
    /// Drain nodes, and then forget them. Any that still runs stops
    Remove {
        #[command(flatten)]
        nodes: Nodes,
        /// Shut them out at once, one by one. Refused where a kernel would not keep a majority that serves. History that only they have is not waited for
        #[arg(long)]
        force: bool,
    },
}

#[derive(clap::Args)]
pub struct Nodes {
    /// Their numbers
    #[arg(value_name = "N", required = true)]
    nodes: Vec<u64>,
    #[command(flatten)]
    orders: Orders,
}

impl Command {
    pub async fn run(self, report: Report) -> Result<()> {
        let (nodes, order, done) = match &self {
            Self::List(remote) => return list(remote, report).await,
            Self::Drain(nodes) => (nodes, "drain", "drained"),
            Self::Activate(nodes) => (nodes, "activate", "active"),
            Self::Remove { nodes, force: false } => (nodes, "remove", "removed"),
            Self::Remove { nodes, force: true } => (nodes, "expel", "removed"),
        };
        nodes.order(order).await?;
        let names: Vec<_> = nodes.nodes.iter().map(u64::to_string).collect();
        let words = format!("node {} is {done}", names.join(", "));
        nodes.orders.report(report, json!({"nodes": nodes.nodes}), words);
        Ok(())
    }
}

impl Nodes {
    /// Gives an order about each, and waits until it has been carried out.
    async fn order(&self, order: &str) -> Result<()> {
        let remaining = |kernel: &Kernel| {
            let holders = kernel.wanted.iter().chain(&kernel.leaving);
            holders.filter(|node| order != "activate" && self.nodes.contains(node)).count()
        };
        if order != "activate" {
            self.orders.require_majorities(|kernel| remaining(kernel) > 0).await?;
        }
        let mut version = 0;
        for (done, node) in self.nodes.iter().enumerate() {
            let given = self.orders.give(&format!("/v1/nodes/{node}/{order}"), json!({})).await;
            version = match done {
                0 => given?,
                _ => {
                    given.with_context(|| format!("only the nodes before {node} have the order"))?
                }
            };
        }
        let standing = match order {
            "activate" => "active",
            "drain" => "draining",
            _ => "removing",
        };
        let standings = |cluster: &Cluster| -> Vec<_> {
            let named = cluster.nodes.iter().filter(|node| self.nodes.contains(&node.id));
            named.map(|node| node.standing.clone()).collect()
        };
        let stands = |cluster: &Cluster| standings(cluster).iter().all(|it| it == standing);
        // The control kernel has the last step of a removal.
        let remaining = |cluster: &Cluster, kernel: &Kernel| {
            let removes = order == "remove" && kernel.id as usize == cluster.kernels.len();
            remaining(kernel) + if removes { standings(cluster).len() } else { 0 }
        };
        let mut since = None;
        let is_handed_over = |cluster: &Cluster| {
            let needed = self.needed(cluster).filter(|_| order == "remove");
            since = needed.map(|_| since.unwrap_or_else(Instant::now));
            match needed.filter(|_| since.is_some_and(|it| it.elapsed() > HANDOVER_PATIENCE)) {
                None => Ok(()),
                Some((node, kernel)) => bail!(
                    "the history of kernel {kernel} has a gap, and node {node} may have the only copy, so \
                     keep its disk. The removal ends by itself once the gap is filled, or at once with \
                     `crank nodes remove --force {node}`"
                ),
            }
        };
        self.orders.wait_while(version, stands, remaining, is_handed_over).await
    }

    /// One of them that has left a kernel, and may have history that its replicas lack.
    fn needed(&self, cluster: &Cluster) -> Option<(u64, u32)> {
        cluster.all_kernels().find_map(|kernel| {
            Some((*kernel.former.iter().find(|it| self.nodes.contains(it))?, kernel.id))
        })
    }
}

async fn list(remote: &Remote, report: Report) -> Result<()> {
    let listed: Value = remote.ask(Method::GET, "/v1/nodes").await?;
    let row = |node: &Value| {
        let mut row = node.clone();
        row["replicas"] = items(&node["kernels"]).count().into();
        row["leads"] = items(&node["leads"]).count().into();
        row
    };
    let columns =
        ["id", "up", "standing", "zone", "replicas", "leads", "release", "rules", "peer", "url"];
    let rows: Vec<_> = items(&listed["nodes"]).map(row).collect();
    report.result(&listed, table("nodes", &columns, &rows));
    Ok(())
}
