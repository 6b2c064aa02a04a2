//! Upgrades Tidewater and rolls it back, over and over, whatever else is going on.
//!
//! The two versions trade alike, so nothing that the judge demands has to know which one ran.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use crank_client::Method;
use crank_harness::PATIENCE;
use serde_json::{Value, json};
use tokio::time::{Instant, sleep, timeout};

use super::Wire;
use crate::record::Entry;

const RETRY: Duration = Duration::from_millis(250);

/// Goes on until it is told to stop, but not before it has done each once.
pub async fn flip(wire: Arc<Wire>, next: Vec<u8>, stopping: Arc<AtomicBool>) -> Result<()> {
    let listed = insist(&wire, (Method::GET, "/v1/apps"), &[], &stopping).await?;
    let first = json!({"module": listed["apps"][0]["module"]}).to_string();
    let steps = [
        ("upgrade", "/v1/apps", &next[..]),
        ("rollback", "/v1/apps/tidewater/rollback", first.as_bytes()),
    ];
    for (done, (kind, path, body)) in steps.into_iter().cycle().enumerate() {
        sleep(Duration::from_millis(fastrand::u64(500..5_000))).await;
        if done >= steps.len() && stopping.load(Relaxed) {
            break;
        }
        insist(&wire, (Method::POST, path), body, &stopping).await?;
        let (at, nodes) = (wire.record.now(), Vec::new());
        wire.record.write(&Entry::Fault { at, kind: kind.into(), nodes });
    }
    Ok(())
}

/// A deploy needs every kernel, so it has no time limit while faults go on.
async fn insist(
    wire: &Wire,
    (method, path): (Method, &str),
    body: &[u8],
    stopping: &AtomicBool,
) -> Result<Value> {
    let mut last_fault = Instant::now();
    loop {
        // A paused node is waited for, or it might carry the deploy out after the run has ended.
        let attempt = wire.any().1.exchange(method.clone(), path, &[], body.to_vec());
        match timeout(PATIENCE, attempt).await {
            Ok(Ok(response)) if response.status == 200 => {
                return Ok(serde_json::from_slice(&response.body)?);
            }
            Ok(Ok(response)) if !matches!(response.status, 429 | 503 | 504) => {
                bail!("{path}: {}", String::from_utf8_lossy(&response.body));
            }
            _ => sleep(RETRY).await,
        }
        if !stopping.load(Relaxed) {
            last_fault = Instant::now();
        }
        ensure!(last_fault.elapsed() < PATIENCE, "{path} does not succeed on a sound cluster");
    }
}
