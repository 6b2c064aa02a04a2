//! Giving the cluster an order about its map, and waiting until it has been carried out.

use std::fmt::Display;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use crank_client::Method;
use crank_client::api::Cluster;
use serde_json::Value;

use crate::remote::Remote;
use crate::report::Report;

const POLL_PAUSE: Duration = Duration::from_millis(250);
const PROGRESS_PAUSE: Duration = Duration::from_secs(5);

/// The flags of every such command.
#[derive(clap::Args)]
pub struct Orders {
    /// Return once the order is saved. Otherwise this waits, for as long as the moves take
    #[arg(long)]
    no_wait: bool,
    #[command(flatten)]
    remote: Remote,
}

impl Orders {
    /// Returns the version of the map that has the order.
    pub async fn give(&self, path: &str, body: Value) -> Result<u64> {
        let saved = self.remote.insist(Method::POST, path, &body.to_string()).await;
        saved.and_then(|it: Value| it["version"].as_u64().context("the answer names no version"))
    }

    /// Until a map of that version or later shows that no replica remains to be seen to.
    pub async fn wait(&self, version: u64, remaining: impl Fn(&Cluster) -> usize) -> Result<()> {
        let mut said = Instant::now();
        if self.no_wait {
            return Ok(());
        }
        loop {
            let cluster: Cluster = self.remote.insist(Method::GET, "/v1/cluster", "").await?;
            let remaining = remaining(&cluster);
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
