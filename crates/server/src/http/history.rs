//! This node's own history: the hash of any batch, and the files that an export copies.

use axum::Json;
use axum::extract::rejection::PathRejection;
use axum::extract::{Path, State};
use bytes::Bytes;
use crank_kernel::{BatchIndex, KernelId};
use crank_storage::Reader;
use crank_trust::Need;
use serde_json::{Value, json};
use tokio::sync::Semaphore;

use super::cluster::no_replica;
use super::error::ApiError;
use super::route::{Route, number, object, text};
use super::{Door, Shared};

/// Reads of the disk that may be under way. Each holds a thread and a whole file.
static READS: Semaphore = Semaphore::const_new(4);

pub fn routes() -> Vec<Route> {
    let bytes = "application/octet-stream";
    vec![
        Route::get("/v1/node/kernels/{kernel}/batches/{batch}", Need::Watch, hash)
            .named("batchHash", "This node's own hash of a batch")
            .answers("The chain hash.", object(json!({"batch": number(), "hash": text()}))),
        Route::get("/v1/node/kernels/{kernel}/history", Need::Audit, inventory)
            .named("inventory", "List this node's history, for an export")
            .answers_as(200, bytes, "The inventory.", json!({})),
        Route::get("/v1/node/kernels/{kernel}/history/{*file}", Need::Audit, file)
            .named("historyFile", "One file of this node's history")
            .answers_as(200, bytes, "The file.", json!({})),
    ]
}

async fn hash(
    State(door): Shared,
    target: Result<Path<(u32, u64)>, PathRejection>,
) -> Result<Json<Value>, ApiError> {
    let Path((kernel, batch)) = target?;
    let (kernel, batch) = (KernelId(kernel), BatchIndex(batch));
    let history = history_of(&door, kernel)?;
    let hash = match door.inbox.inspect(kernel, move |node| node.hash(kernel, batch)).await {
        Some(hash) => Some(hash),
        None => on_disk(move || history.hash(batch)).await?,
    };
    let absent =
        || ApiError::not_found(format!("this node has no batch {batch} of kernel {kernel}"));
    Ok(Json(json!({"batch": batch, "hash": hash.ok_or_else(absent)?.to_string()})))
}

async fn inventory(
    State(door): Shared,
    kernel: Result<Path<u32>, PathRejection>,
) -> Result<Bytes, ApiError> {
    let kernel = KernelId(kernel?.0);
    let history = history_of(&door, kernel)?;
    // The tail comes first: batches move from it to the files, never back.
    let tail = door.inbox.inspect(kernel, move |node| node.tail(kernel)).await;
    on_disk(move || history.inventory(tail)).await
}

async fn file(
    State(door): Shared,
    target: Result<Path<(u32, String)>, PathRejection>,
) -> Result<Bytes, ApiError> {
    let Path((kernel, name)) = target?;
    let history = history_of(&door, KernelId(kernel))?;
    let file = on_disk(move || history.file(&name)).await?;
    file.ok_or_else(|| ApiError::not_found("the history has no such file; list it again"))
}

fn history_of(door: &Door, kernel: KernelId) -> Result<Reader, ApiError> {
    door.histories.get(kernel).ok_or_else(|| no_replica(door.me, kernel))
}

async fn on_disk<T: Send + 'static, E: std::fmt::Display + Send + 'static>(
    read: impl FnOnce() -> Result<T, E> + Send + 'static,
) -> Result<T, ApiError> {
    let turn = READS.acquire().await;
    let read = tokio::task::spawn_blocking(move || (read(), turn).0);
    let unreadable = |error: &dyn std::fmt::Display| {
        ApiError::unavailable(format!("ask another replica: this one's history says: {error}"))
    };
    read.await.map_err(|error| unreadable(&error))?.map_err(|error| unreadable(&error))
}
