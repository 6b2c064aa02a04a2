//! `crank init`: founds a cluster on nodes that wait for one.

use anyhow::{Context, Result};
use crank_client::Method;
use serde::{Deserialize, Serialize};

use crate::remote::Remote;
use crate::report::Report;

#[derive(Serialize, Deserialize)]
struct Outcome {
    /// False if the cluster existed already.
    founded: bool,
}

pub async fn run(remote: Remote, report: Report) -> Result<()> {
    let outcome: Outcome = remote.insist(Method::POST, "/v1/init", "").await?;
    if !outcome.founded {
        report.result(&outcome, "The cluster exists already. Nothing was changed.");
        return Ok(());
    }
    remote.until_ready().await.context("the cluster is being founded, but is not ready yet")?;
    report.result(&outcome, "Founded the cluster. `crank deploy` installs an app.");
    Ok(())
}
