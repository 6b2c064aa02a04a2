//! `crank status`.

use std::fmt;

use anyhow::Result;
use crank_client::Method;
use crank_client::api::{Cluster, Kernel, Replica, ReplicaState};

use crate::remote::Remote;
use crate::report::Report;

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    remote: Remote,
}

/// A cluster, for people: nodes, kernels, and last whatever needs attention.
struct Tables<'a>(&'a Cluster);

impl Options {
    pub async fn run(self, report: Report) -> Result<()> {
        let json: serde_json::Value = self.remote.ask(Method::GET, "/v1/cluster").await?;
        report.result(&json, Tables(&serde_json::from_value(json.clone())?));
        Ok(())
    }
}

impl fmt::Display for Tables<'_> {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Cluster { nodes, kernels, control, .. } = self.0;
        writeln!(out, "node  state     leads  url")?;
        for node in nodes {
            let leads = kernels.iter().filter(|kernel| kernel.leader == Some(node.id)).count();
            let state = match &*node.standing {
                _ if !node.up => "DOWN",
                "draining" => "draining",
                _ => "up",
            };
            writeln!(
                out,
                "{:<4}  {state:<8}  {leads:<5}  {}",
                node.id,
                or_dash(node.url.as_ref())
            )?;
        }
        writeln!(out, "\nkernel  leader  batch       hash          replicas")?;
        for Kernel { id, leader, replicas, .. } in kernels {
            let serving = replicas.iter().filter(|replica| replica.state == ReplicaState::Serving);
            let furthest = serving.max_by_key(|replica| replica.batch);
            let batch = or_dash(furthest.and_then(|replica| replica.batch));
            let hash = or_dash(furthest.and_then(|replica| replica.hash.as_ref()));
            let states = replicas.iter().map(|it| format!("{} {}", it.node, it.state));
            let (leader, states) = (or_dash(*leader), states.collect::<Vec<_>>().join(", "));
            writeln!(out, "{id:<6}  {leader:<6}  {batch:<10}  {hash:<12.12}  {states}")?;
        }
        writeln!(out)?;
        if let Some(Kernel { id, leader, .. }) = control {
            match leader {
                Some(node) => writeln!(out, "the control plane is kernel {id}, led by node {node}"),
                None => writeln!(
                    out,
                    "the control plane is down: kernel {id} has no leader. Requests are served, but \
                     nothing heals, joins or moves"
                ),
            }?;
        }
        if self.0.outage {
            writeln!(out, "so many nodes are down that none is healed around; bring them back")?;
        }
        for kernel in self.0.all_kernels() {
            unrest(kernel).map_or(Ok(()), |words| writeln!(out, "{words}"))?;
            for trouble in kernel.replicas.iter().filter_map(|replica| trouble(kernel.id, replica))
            {
                writeln!(out, "{trouble}")?;
            }
        }
        Ok(())
    }
}

/// How a kernel is not where, or not as large as, the map wants it.
fn unrest(kernel: &Kernel) -> Option<String> {
    let Kernel { id, size, wanted, joining, leaving, .. } = kernel;
    if kernel.is_moving() {
        Some(format!("kernel {id} is moving: nodes {joining:?} join, and nodes {leaving:?} leave"))
    } else {
        (wanted.len() != *size).then(|| format!("kernel {id} waits to have {size} replicas"))
    }
}

/// Why a replica that can be reached does not serve.
pub fn trouble(kernel: u32, replica: &Replica) -> Option<String> {
    let Replica { node, state, reason, diverged_at, .. } = replica;
    let mut words = format!("kernel {kernel} on node {node} is {state}");
    if let Some(batch) = diverged_at {
        words += &format!(" (diverged at batch {batch})");
    }
    if let Some(reason) = reason {
        words += &format!(": {reason}");
    }
    match state {
        ReplicaState::Serving | ReplicaState::Unreachable => None,
        ReplicaState::CatchingUp => Some(words),
        ReplicaState::Halted => Some(format!(
            "{words}\n  rebuild it with: crank repair --node {node} --kernel {kernel}"
        )),
    }
}

fn or_dash(value: Option<impl ToString>) -> String {
    value.map_or_else(|| "-".to_owned(), |value| value.to_string())
}
