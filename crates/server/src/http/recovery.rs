//! What `crank recover` asks of each node.
//!
//! Every order names the generation that is to follow, so one that is late or repeated cannot harm that generation.

use axum::Json;
use axum::body::Body;
use axum::extract::rejection::PathRejection;
use axum::extract::{Path, State};
use axum::http::{HeaderMap, StatusCode};
use bytes::Bytes;
use crank_kernel::{Generation, KernelId};
use crank_storage::Inventory;
use serde_json::{Value, json};

use super::error::ApiError;
use super::history::on_disk;
use super::route::{Route, number, object};
use super::{ApiState, Shared, body, relay};
use crate::generations::{Holding, NodeState};
use crank_trust::Need;

/// More than any segment or piece of a checkpoint.
const FILE_BYTES_MAX: usize = 1 << 30;

pub fn routes() -> Vec<Route> {
    let (bytes, node) = ("application/octet-stream", || object(json!({"node": number()})));
    vec![
        Route::of_node("/v1/node/recovery", Need::Administer, state)
            .named("recoveryState", "This node's generation and map, for a recovery")
            .answers_as(200, bytes, "Its state.", json!({})),
        Route::of_node("/v1/node/kernels/{kernel}/log", Need::Administer, holding)
            .named("holding", "All that this node has of a kernel, for a recovery")
            .answers_as(200, bytes, "Its log, and the list of its history.", json!({})),
        Route::of_node("/v1/node/generations/{generation}/report", Need::Administer, report)
            .named(
                "generationReport",
                "The report of a recovery whose files this node has been sent",
            )
            .answers_as(200, bytes, "The report, or nothing if any file is missing.", json!({})),
        Route::post("/v1/node/generations/{generation}/seal", Need::Administer, seal)
            .named("seal", "Stop this node's replicas for good, so that this generation can follow")
            .answers("It is sealed.", node()),
        Route::post("/v1/node/generations/{generation}/files/{*file}", Need::Administer, put)
            .named("generationFile", "Give a sealed node a file of the next generation")
            .takes_as(bytes, json!({}))
            .answers("It is saved.", node()),
        Route::post("/v1/node/generations/{generation}/install", Need::Administer, install)
            .named("install", "Have a sealed node start again in the next generation")
            .answers("That is decided.", node()),
    ]
}

async fn state(State(api): Shared) -> Bytes {
    encode(&NodeState {
        node: api.me,
        map: (*api.control.map()).clone(),
        is_sealed: api.control.generations().is_sealed(),
        is_moving_on: api.control.generations().is_moving_on(),
        store: api.settings.archiving.store.clone(),
        now_ms: crank_trust::now_ms(),
    })
}

async fn holding(
    State(api): Shared,
    kernel: Result<Path<u32>, PathRejection>,
) -> Result<Bytes, ApiError> {
    let (number, control) = (kernel?.0, api.settings.kernel.control());
    let kernel = if number == control.0 { control } else { api.kernel_numbered(number)? };
    // The log comes first: batches move from it to the files, never back.
    let (log, tail) = api
        .inbox
        .inspect(kernel, move |node| (node.remnant(kernel), trusted_tail(node, kernel)))
        .await;
    let inventory = match api.histories.get(kernel) {
        Some(history) => on_disk(move || history.take_stock(tail)).await?,
        None => Inventory::of_copy(api.settings.kernel.clone(), Vec::new(), Vec::new()),
    };
    Ok(encode(&Holding { inventory: inventory.encode(), log }))
}

/// The hashes of a replica that has halted may be wrong. Its log still has the batches.
fn trusted_tail(node: &crank_node::Node, kernel: KernelId) -> Vec<crank_node::archive::Recorded> {
    let has_halted = node
        .status()
        .iter()
        .any(|it| it.kernel == kernel && it.state == crank_node::ReplicaState::Halted);
    node.tail(kernel).filter(|_| !has_halted).unwrap_or_default()
}

async fn report(
    State(api): Shared,
    generation: Result<Path<String>, PathRejection>,
) -> Result<Bytes, ApiError> {
    let (control, generation) = (api.control.clone(), generation?.parse().ok());
    let read = move || generation.map(|it| control.generations().report_of(it)).transpose();
    Ok(on_disk(move || read().map_err(|it| crank_storage::StoreError::Failed(it.to_string())))
        .await?
        .flatten()
        .unwrap_or_default()
        .into())
}

async fn seal(
    State(api): Shared,
    generation: Result<Path<String>, PathRejection>,
    headers: HeaderMap,
) -> Result<Json<Value>, ApiError> {
    next_generation(&api, &generation?, &headers)?;
    let control = api.control.clone();
    on_disk(move || control.generations().seal()).await?;
    Ok(Json(json!({"node": api.me})))
}

async fn put(
    State(api): Shared,
    target: Result<Path<(String, String)>, PathRejection>,
    headers: HeaderMap,
    file: Body,
) -> Result<Json<Value>, ApiError> {
    let Path((generation, name)) = target?;
    let generation = next_generation(&api, &generation, &headers)?;
    let is_plain = |part: &str| {
        part.starts_with(|it: char| it.is_ascii_alphanumeric())
            && part.chars().all(|it| it.is_ascii_alphanumeric() || "-.".contains(it))
    };
    if !name.split('/').all(is_plain) || name.starts_with("before") {
        return Err(ApiError::bad_request("no generation has a file of that name"));
    }
    if !api.control.generations().is_sealed() {
        return Err(conflict("this node is not sealed; run `crank recover`"));
    }
    let (file, control) = (
        body::read(file, FILE_BYTES_MAX, api.settings.request_timeout).await?,
        api.control.clone(),
    );
    on_disk(move || control.generations().put(generation, &name, file.into())).await?;
    Ok(Json(json!({"node": api.me})))
}

async fn install(
    State(api): Shared,
    generation: Result<Path<String>, PathRejection>,
    headers: HeaderMap,
) -> Result<Json<Value>, ApiError> {
    let generation = next_generation(&api, &generation?, &headers)?;
    if !api.control.generations().is_ready_for(generation) {
        return Err(conflict("this node lacks that generation's files; run `crank recover`"));
    }
    let control = api.control.clone();
    match on_disk(move || control.generations().move_on_to(generation)).await? {
        decided if decided == generation => Ok(Json(json!({"node": api.me}))),
        other => Err(conflict(format!("another recovery has installed generation {other}"))),
    }
}

/// Reads the generation that an order names, which must be one that can follow this node's.
fn next_generation(
    api: &ApiState,
    name: &str,
    headers: &HeaderMap,
) -> Result<Generation, ApiError> {
    if let Some(other) = relay::other_node(headers, api.me)? {
        return Err(conflict(format!("send this to node {other} at its own address")));
    }
    let (named, own) = (
        name.parse::<Generation>().map_err(ApiError::bad_request)?,
        api.control.map().generation(),
    );
    match named.number.checked_sub(1) == Some(own.number) {
        true => Ok(named),
        false => {
            Err(conflict(format!("this node is in generation {own}, which {named} cannot follow")))
        }
    }
}

fn conflict(detail: impl Into<String>) -> ApiError {
    ApiError::refused(StatusCode::CONFLICT, "conflict", detail)
}

fn encode(value: &impl serde::Serialize) -> Bytes {
    postcard::to_allocvec(value).expect("it is plain data").into()
}
