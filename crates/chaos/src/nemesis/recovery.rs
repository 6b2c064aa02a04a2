//! A forced recovery under load. Most disks of every group are intact, so it loses nothing, and every promise holds through it.

use anyhow::{Context, Result, ensure};
use crank_client::Method;
use crank_harness::Cluster;
use serde_json::Value;

use crate::clients::Session;
use crate::record::{Entry, FORCED_RECOVERY};

/// Wipes one node, so that it must get the old history from the others, and recovers the cluster.
pub fn force_recovery(cluster: &mut Cluster, session: &Session, seed: u64) -> Result<()> {
    let wire = &session.wire;
    session.runtime.block_on(wire.mend())?;
    let all = cluster.all();
    let wiped = all[seed as usize % all.len()];
    eprintln!("          {FORCED_RECOVERY} [{wiped}]");
    cluster.kill(&[wiped]).and_then(|()| cluster.wipe(wiped))?;
    cluster.restart(&[wiped])?;
    cluster.wait_for("the wiped node to join", |it| {
        it.get(wiped, "/v1/node/recovery").ok().filter(|it| it.status == 200)
    })?;

    // The command would not seal a cluster whose kernels all serve, but it goes on from one seal.
    let path = "/v1/node/generations/1-0000000000000000/seal";
    let sealed = cluster.http(wiped, (Method::POST, path), &[], "")?;
    ensure!(sealed.status == 200, "node {wiped} is not sealed: {sealed:?}");
    let report = recover(cluster, &[])?;
    let (at, kind) = (wire.record.now(), FORCED_RECOVERY.into());
    wire.record.write(&Entry::Fault { at, kind, nodes: vec![wiped] });
    for list in ["changed", "differing", "lost"] {
        ensure!(
            report[list] == Value::Array(Vec::new()),
            "a recovery that has lost nothing reports {report}"
        );
    }
    recover(cluster, &["--accept", report["hash"].as_str().context("a report has a hash")?])
        .map(drop)
}

fn recover(cluster: &Cluster, flags: &[&str]) -> Result<Value> {
    let ran = cluster
        .crank()
        .args(["recover", "--json", "--timeout-ms", "180000"])
        .args(flags)
        .output()?;
    ensure!(
        ran.status.success(),
        "`crank recover` fails: {}",
        String::from_utf8_lossy(&ran.stderr)
    );
    Ok(serde_json::from_slice(&ran.stdout)?)
}
