//! `crank sites`: how each site stands, and what to do when one is lost.

use anyhow::{Result, bail};
use crank_client::api::{Cluster, Kernel, ReplicaState, Site};
use serde_json::json;

use super::order::Orders;
use crate::remote::Remote;
use crate::report::Report;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Show every site, and whether the cluster could lose it now
    List(Remote),
    /// Give up a site that is down: no kernel waits for it, and its replicas are rebuilt in the others
    Lost(Which),
    /// Give a site that was lost its replicas again, once its nodes are up
    Back(Which),
    /// Give the standby site the votes, and the other the standbys. Nothing is lost
    Switch(Which),
}

#[derive(clap::Args)]
pub struct Which {
    /// Its name
    #[arg(value_parser = name)]
    site: String,
    #[command(flatten)]
    orders: Orders,
}

/// Parses a site's name. It must fit in a URL's path, and in a list such as `a=2,b=2`.
pub fn name(text: &str) -> Result<String, String> {
    let is_plain = text.starts_with(|it: char| it.is_ascii_alphanumeric())
        && text.chars().all(|it| it.is_ascii_alphanumeric() || "-_.".contains(it));
    match is_plain && text.len() <= 63 {
        true if ["auto", "none"].contains(&text) => Err(format!("no site may be named {text}")),
        true => Ok(text.to_owned()),
        false => {
            Err("a site's name is a letter or digit, and up to 62 more of those, `-`, `_` or `.`"
                .into())
        }
    }
}

impl Command {
    pub async fn run(self, report: Report) -> Result<()> {
        let (Which { site, orders }, order, done) = match &self {
            Self::List(remote) => return list(remote, report).await,
            Self::Lost(which) => (which, "lost", "is lost"),
            Self::Back(which) => (which, "back", "is back"),
            Self::Switch(which) => (which, "switch", "has the votes"),
        };
        let version = orders.give(&format!("/v1/sites/{site}/{order}"), json!({})).await?;
        let is_so = |site: &Site| match self {
            Self::Lost(_) => site.lost,
            Self::Switch(_) => !site.standby,
            _ => !site.lost,
        };
        let stands = |all: &Cluster| all.sites.iter().all(|it| it.name != *site || is_so(it));
        orders.wait_while(version, stands, remaining, check_room).await?;
        let done = format!("site {site} {done}, and every kernel has all its replicas");
        orders.report(report, json!({"site": site}), done);
        Ok(())
    }
}

/// How many of a kernel's replicas have yet to reach their sites and serve. Moves that have not begun count for the control kernel.
fn remaining(cluster: &Cluster, kernel: &Kernel) -> usize {
    let unplaced = cluster.sites.iter().map(|site| site.moves).sum::<usize>().div_ceil(2);
    let is_control = kernel.id as usize == cluster.kernels.len();
    let behind = kernel.replicas.iter().filter(|it| it.state == ReplicaState::CatchingUp);
    let behind = behind.filter(|it| !kernel.joining.contains(&it.node)).count();
    behind + if is_control { unplaced } else { 0 }
}

/// Fails once only more nodes could help.
fn check_room(cluster: &Cluster) -> Result<()> {
    // The control kernel shrinks by itself, but not below three.
    let control = cluster.control.as_ref().map_or(0, |kernel| kernel.size.min(3));
    let size = cluster.kernels.iter().map(|kernel| kernel.size).fold(control, usize::max);
    let open = || cluster.sites.iter().filter(|site| !site.lost);
    let (standbys, voters): (Vec<_>, Vec<_>) = open().partition(|site| site.standby);
    let nodes = |sites: &[&Site]| sites.iter().map(|site| site.nodes).sum::<usize>();
    if nodes(&voters) < size || (1..size).contains(&nodes(&standbys)) {
        bail!(
            "the sites that are left have too few nodes for {size} replicas; add nodes, and the kernels heal by themselves"
        );
    }
    Ok(())
}

async fn list(remote: &Remote, report: Report) -> Result<()> {
    let described = remote.survey::<serde_json::Value>("/v1/cluster").await?;
    let cluster @ Cluster { round_trip_ms, .. } = &serde_json::from_value(described.clone())?;
    let words = match cluster.sites.is_empty() {
        true => "this cluster has no sites; start every node with --site".to_owned(),
        false => {
            format!(
                "{}the longest round trip within a kernel is {round_trip_ms} ms",
                table(cluster)
            )
        }
    };
    report.result(&json!({"sites": described["sites"], "round_trip_ms": round_trip_ms}), words);
    Ok(())
}

/// One line for each, below a heading.
pub fn table(Cluster { sites, .. }: &Cluster) -> String {
    let width = sites.iter().map(|site| site.name.len()).fold(4, usize::max);
    let row = |site: &Site| {
        let Site { name, nodes, up, seats, leads, verdict, .. } = site;
        let seats = if site.standby { format!("{seats} standby") } else { seats.to_string() };
        let up = format!("{up} of {nodes}");
        format!("{name:<width$}  {up:<10}  {seats:<9}  {leads:<5}  {verdict}\n")
    };
    let heading =
        format!("{:<width$}  nodes up    replicas   leads  may it be lost now?\n", "site");
    [heading].into_iter().chain(sites.iter().map(row)).chain(["\n".to_owned()]).collect()
}
