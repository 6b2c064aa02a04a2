//! What an operator does: watching `/v1/cluster`, and repairing what has halted.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use crank_client::Method;
use crank_client::api::{Cluster, Kernel, Replica, ReplicaState};
use crank_harness::PATIENCE;
use tokio::time::{sleep, timeout};

use super::waiting::{all_serve, replicas, until};
use super::wire::{Wire, ask};
use crate::record::{Entry, Standing};

const BETWEEN_SURVEYS: Duration = Duration::from_millis(500);

impl Wire {
    /// Surveys for ever, so that no halt goes unseen.
    pub async fn keep_watch(self: Arc<Self>) {
        loop {
            self.survey().await;
            sleep(BETWEEN_SURVEYS).await;
        }
    }

    /// Asks any node about the cluster.
    pub async fn survey(&self) -> Option<Cluster> {
        let sent = self.record.now();
        let cluster: Cluster = ask(self.any().1, "/v1/cluster").await?;
        let standing = |(kernel, &Replica { node, state, diverged_at, .. }): (&Kernel, _)| {
            Standing { kernel: kernel.id, node, state, diverged_at }
        };
        let replicas = replicas(&cluster).map(standing).collect();
        self.record.write(&Entry::Survey { sent, ended: self.record.now(), replicas });
        Some(cluster)
    }

    /// Waits until a kernel has a leader, and names it.
    pub async fn leader(&self, kernel: u32) -> Result<u64> {
        let leader = async || self.survey().await?.kernels[kernel as usize].leader;
        until(&format!("kernel {kernel} to have a leader"), leader).await
    }

    /// Waits until a replica is in one of these states.
    pub async fn await_state(&self, node: u64, kernel: u32, states: &[ReplicaState]) -> Result<()> {
        until(&format!("kernel {kernel} on node {node} to be {states:?}"), async || {
            let cluster = self.survey().await?;
            let replica =
                cluster.kernels[kernel as usize].replicas.iter().find(|it| it.node == node);
            states.contains(&replica?.state).then_some(())
        })
        .await
    }

    /// Waits until a kernel has just these members.
    pub async fn await_group(&self, kernel: u32, group: &[u64]) -> Result<()> {
        until(&format!("kernel {kernel} to have moved to {group:?}"), async || {
            let found = self.survey().await?.kernels.swap_remove(kernel as usize);
            let is_there = group.iter().all(|node| found.wanted.contains(node));
            (is_there && !found.is_moving()).then_some(())
        })
        .await
    }

    /// Tells a replica to `diverge` or to `repair`.
    pub async fn order(&self, node: u64, kernel: u32, order: &str) -> Result<()> {
        let path = format!("/v1/nodes/{node}/kernels/{kernel}/{order}");
        let response = timeout(PATIENCE, async {
            loop {
                let response = self.nodes[&node].exchange(Method::POST, &path, &[], "").await?;
                // A node that was paused refuses a command on each older connection, and closes that.
                if !String::from_utf8_lossy(&response.body).contains("again on a new connection") {
                    return anyhow::Ok(response);
                }
            }
        });
        let response = response.await??;
        ensure!(response.status == 200, "{path}: {}", String::from_utf8_lossy(&response.body));
        Ok(())
    }

    /// Waits until no disk is bad: every replica serves, and has the history that its group had when
    /// we began to wait. Halted replicas are repaired; whether they had reason is for the judge.
    pub async fn mend(&self) -> Result<()> {
        let (mut goals, mut lagging) = (None, Vec::new());
        let mended = until("every replica to serve, with its history", async || {
            let cluster = self.survey().await?;
            for (kernel, replica) in replicas(&cluster) {
                if replica.state == ReplicaState::Halted {
                    // It may have been repaired since the survey. If not, the next one shows that.
                    let _ = self.order(replica.node, kernel.id, "repair").await;
                }
            }
            if all_serve(&cluster) && goals.is_none() {
                let goal = |kernel: &Kernel| kernel.replicas.iter().map(|it| it.history).max()?;
                goals = Some(cluster.all_kernels().map(goal).collect::<Vec<_>>());
            }
            let lags = |(kernel, replica): &(&Kernel, &Replica)| {
                let goal = goals.as_ref().and_then(|goals| goals[kernel.id as usize]);
                replica.state != ReplicaState::Serving || replica.history < goal
            };
            lagging = replicas(&cluster).filter(lags).map(|(k, it)| (k.id, it.clone())).collect();
            (all_serve(&cluster) && lagging.is_empty()).then_some(())
        });
        mended.await.with_context(|| format!("still lagging, by kernel: {lagging:?}"))
    }
}
