//! `crank repair` and `crank fault`: what an operator can do to replicas.

use anyhow::Result;
use crank_client::Method;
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

impl Replica {
    pub async fn repair(self, report: Report) -> Result<()> {
        self.order("repair", "is being rebuilt; `crank status` shows when it serves", report).await
    }

    pub async fn diverge(self, report: Report) -> Result<()> {
        self.order("diverge", "will alter its next state write", report).await
    }

    pub async fn panic(self, report: Report) -> Result<()> {
        self.order("panic", "will panic in its next run", report).await
    }

    async fn order(self, intervention: &str, effect: &str, report: Report) -> Result<()> {
        let Self { node, kernel, remote } = self;
        intervene(&remote, node, kernel, intervention).await?;
        let done = json!({"ok": true, "node": node, "kernel": kernel});
        report.result(&done, format!("kernel {kernel} on node {node} {effect}"));
        Ok(())
    }
}

pub async fn intervene(
    remote: &Remote,
    node: u64,
    kernel: u32,
    intervention: &str,
) -> Result<Value> {
    remote.ask(Method::POST, &format!("/v1/nodes/{node}/kernels/{kernel}/{intervention}")).await
}
