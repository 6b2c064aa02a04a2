//! `crank nodes`: listing, moving, draining and removing them.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use crank_client::api::{Cluster, Kernel};
use serde_json::{Value, json};

use super::order::Orders;
use super::survey::items;
use super::table::table;
use crate::remote::Remote;
use crate::report::Report;

/// For how long a history that is being handed on may stand still.
const HANDOVER_PATIENCE: Duration = Duration::from_secs(30);

#[derive(clap::Subcommand)]
pub enum Command {
    /// Show every node, with its site, its zone, its release and what it holds
    List(Remote),
    /// Move all replicas off nodes, and give them none
    Drain(Nodes),
    /// Let drained nodes take replicas again
    Activate(Nodes),
    /// Give a node another address. Its data folder then starts only there
    Move {
        /// Its number
        #[arg(value_name = "N")]
        node: u64,
        /// Where peers will dial it: its next --advertise
        #[arg(value_name = "HOST:PORT", value_parser = crate::address::dialled)]
        peer: String,
        #[command(flatten)]
        orders: Orders,
    },
    /// Give up the disks of dead nodes, so that no kernel waits for them. A node that returns catches up
    Lost(Nodes),
    /// Drain nodes, and then forget them. Any that still runs stops
    Remove {
        #[command(flatten)]
        nodes: Nodes,
        // Gains a removal with no drain; no gain was measured. Off because history that only those
        // nodes have is not waited for. Turn it on for a node that must be shut out at once. See
        // journal/bugs/force-remove-kills-kernel.md and journal/bugs/removal-forgets-last-copy.md.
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
            Self::Move { node, peer, orders } => {
                orders.give(&format!("/v1/nodes/{node}/move"), json!({"peer": peer})).await?;
                let words = format!("node {node} is moved; start it with --advertise {peer}");
                report.result(&json!({"node": node, "peer": peer}), words);
                return Ok(());
            }
            Self::Lost(Nodes { nodes, orders }) => {
                orders.tell("/v1/nodes/lost", json!({"nodes": nodes})).await?;
                orders.wait_without(nodes).await?;
                let names: Vec<_> = nodes.iter().map(u64::to_string).collect();
                let words = format!("no kernel waits for node {} any more", names.join(", "));
                orders.report(report, json!({"nodes": nodes}), words);
                return Ok(());
            }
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
            let holders = kernel.wanted.iter().chain(&kernel.leaving).chain(&kernel.standbys);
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
        let waits_for_history = matches!(order, "drain" | "remove");
        // The control kernel has the last step of a removal.
        let remaining = |cluster: &Cluster, kernel: &Kernel| {
            let removes = order == "remove" && kernel.id as usize == cluster.kernels.len();
            let hands_on = waits_for_history && self.former(kernel).is_some();
            remaining(kernel) + if removes { standings(cluster).len() } else { hands_on.into() }
        };
        let mut handover = Handover::default();
        let is_handed_on = |cluster: &Cluster| {
            let owed = cluster.all_kernels().filter(|_| waits_for_history).find_map(|kernel| {
                let members = kernel.replicas.iter().filter(|it| kernel.wanted.contains(&it.node));
                let history = members.filter_map(|it| it.history).min();
                Some(Owed { node: self.former(kernel)?, kernel: kernel.id, history })
            });
            handover.check(owed, Instant::now())
        };
        self.orders.wait_while(version, stands, remaining, is_handed_on).await
    }

    /// One of them that has left a kernel, and may have history that its replicas lack.
    fn former(&self, kernel: &Kernel) -> Option<u64> {
        kernel.former.iter().copied().find(|it| self.nodes.contains(it))
    }
}

/// A node that may have history which a kernel's replicas lack, and how far all of those have it.
#[derive(Clone, Copy, PartialEq)]
struct Owed {
    node: u64,
    kernel: u32,
    history: Option<u64>,
}

/// Tells a gap from a history that is long: what was last owed, and since when.
#[derive(Default)]
struct Handover(Option<(Owed, Instant)>);

impl Handover {
    fn check(&mut self, owed: Option<Owed>, now: Instant) -> Result<()> {
        self.0 = owed.map(|owed| self.0.filter(|(last, _)| *last == owed).unwrap_or((owed, now)));
        match self.0.filter(|&(_, since)| now - since > HANDOVER_PATIENCE) {
            None => Ok(()),
            Some((Owed { node, kernel, .. }, _)) => bail!(
                "the history of kernel {kernel} has a gap, and node {node} may have the only copy, so \
                 keep its disk. The order ends by itself once the gap is filled. To give that history \
                 up, run `crank nodes remove --force {node}`"
            ),
        }
    }
}

async fn list(remote: &Remote, report: Report) -> Result<()> {
    let listed: Value = remote.survey("/v1/nodes").await?;
    let row = |node: &Value| {
        let mut row = node.clone();
        row["replicas"] = items(&node["kernels"]).count().into();
        row["leads"] = items(&node["leads"]).count().into();
        row
    };
    let columns = [
        "id", "up", "standing", "site", "zone", "replicas", "leads", "release", "rules", "peer",
        "url",
    ];
    let rows: Vec<_> = items(&listed["nodes"]).map(row).collect();
    report.result(&listed, table("nodes", &columns, &rows));
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_handover_is_given_up_only_if_it_stands_still() {
        let (mut handover, start) = (Handover::default(), Instant::now());
        let steps = [(0, 10), (0, 20), (0, 30), (1, 30), (2, 30), (2, 30), (2, 30)];
        for (step, (kernel, history)) in (0..).zip(steps) {
            let owed = Owed { node: 3, kernel, history: Some(history) };
            let result = handover.check(Some(owed), start + HANDOVER_PATIENCE * step);
            assert_eq!(result.is_err(), step == 6, "at step {step}");
        }
    }
}
