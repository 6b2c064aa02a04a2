//! `crank status`.
//!
//! A small cluster is shown whole. In a large one what is well is only counted, so that what is not
//! still fits on a screen.

use std::fmt;
use std::io::IsTerminal;
use std::time::{Duration, SystemTime};

use anyhow::Result;
use crank_client::api::{Cluster, Kernel, Node, Replica, ReplicaState};
use serde_json::{Value, json};

use crate::operate::sites;
use crate::remote::Remote;
use crate::report::Report;

/// A table of more rows than this has only those that need attention, and no more of them.
const ROWS_MAX: usize = 16;
const WATCH_PAUSE: Duration = Duration::from_secs(1);
/// Puts the cursor at the top of an empty screen.
const CLEAR: &str = "\x1b[H\x1b[J";

#[derive(clap::Args)]
pub struct Options {
    /// List every node and kernel, however many there are
    #[arg(long)]
    all: bool,
    /// Look again every second, until interrupted. Into a pipe, or with --json, each look is appended
    #[arg(long, short)]
    watch: bool,
    #[command(flatten)]
    remote: Remote,
}

/// A cluster, for people: nodes, kernels, whatever needs attention, and last the sum of it.
struct Tables<'a> {
    cluster: &'a Cluster,
    rows_max: usize,
}

impl Options {
    pub async fn run(self, report: Report) -> Result<()> {
        if !self.watch {
            return self.look().await.map(|(json, words)| report.result(&json, words));
        }
        let top = if std::io::stdout().is_terminal() { CLEAR } else { "\n" };
        loop {
            // A watcher is most needed when nodes come and go, so it outlasts the one that it asks.
            let (json, words) = self.look().await.unwrap_or_else(|error| {
                (json!({"ok": false, "error": format!("{error:#}")}), format!("error: {error:#}"))
            });
            let time = humantime::format_rfc3339_seconds(SystemTime::now());
            if report.try_result(&json, format_args!("{top}{time}\n\n{words}")).is_err() {
                return Ok(());
            }
            tokio::time::sleep(WATCH_PAUSE).await;
        }
    }

    async fn look(&self) -> Result<(Value, String)> {
        let json: Value = self.remote.survey("/v1/cluster").await?;
        let cluster = &serde_json::from_value(json.clone())?;
        let rows_max = if self.all { usize::MAX } else { ROWS_MAX };
        Ok((json, Tables { cluster, rows_max }.to_string()))
    }
}

impl fmt::Display for Tables<'_> {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Cluster { nodes, kernels, control, concerns, .. } = self.cluster;
        let rows =
            self.worth_showing(nodes, |node| u8::from(state(node) != "up") + u8::from(!node.up));
        let rows = rows.into_iter().map(|node| self.node_row(node));
        self.list(out, "node  state     leads  url\n", rows)?;
        if !self.cluster.sites.is_empty() {
            out.write_str(&sites::table(self.cluster))?;
        }
        let rows = self.worth_showing(kernels, gravity).into_iter().map(kernel_row);
        self.list(out, "kernel  leader  batch       hash          replicas\n", rows)?;

        // A halt waits for an operator, so it must not be among what is left out.
        let replicas = |state| {
            self.cluster.all_kernels().flat_map(move |kernel| {
                let replicas = kernel.replicas.iter().filter(move |it| it.state == state);
                replicas.map(|replica| (kernel.id, replica))
            })
        };
        let troubled = replicas(ReplicaState::Halted).chain(replicas(ReplicaState::CatchingUp));
        let troubles = troubled.filter_map(|(kernel, replica)| trouble(kernel, replica));
        self.list(out, "", troubles.chain(self.cluster.all_kernels().filter_map(unrest)))?;
        for concern in concerns {
            self.list(out, "", concern.details.iter().cloned())?;
        }

        let all = self.cluster.all_kernels().map(|kernel| kernel.replicas.len()).sum::<usize>();
        writeln!(
            out,
            "{} of {} nodes up, {} of {} kernels led, {} of {all} replicas serving",
            nodes.iter().filter(|node| node.up).count(),
            nodes.len(),
            kernels.iter().filter(|kernel| kernel.leader.is_some()).count(),
            kernels.len(),
            replicas(ReplicaState::Serving).count(),
        )?;
        if let Some(Kernel { id, leader, .. }) = control {
            match leader {
                Some(node) => writeln!(out, "the control plane is kernel {id}, led by node {node}"),
                None => writeln!(
                    out,
                    "the control plane is down: kernel {id} has no leader. Requests do not need it, but \
                     nothing heals, joins or moves"
                ),
            }?;
        }
        Ok(())
    }
}

impl Tables<'_> {
    /// All of a few. Of many, those that have any gravity, the gravest first.
    fn worth_showing<'a, T>(&self, all: &'a [T], gravity: impl Fn(&T) -> u8) -> Vec<&'a T> {
        let mut shown: Vec<_> = all.iter().collect();
        if all.len() > self.rows_max {
            shown.retain(|it| gravity(it) > 0);
            shown.sort_by_key(|it| std::cmp::Reverse(gravity(it)));
        }
        shown
    }

    fn list(
        &self,
        out: &mut fmt::Formatter<'_>,
        heading: &str,
        rows: impl Iterator<Item = String>,
    ) -> fmt::Result {
        let mut rows: Vec<_> = rows.collect();
        if rows.len() > self.rows_max {
            let more = rows.split_off(self.rows_max).len();
            rows.push(format!("and {more} more; --all lists them"));
        }
        if rows.is_empty() { Ok(()) } else { writeln!(out, "{heading}{}\n", rows.join("\n")) }
    }

    fn node_row(&self, node: &Node) -> String {
        let leads = self.cluster.kernels.iter().filter(|it| it.leader == Some(node.id)).count();
        format!("{:<4}  {:<8}  {leads:<5}  {}", node.id, state(node), or_dash(node.url.as_ref()))
    }
}

