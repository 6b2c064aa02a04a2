//! Asking a local cluster things, and waiting for it.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use crank_client::api::{self, BatchHash, ReplicaState};
use crank_client::{Answer, Client, Error, Method, Request, Response};
use futures_util::{StreamExt, stream};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use tokio::time::timeout;

use crate::Cluster;
use crate::cluster::poll;

/// The limit on every wait. It only tells a hang from a slow machine, and says nothing of speed.
pub const PATIENCE: Duration = Duration::from_secs(180);

/// How many requests [`Cluster::send_all`] has in flight.
const IN_FLIGHT: usize = 1024;

/// Where `crank replay` got to in one kernel.
#[derive(Debug, Clone, Deserialize)]
pub struct Replayed {
    /// The kernel.
    pub kernel: u32,
    /// Its last batch.
    pub batch: u64,
    /// That batch's chain hash, as computed offline.
    pub hash: String,
    /// How many deliveries led there.
    pub deliveries: u64,
}

impl Cluster {
    /// Runs anything with the cluster's client.
    pub fn with_client<T>(&self, work: impl AsyncFnOnce(&Client) -> T) -> T {
        self.runtime.block_on(tokio::task::unconstrained(work(&self.client)))
    }

    /// Sends a request, with retries.
    pub fn send(&self, request: &Request) -> Result<Answer, Error> {
        self.with_client(async |client| client.send(request).await)
    }

    /// Sends a request, with retries, and decodes its result.
    pub fn result<T: DeserializeOwned>(&self, request: &Request) -> Result<T> {
        Ok(self.send(request)?.decode()?)
    }

    /// Sends many requests side by side. The answers are in the order of the requests.
    pub fn send_all(
        &self,
        requests: impl IntoIterator<Item = Request>,
    ) -> Vec<Result<Answer, Error>> {
        self.with_client(async |client| {
            let send = async |request| client.send(&request).await;
            stream::iter(requests).map(send).buffered(IN_FLIGHT).collect().await
        })
    }

    /// Sends one HTTP request to one node, once.
    pub fn http(
        &self,
        node: u64,
        (method, path): (Method, &str),
        headers: &[(&str, &str)],
        body: impl Into<Vec<u8>>,
    ) -> Result<Response> {
        let endpoint = self.endpoint(node)?;
        let exchange = endpoint.exchange(method, path, headers, body.into());
        Ok(self.runtime.block_on(async { timeout(PATIENCE, exchange).await })??)
    }

    /// Sends `GET path` to one node, once.
    pub fn get(&self, node: u64, path: &str) -> Result<Response> {
        self.http(node, (Method::GET, path), &[], [])
    }

    /// The cluster as one of its running nodes sees it.
    pub fn describe(&self) -> Result<api::Cluster> {
        let node = *self.running().first().context("no node is running")?;
        Ok(self.get(node, "/v1/cluster")?.json().map_err(Error::from)?)
    }

    /// An id, starting with `stem`, whose actor lives on the given kernel.
    pub fn id_on(&self, kernel: u32, actor_type: &str, stem: &str) -> Result<String> {
        self.with_client(async |client| {
            for id in (0..100_000).map(|number| format!("{stem}-{number}")) {
                if client.kernel_of(actor_type, &id).await? == kernel {
                    return Ok(id);
                }
            }
            anyhow::bail!("no {actor_type} lives on kernel {kernel}")
        })
    }

    /// Asks until there is an answer. Fails at once if a node ends by itself.
    pub fn wait_for<T>(
        &mut self,
        what: &str,
        mut ask: impl FnMut(&Self) -> Option<T>,
    ) -> Result<T> {
        poll(what, || self.check_alive().map(|()| ask(self)))
    }

    /// Waits until a running node leads the kernel, and names it.
    pub fn leader(&mut self, kernel: u32) -> Result<u64> {
        self.wait_for("a leader", |cluster| {
            let leader = cluster.describe().ok()?.kernels.get(kernel as usize)?.leader;
            leader.filter(|leader| cluster.running().contains(leader))
        })
    }

    /// Waits until every replica on a running node serves, and every kernel has a running leader.
    pub fn wait_until_serving(&mut self) -> Result<api::Cluster> {
        let (running, mut lagging) = (self.running(), None);
        let serves = |kernel: &api::Kernel| {
            let mut expected = kernel.replicas.iter().filter(|it| running.contains(&it.node));
            expected.all(|replica| replica.state == ReplicaState::Serving)
                && kernel.leader.is_some_and(|leader| running.contains(&leader))
        };
        let serving = self.wait_for("every replica to serve", |cluster| {
            let description = cluster.describe().ok()?;
            lagging = description.kernels.iter().find(|kernel| !serves(kernel)).cloned();
            lagging.is_none().then_some(description)
        });
        serving.with_context(|| format!("last seen: {lagging:#?}"))
    }

    /// One node's own hash for a batch, once it has reached it.
    pub fn hash_at(&mut self, node: u64, kernel: u32, batch: u64) -> Result<String> {
        let path = format!("/v1/node/kernels/{kernel}/batches/{batch}");
        let reached = |cluster: &Self| cluster.get(node, &path).ok()?.json::<BatchHash>().ok();
        Ok(self.wait_for(&format!("node {node} to have {path}"), reached)?.hash)
    }

    /// Exports the history to a folder, replays it there from the first batch, and checks that every
    /// running replica has the hash that the replay ends on.
    pub fn audit(&mut self, export: &Path) -> Result<Vec<Replayed>> {
        #[derive(Deserialize)]
        struct Replay {
            ok: bool,
            kernels: Vec<Replayed>,
        }

        let live = self.wait_until_serving()?;
        let exported = self.crank().args(["history", "export"]).arg(export).output()?;
        ensure!(exported.status.success(), "the export failed: {exported:?}");
        let replayed =
            self.crank().args(["replay", "--from-start", "--json"]).arg(export).output()?;
        ensure!(replayed.status.success(), "the replay failed: {replayed:?}");
        let Replay { ok, kernels } = serde_json::from_slice(&replayed.stdout)?;
        ensure!(ok && kernels.len() == live.kernels.len(), "the replay is partial: {replayed:?}");

        let running = self.running();
        for Replayed { kernel, batch, hash, .. } in &kernels {
            let replicas = live.kernels[*kernel as usize].replicas.iter();
            for replica in replicas.filter(|replica| running.contains(&replica.node)) {
                let node = replica.node;
                ensure!(replica.batch <= Some(*batch), "kernel {kernel}'s export stops short");
                let own = self.hash_at(node, *kernel, *batch)?;
                ensure!(
                    own == *hash,
                    "kernel {kernel}, batch {batch}: node {node} has another hash"
                );
            }
        }
        Ok(kernels)
    }
}
