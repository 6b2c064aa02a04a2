//! `crank move`, `crank replicas` and `crank policy`: where replicas go, and when.

use std::collections::BTreeMap;

use anyhow::Result;
use crank_client::Method;
use crank_client::api::{Cluster, Kernel};
use serde::Serialize;
use serde_json::{Value, json};

use super::order::Orders;
use super::sites;
use crate::remote::Remote;
use crate::report::Report;

/// The value of a flag that takes a setting away.
const NONE: &str = "none";

#[derive(clap::Args)]
pub struct Which {
    /// The kernel
    #[arg(long, value_name = "K")]
    kernel: u32,
    #[command(flatten)]
    orders: Orders,
}

#[derive(clap::Subcommand)]
pub enum Move {
    /// Move a replica to another node. Its kernel is then pinned: it is not evened out
    Replica {
        /// The node that has it
        #[arg(long, value_name = "N")]
        from: u64,
        /// The node that is to have it
        #[arg(long, value_name = "N")]
        to: u64,
        #[command(flatten)]
        which: Which,
    },
    /// Have another replica lead whenever it can. This pins the kernel too
    Leader {
        /// That replica's node
        #[arg(long, value_name = "N")]
        to: u64,
        #[command(flatten)]
        which: Which,
    },
    /// Unpin a kernel, so that the cluster places it again
    Auto(Which),
}

#[derive(clap::Args)]
pub struct Replicas {
    /// 1, 3 or 5
    #[arg(value_name = "R")]
    replicas: usize,
    /// Only this kernel [default: all]
    #[arg(long, value_name = "K")]
    kernel: Option<u32>,
    #[command(flatten)]
    orders: Orders,
}

#[derive(clap::Args, Serialize)]
pub struct Policy {
    /// Rebuild a node's replicas elsewhere once it has been down for this long
    #[arg(long, value_name = "SECONDS")]
    heal_after_s: Option<u32>,
    /// Replicas on their way at once, for every hundred nodes. Two always may be
    #[arg(long, value_name = "N")]
    moves_percent: Option<u8>,
    /// With a greater share of the nodes down, move nothing unless told to
    #[arg(long, value_name = "N")]
    outage_percent: Option<u8>,
    /// Even out replicas and leaders
    #[arg(long, value_name = "BOOL")]
    balance: Option<bool>,
    /// Rebuild a halted replica without waiting for `crank repair`
    #[arg(long, value_name = "BOOL")]
    repair_halted: Option<bool>,
    /// Each kernel's replicas in each site, such as a=2,b=2,c=1. Their sum becomes the number of replicas. `auto` spreads them evenly
    #[arg(long, value_name = "SITE=N,..", value_parser = seats)]
    sites: Option<BTreeMap<String, usize>>,
    /// Leaders go to the first of these sites that is up. `auto` is the order of the sites' first nodes
    #[arg(long, value_name = "SITE,..", value_parser = site_list)]
    lead: Option<::std::vec::Vec<String>>,
    /// Of two sites, the one whose replicas follow without a vote, or `none`
    #[arg(long, value_name = "SITE", value_parser = |it: &str| or_none(it, sites::name))]
    standby: Option<Value>,
    /// The span of confirmed requests that those may lack, or `none`. Beyond it, requests wait. It is 0 at first
    #[arg(long, value_name = "MS", value_parser = |it: &str| or_none(it, str::parse::<u32>))]
    max_lag_ms: Option<Value>,
    #[command(flatten)]
    #[serde(skip)]
    remote: Remote,
}