fn state(node: &Node) -> &'static str {
    match &*node.standing {
        _ if !node.up => "DOWN",
        "draining" => "draining",
        "removing" => "removing",
        _ => "up",
    }
}

/// How much attention a kernel needs: most without a leader, and then by its replicas that do not serve.
fn gravity(kernel: &Kernel) -> u8 {
    let lacking = kernel.replicas.iter().filter(|it| it.state != ReplicaState::Serving).count();
    if kernel.leader.is_none() { u8::MAX } else { lacking as u8 }
}

fn kernel_row(Kernel { id, leader, replicas, standbys, .. }: &Kernel) -> String {
    let serving = replicas.iter().filter(|replica| replica.state == ReplicaState::Serving);
    let furthest = serving.max_by_key(|replica| replica.batch);
    let batch = or_dash(furthest.and_then(|replica| replica.batch));
    let hash = or_dash(furthest.and_then(|replica| replica.hash.as_ref()));
    let states = replicas.iter().map(|replica| match replica.state {
        ReplicaState::Serving if standbys.contains(&replica.node) => {
            format!("{} (standby)", replica.node)
        }
        ReplicaState::Serving => replica.node.to_string(),
        state => format!("{} ({state})", replica.node),
    });
    let leader = leader.map_or_else(|| "NONE".to_owned(), |node| node.to_string());
    let states = states.collect::<Vec<_>>().join(" ");
    format!("{id:<6}  {leader:<6}  {batch:<10}  {hash:<12.12}  {states}")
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
        ReplicaState::CatchingUp if reason.as_ref().is_some_and(|it| it.starts_with("shut")) => {
            Some(format!("{words}\n  see what is left with: crank recover --plan"))
        }
        ReplicaState::CatchingUp => Some(words),
        ReplicaState::Halted => Some(format!(
            "{words}\n  rebuild it with: crank repair --node {node} --kernel {kernel}"
        )),
    }
}

fn or_dash(value: Option<impl ToString>) -> String {
    value.map_or_else(|| "-".to_owned(), |value| value.to_string())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Kernels of five, each on nodes of its own. The first `down` nodes are.
    fn cluster(kernels: u64, down: u64) -> Cluster {
        let node = |id| json!({"id": id, "url": format!("https://n{id}:7401"), "up": id > down});
        let replica = |node| match node > down {
            true => {
                json!({"node": node, "state": "serving", "batch": 812, "hash": "ab".repeat(32)})
            }
            false => json!({"node": node, "state": "unreachable"}),
        };
        let kernel = |id: u64| {
            let nodes = id * 5 + 1..=id * 5 + 5;
            let leader = Some(id * 5 + 3).filter(|&node| node > down);
            json!({"id": id, "leader": leader, "replicas": nodes.map(replica).collect::<Value>()})
        };
        let nodes: Value = (1..=kernels * 5).map(node).collect();
        let kernels: Value = (0..kernels).map(kernel).collect();
        serde_json::from_value(json!({"nodes": nodes, "kernels": kernels})).unwrap()
    }

    fn shown(cluster: &Cluster, rows_max: usize) -> String {
        Tables { cluster, rows_max }.to_string()
    }

    #[test]
    fn a_large_cluster_shows_only_what_needs_attention() {
        let well = "320 of 320 nodes up, 64 of 64 kernels led, 320 of 320 replicas serving\n";
        assert_eq!(shown(&cluster(64, 0), ROWS_MAX), well);
        assert_eq!(
            shown(&cluster(64, 1), ROWS_MAX),
            "node  state     leads  url\n\
             1     DOWN      0      https://n1:7401\n\n\
             kernel  leader  batch       hash          replicas\n\
             0       3       812         abababababab  1 (unreachable) 2 3 4 5\n\n\
             319 of 320 nodes up, 64 of 64 kernels led, 319 of 320 replicas serving\n"
        );
        assert_eq!(shown(&cluster(64, 0), usize::MAX).matches("https://").count(), 320);
        assert_eq!(shown(&cluster(1, 0), ROWS_MAX).matches("https://").count(), 5);
    }

    #[test]
    fn a_concern_is_shown_though_every_replica_serves() {
        let (mut cluster, line) = (cluster(64, 0), "kernel 40 is overloaded: it refuses 9");
        let (title, details) = (String::new(), vec![line.to_owned()]);
        cluster.concerns.push(crank_client::api::Concern { grave: false, title, details });
        assert!(shown(&cluster, ROWS_MAX).contains(line));
    }

    #[test]
    fn a_halt_is_not_lost_in_an_outage() {
        let mut cluster = cluster(64, 100);
        for replica in cluster.kernels[20..].iter_mut().map(|kernel| &mut kernel.replicas[0]) {
            replica.state = ReplicaState::CatchingUp;
        }
        cluster.kernels[63].replicas[4].state = ReplicaState::Halted;
        let shown = shown(&cluster, ROWS_MAX);
        assert!(shown.contains("crank repair --node 320 --kernel 63"), "{shown}");
        assert!(shown.contains("and 84 more") && shown.lines().count() < 60, "{shown}");
    }
}
