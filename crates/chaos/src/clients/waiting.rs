//! Waiting for the cluster to come round.

use std::time::Duration;

use anyhow::{Result, ensure};
use crank_client::api::{Cluster, Kernel, Replica, ReplicaState};
use crank_harness::PATIENCE;
use tokio::time::{Instant, sleep};

/// Whether every kernel has a leader, and every replica serves.
pub fn all_serve(cluster: &Cluster) -> bool {
    let serves = |replica: &Replica| replica.state == ReplicaState::Serving;
    replicas(cluster).all(|(kernel, replica)| kernel.leader.is_some() && serves(replica))
}

/// Asks until there is an answer, or [`PATIENCE`] runs out.
pub async fn until<T>(what: &str, mut ask: impl AsyncFnMut() -> Option<T>) -> Result<T> {
    let start = Instant::now();
    loop {
        if let Some(answer) = ask().await {
            return Ok(answer);
        }
        ensure!(start.elapsed() < PATIENCE, "waited {PATIENCE:?} for {what}");
        sleep(Duration::from_millis(100)).await;
    }
}

/// Every replica, the control kernel's too, with its kernel.
pub fn replicas(cluster: &Cluster) -> impl Iterator<Item = (&Kernel, &Replica)> {
    cluster.all_kernels().flat_map(|kernel| kernel.replicas.iter().map(move |it| (kernel, it)))
}
