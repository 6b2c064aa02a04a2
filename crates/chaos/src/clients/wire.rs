//! Single attempts over HTTP, each on a connection of its own, and each written down.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use crank_client::api::{BatchHash, Outcome, Problem};
use crank_client::{CredentialFlags, Endpoint, Method, Response, TransportError};
use crank_harness::PATIENCE;
use parking_lot::Mutex;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use tokio::sync::{Semaphore, mpsc};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::readers::Readers;
use super::waiting::{all_serve, until};
use crate::market::Action;
use crate::record::{Attempt, Entry, Receipt, Recorder, Reply, Request};

/// Longer than a node lets a request wait, so that its own last word is heard.
pub const ATTEMPT_LIMIT: Duration = Duration::from_secs(15);
/// For questions that any other node could answer as well.
const QUESTION_LIMIT: Duration = Duration::from_secs(2);
const ATTEMPTS_IN_FLIGHT: u32 = 4_096;

/// The way to every node.
pub struct Wire {
    pub record: Recorder,
    pub credentials: CredentialFlags,
    pub nodes: BTreeMap<u64, Endpoint>,
    /// For each kernel, the nodes that hold it.
    pub groups: Mutex<Vec<Vec<u64>>>,
    /// Each kernel and batch that a receipt has named, and whether a replica has given its own hash.
    pub receipts: Mutex<BTreeMap<(u32, u64), bool>>,
    pub readers: Readers,
    in_flight: Arc<Semaphore>,
}

impl Wire {
    /// Learns the cluster's shape, once all of it serves.
    pub async fn connect(
        urls: &str,
        credentials: CredentialFlags,
        record: Recorder,
    ) -> Result<Self> {
        let given = credentials.config(urls)?.nodes;
        let cluster = until("the cluster to serve", async || {
            ask(fastrand::choice(&given)?, "/v1/cluster").await.filter(all_serve)
        });
        let cluster = cluster.await?;
        let mut nodes = BTreeMap::new();
        for node in &cluster.nodes {
            nodes.insert(
                node.id,
                given[0].sibling(node.url.as_ref().context("a node has no URL")?)?,
            );
        }
        let groups = cluster.kernels.iter().map(|it| it.replicas.iter().map(|it| it.node));
        let groups: Vec<Vec<u64>> = groups.map(Iterator::collect).collect();
        record.write(&Entry::Groups(groups.clone()));
        let in_flight = Arc::new(Semaphore::new(ATTEMPTS_IN_FLIGHT as usize));
        let groups = Mutex::new(groups);
        let readers = Readers::connect(credentials.config(urls)?).await?;
        Ok(Self {
            record,
            readers,
            credentials,
            nodes,
            groups,
            receipts: Mutex::default(),
            in_flight,
        })
    }

    /// The nodes that hold a kernel, as of its last finished move.
    pub fn group(&self, kernel: u32) -> Vec<u64> {
        self.groups.lock().get(kernel as usize).cloned().unwrap_or_default()
    }

    /// Sends a request once, and stops waiting for it after a while. It is recorded all the same.
    pub async fn try_once(self: &Arc<Self>, request: Request, wait: Duration) -> Option<Reply> {
        let (sender, mut replies) = mpsc::channel(1);
        self.launch(request, sender).await;
        timeout(wait, replies.recv()).await.ok()?
    }

    /// Sends a request until it has an answer. An attempt that is slow is not given up but joined by
    /// another, so one key is often at several nodes at once.
    pub async fn insist(self: &Arc<Self>, request: Request) -> Option<Reply> {
        let (sender, mut replies) = mpsc::channel(1);
        let (start, mut pause) = (Instant::now(), Duration::from_millis(fastrand::u64(1..400)));
        while start.elapsed() < PATIENCE {
            self.launch(request, sender.clone()).await;
            let next = Instant::now() + pause;
            while let Ok(Some(reply)) = timeout_at(next, replies.recv()).await {
                match reply {
                    Reply::Unsent | Reply::Unanswered | Reply::Unknown => {}
                    Reply::Refused { status: 429 | 503, .. } => {}
                    Reply::Saved(_) if !request.until_saved => {}
                    answer => return Some(answer),
                }
            }
            pause = (pause * 2).clamp(Duration::from_millis(50), Duration::from_secs(1));
        }
        self.record.write(&Entry::Trouble(format!("no answer in {PATIENCE:?} to {request:?}")));
        None
    }

    /// Waits until every attempt has ended.
    pub async fn drain(&self) {
        drop(self.in_flight.acquire_many(ATTEMPTS_IN_FLIGHT).await);
    }

    /// Asks one node for its own hash of a batch, and says whether it gave one.
    pub async fn ask_hash(&self, node: u64, kernel: u32, batch: u64) -> bool {
        let path = format!("/v1/node/kernels/{kernel}/batches/{batch}");
        let Some(BatchHash { batch, hash }) = ask(&self.nodes[&node], &path).await else {
            return false;
        };
        self.record.write(&Entry::Hash { node, kernel, batch, hash });
        true
    }

    /// Any node.
    pub fn any(&self) -> (u64, &Endpoint) {
        let (node, endpoint) = fastrand::choice(&self.nodes).expect("a cluster has nodes");
        (*node, endpoint)
    }

    async fn launch(self: &Arc<Self>, request: Request, replies: mpsc::Sender<Reply>) {
        let (wire, permit) = (self.clone(), self.in_flight.clone().acquire_owned().await);
        tokio::spawn(async move {
            let reply = wire.attempt(request).await;
            let is_unfinished = matches!(reply, Reply::Saved(_)) && !request.until_saved;
            let receipt = reply.receipt().map(|receipt| (receipt.kernel, receipt.batch));
            let _ = replies.send(reply).await;
            let corroborate = async {
                if let Some((kernel, batch)) = receipt {
                    wire.corroborate(kernel, batch).await;
                }
            };
            futures_util::future::join(corroborate, wire.readers.sample(&wire, request)).await;
            if is_unfinished {
                wire.see_to_its_end(request).await;
            }
            drop(permit);
        });
    }

