//! This node's own history: the hash of any batch, and the files and signatures that go into an export.

use std::time::{SystemTime, UNIX_EPOCH};

use axum::Json;
use axum::extract::rejection::PathRejection;
use axum::extract::{Path, State};
use bytes::Bytes;
use crank_kernel::{BatchIndex, KernelId, Query, Time};
use crank_node::archive::Recorded;
use crank_node::{Freshness, Operation, Reply};
use crank_storage::{Inventory, Reader, Statement, Whereabouts};
use crank_trust::Need;
use serde_json::{Value, json};
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep};

use super::cluster::no_replica;
use super::error::ApiError;
use super::route::{Route, number, object, text};
use super::{ApiState, Shared};

use crate::timeouts::http_history::{CATCH_UP_LIMIT, CATCH_UP_PAUSE};

/// Reads of the disk that may be under way. Each holds a thread and a whole file.
static READS: Semaphore = Semaphore::const_new(4);

pub fn routes() -> Vec<Route> {
    let bytes = "application/octet-stream";
    vec![
        Route::of_node("/v1/node/kernels/{kernel}/batches/{batch}", Need::Watch, hash)
            .named("batchHash", "This node's own hash of a batch")
            .answers("The chain hash.", object(json!({"batch": number(), "hash": text()}))),
        Route::of_node("/v1/node/kernels/{kernel}/history", Need::Audit, inventory)
            .named("inventory", "List this node's history, for an export")
            .answers_as(200, bytes, "The inventory.", json!({})),
        Route::of_node("/v1/node/kernels/{kernel}/history/{*file}", Need::Audit, file)
            .named("historyFile", "One file of this node's history")
            .answers_as(200, bytes, "The file.", json!({})),
        Route::of_node("/v1/node/kernels/{kernel}/cuts/{batch}/{cut}", Need::Audit, endorse)
            .named("endorseCut", "This node's signature for an export that ends at a batch")
            .answers("The signature.", object(json!({"as_of": number(), "signature": text()}))),
        Route::of_node("/v1/node/whereabouts", Need::Audit, whereabouts)
            .named("whereabouts", "The cluster's store and peer addresses, for an export")
            .answers("Where a restore looks for it.", object(json!({"cluster": text()}))),
        Route::of_node("/v1/node/key", Need::Watch, key)
            .named("signingKey", "The public key with which this node signs history")
            .answers("The Ed25519 key, in hex.", object(json!({"node": number(), "key": text()}))),
    ]
}

async fn whereabouts(State(api): Shared) -> Json<Whereabouts> {
    Json(crate::succession::own_whereabouts(&api))
}

async fn hash(
    State(api): Shared,
    target: Result<Path<(u32, u64)>, PathRejection>,
) -> Result<Json<Value>, ApiError> {
    let Path((kernel, batch)) = target?;
    let (kernel, batch) = (KernelId(kernel), BatchIndex(batch));
    let history = history_of(&api, kernel)?;
    let hash = match api.inbox.inspect(kernel, move |node| node.hash(kernel, batch)).await {
        Some(hash) => Some(hash),
        None => on_disk(move || history.hash(batch)).await?,
    };
    let absent =
        || ApiError::not_found(format!("this node has no batch {batch} of kernel {kernel}"));
    Ok(Json(json!({"batch": batch, "hash": hash.ok_or_else(absent)?.to_string()})))
}

async fn inventory(
    State(api): Shared,
    kernel: Result<Path<u32>, PathRejection>,
) -> Result<Bytes, ApiError> {
    let kernel = KernelId(kernel?.0);
    let history = history_of(&api, kernel)?;
    // A kernel that has no leader can still be exported, though that export counts as short.
    let may_be_behind = !catch_up(&api, kernel).await;
    // The tail comes first: batches move from it to the files, never back.
    let tail = tail_of(&api, kernel).await?;
    let inventory = on_disk(move || history.take_stock(tail)).await?;
    Ok(Inventory { may_be_behind, ..inventory }.encode())
}

async fn file(
    State(api): Shared,
    target: Result<Path<(u32, String)>, PathRejection>,
) -> Result<Bytes, ApiError> {
    let Path((kernel, name)) = target?;
    let history = history_of(&api, KernelId(kernel))?;
    let file = on_disk(move || history.file(&name)).await?;
    file.ok_or_else(|| ApiError::not_found("the history has no such file; list it again"))
}

async fn endorse(
    State(api): Shared,
    target: Result<Path<(u32, u64, String)>, PathRejection>,
) -> Result<Json<Value>, ApiError> {
    let Path((kernel, batch, cut)) = target?;
    let (kernel, batch) = (KernelId(kernel), BatchIndex(batch));
    let cut = cut.parse().map_err(|_| ApiError::not_found("a cut is 64 hex digits"))?;
    let history = history_of(&api, kernel)?;
    let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
    let now = Time(now.as_millis() as u64);
    if !catch_up(&api, kernel).await {
        let words =
            "this node cannot tell what an export leaves out: it hears no leader, or is behind";
        return Err(ApiError::unavailable(words.to_owned()));
    }
    let tail = tail_of(&api, kernel).await?;
    match on_disk(move || history.cut_statement(tail, (batch, cut), now)).await? {
        Some(statement @ Statement::Cut { as_of, .. }) => {
            let signature = api.custody.signer.sign(&statement).to_string();
            Ok(Json(json!({"as_of": as_of, "signature": signature})))
        }
        _ => Err(ApiError::not_found(format!("this node cannot sign for batch {batch} yet"))),
    }
}

async fn key(State(api): Shared) -> Json<Value> {
    Json(json!({"node": api.custody.node, "key": api.custody.signer.key().to_string()}))
}

async fn tail_of(api: &ApiState, kernel: KernelId) -> Result<Vec<Recorded>, ApiError> {
    let tail = api.inbox.inspect(kernel, move |node| node.tail(kernel)).await;
    let words = "ask another replica: this one's latest batches are damaged in memory";
    tail.ok_or_else(|| ApiError::unavailable(words.to_owned()))
}

/// Waits until the replica here has every batch from which anyone had an answer when this was called, and says
/// whether it has. A follower learns that a batch has passed the gate only after the client does.
async fn catch_up(api: &ApiState, kernel: KernelId) -> bool {
    let deadline = Instant::now() + CATCH_UP_LIMIT;
    let read = Operation::Read(Query::Standing, Freshness::Linearizable);
    let Reply::Read(_, latest) = api.inbox.perform(kernel, read, CATCH_UP_LIMIT).await else {
        return false;
    };
    loop {
        let replicas = api.inbox.status().await;
        let replica = replicas.iter().find(|replica| replica.kernel == kernel && replica.answers);
        match replica {
            Some(replica) if replica.batch >= latest => return true,
            Some(_) if Instant::now() < deadline => sleep(CATCH_UP_PAUSE).await,
            _ => return false,
        }
    }
}

fn history_of(api: &ApiState, kernel: KernelId) -> Result<Reader, ApiError> {
    api.histories.get(kernel).ok_or_else(|| no_replica(api.me, kernel))
}

pub(super) async fn on_disk<T: Send + 'static, E: std::fmt::Display + Send + 'static>(
    read: impl FnOnce() -> Result<T, E> + Send + 'static,
) -> Result<T, ApiError> {
    let turn = READS.acquire().await;
    let read = tokio::task::spawn_blocking(move || (read(), turn).0);
    let unreadable = |error: &dyn std::fmt::Display| {
        ApiError::unavailable(format!("ask another replica: this one's history says: {error}"))
    };
    read.await.map_err(|error| unreadable(&error))?.map_err(|error| unreadable(&error))
}