impl Move {
    pub async fn run(self, report: Report) -> Result<()> {
        let (Which { kernel, orders }, route, body, done) = match &self {
            Self::Replica { from, to, which } => {
                (which, "move", json!({"from": from, "to": to}), format!("is on node {to}"))
            }
            Self::Leader { to, which } => {
                (which, "leader", json!({"node": to}), format!("is led by node {to}"))
            }
            Self::Auto(which) => (which, "unpin", json!({}), "is unpinned".to_owned()),
        };
        let version = orders.give(&format!("/v1/kernels/{kernel}/{route}"), body).await?;
        let is_pending = |it: &Kernel| match self {
            Self::Replica { from, .. } => it.is_moving() || it.standbys.contains(&from),
            Self::Leader { .. } => it.leader.as_ref() != it.wanted.first(),
            Self::Auto(_) => false,
        };
        let remaining = |_: &Cluster, it: &Kernel| usize::from(it.id == *kernel && is_pending(it));
        let is_wanted = |it: &Kernel| match &self {
            Self::Replica { from, to, .. } => {
                (it.wanted.contains(to) && !it.wanted.contains(from)) || it.standbys.contains(to)
            }
            Self::Leader { to, .. } => it.wanted.first() == Some(to),
            Self::Auto(_) => true,
        };
        let stands = |all: &Cluster| all.all_kernels().all(|it| it.id != *kernel || is_wanted(it));
        orders.wait(version, stands, remaining).await?;
        orders.report(report, json!({"kernel": kernel}), format!("kernel {kernel} {done}"));
        Ok(())
    }
}

impl Replicas {
    pub async fn run(self, report: Report) -> Result<()> {
        let Self { replicas, kernel, orders } = self;
        let (path, whom) = match kernel {
            Some(kernel) => (format!("/v1/kernels/{kernel}/replicas"), format!("kernel {kernel}")),
            None => ("/v1/replicas".to_owned(), "every kernel".to_owned()),
        };
        let version = orders.give(&path, json!({"replicas": replicas})).await?;
        let is_meant = |cluster: &Cluster, it: &Kernel| {
            kernel.map_or((it.id as usize) < cluster.kernels.len(), |id| it.id == id)
        };
        let remaining = |cluster: &Cluster, it: &Kernel| match is_meant(cluster, it) {
            true => it.size.abs_diff(it.wanted.len()) + usize::from(it.is_moving()),
            false => 0,
        };
        let stands =
            |all: &Cluster| all.all_kernels().all(|it| !is_meant(all, it) || it.size == replicas);
        orders.wait(version, stands, remaining).await?;
        let done = format!("{whom} has {replicas} replicas");
        orders.report(report, json!({"kernel": kernel, "replicas": replicas}), done);
        Ok(())
    }
}

impl Policy {
    pub async fn run(self, report: Report) -> Result<()> {
        let mut changes = members(json!(self));
        changes.retain(|_, value| !value.is_null());
        changes.values_mut().filter(|value| *value == NONE).for_each(|value| *value = Value::Null);
        let policy: Value = match changes.is_empty() {
            true => self.remote.ask(Method::GET, "/v1/policy").await?,
            false => {
                self.remote.insist(Method::POST, "/v1/policy", &json!(changes).to_string()).await?
            }
        };
        let line = |(name, value): (String, _)| format!("{:<15} {value}\n", name.replace('_', "-"));
        report.result(&policy, members(policy.clone()).into_iter().map(line).collect::<String>());
        Ok(())
    }
}

fn or_none<T: Serialize, E>(text: &str, parse: fn(&str) -> Result<T, E>) -> Result<Value, E> {
    if text == NONE { Ok(NONE.into()) } else { parse(text).map(|it| json!(it)) }
}

fn seats(text: &str) -> Result<BTreeMap<String, usize>, String> {
    let mut seats = BTreeMap::new();
    for item in text.split(',').filter(|_| text != "auto") {
        let parts =
            item.split_once('=').and_then(|(site, count)| Some((site, count.parse().ok()?)));
        let (site, count) = parts.ok_or_else(|| format!("`{item}` is not SITE=N"))?;
        if seats.insert(sites::name(site)?, count).is_some() {
            return Err(format!("site {site} is named twice"));
        }
    }
    Ok(seats)
}

fn site_list(text: &str) -> Result<Vec<String>, String> {
    text.split(',').filter(|_| text != "auto").map(sites::name).collect()
}

fn members(object: Value) -> serde_json::Map<String, Value> {
    serde_json::from_value(object).unwrap_or_default()
}