    async fn attempt(&self, request: Request) -> Reply {
        let (node, endpoint) = self.any();
        let sent = self.record.now();
        let reply = timeout(ATTEMPT_LIMIT, send(endpoint, request)).await;
        let (reply, ended) = (reply.unwrap_or(Reply::Unanswered), self.record.now());
        let attempt = Attempt { request, node, sent, ended, reply: reply.clone() };
        self.record.write(&Entry::Attempt(attempt));
        if let Some(receipt) = reply.receipt() {
            self.receipts.lock().entry((receipt.kernel, receipt.batch)).or_default();
        }
        reply
    }

    /// A call that has outlasted a node's limit must end, as the same request. Otherwise a thin trade could be lost, and seem to have been rejected.
    async fn see_to_its_end(&self, request: Request) {
        let start = Instant::now();
        while !matches!(self.attempt(request).await, Reply::Ended(..)) {
            if start.elapsed() >= PATIENCE {
                return self
                    .record
                    .write(&Entry::Trouble(format!("saved, and never ended: {request:?}")));
            }
            sleep(Duration::from_millis(300)).await;
        }
    }

    /// A leader that answered with a wrong hash would be wrong for only a few batches, so no sample
    /// will do. Every receipt is put to a replica, while that still has the hash in memory.
    async fn corroborate(&self, kernel: u32, batch: u64) {
        if *self.receipts.lock().entry((kernel, batch)).or_default() {
            return;
        }
        sleep(Duration::from_millis(300)).await;
        if let Some(node) = fastrand::choice(self.group(kernel))
            && self.ask_hash(node, kernel, batch).await
        {
            self.receipts.lock().insert((kernel, batch), true);
        }
    }
}

/// Sends `GET path`, and decodes the answer if there is a good one soon.
pub async fn ask<T: DeserializeOwned>(endpoint: &Endpoint, path: &str) -> Option<T> {
    timeout(QUESTION_LIMIT, endpoint.get(path)).await.ok()?.ok()?.json().ok()
}

/// Takes either way into a node: the actor's own route, or a line of `/v1/batch`.
async fn send(endpoint: &Endpoint, request: Request) -> Reply {
    let Request { round, actor, action, until_saved, .. } = request;
    let ((actor_type, id), (name, args)) = (round.address(actor), round.spell(actor, action));
    let key = request.key_text();
    let route = format!("/v1/actors/{actor_type}/{id}/{name}");
    let as_line = fastrand::bool();
    let response = match action {
        _ if as_line => {
            let mut line = match action {
                Action::Read { min_batch: None } => json!({"view": name}),
                Action::Read { min_batch } => json!({"view": name, "min_batch": min_batch}),
                _ => json!({"method": name, "args": args, "key": key, "async": until_saved}),
            };
            (line["type"], line["id"]) = (actor_type.into(), id.into());
            endpoint.exchange(Method::POST, "/v1/batch", &[], format!("{line}\n")).await
        }
        Action::Read { min_batch: None } => endpoint.get(&route).await,
        Action::Read { min_batch: Some(n) } => {
            endpoint.get(&format!("{route}?min_batch={n}")).await
        }
        _ => {
            let headers = [("idempotency-key", key.as_str()), ("prefer", "respond-async")];
            let headers = &headers[..1 + usize::from(until_saved)];
            endpoint.exchange(Method::POST, &route, headers, args.to_string()).await
        }
    };
    reply_in(request, response, as_line)
}

/// What a node's response says of a request.
pub fn reply_in(
    request: Request,
    response: Result<Response, TransportError>,
    as_line: bool,
) -> Reply {
    match response {
        Err(TransportError::Malformed(_) | TransportError::Connect(..)) => Reply::Unsent,
        Err(TransportError::Broken(_)) => Reply::Unanswered,
        // A node that is stopping ends the stream without reading on.
        Ok(response) if as_line && response.body.is_empty() => Reply::Unanswered,
        Ok(response) => understand(request, response.status, &response.body).unwrap_or_else(|| {
            let body = String::from_utf8_lossy(&response.body).into();
            Reply::Other { status: response.status, body }
        }),
    }
}

fn understand(request: Request, status: u16, body: &[u8]) -> Option<Reply> {
    let body: Value = serde_json::from_slice(body).ok()?;
    let receipt = || Receipt::deserialize(&body).ok();
    Some(match body["status"].as_u64().unwrap_or(status.into()) {
        200 if request.key.is_none() => Reply::Seen {
            kernel: body["kernel"].as_u64()?.try_into().ok()?,
            batch: body["batch"].as_u64()?,
            batches: body.get("batches").map_or(Ok(Vec::new()), Vec::deserialize).ok()?,
            view: body.get("result")?.clone(),
        },
        200 => Reply::Ended(receipt()?, Ok(body.get("result")?.clone())),
        202 if request.key.is_some() => Reply::Saved(receipt()?),
        _ => match Problem::deserialize(&body).ok()? {
            Problem { outcome: Outcome::Refused, status, code, .. } => {
                Reply::Refused { status, code }
            }
            Problem { outcome: Outcome::Unknown, .. } => Reply::Unknown,
            Problem { outcome: Outcome::Failed, code, .. } => Reply::Ended(receipt()?, Err(code)),
            Problem { outcome: Outcome::Stalled | Outcome::Revoked, .. } => return None,
        },
    })
}
