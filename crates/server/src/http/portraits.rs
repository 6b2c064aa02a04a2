//! Looking into one actor: its state as it is stored, its waiting tasks and its timers.

use std::fmt::Write;

use axum::Json;
use axum::extract::rejection::{PathRejection, QueryRejection};
use axum::extract::{self, Path, State};
use crank_abi::{branch_id, home_id};
use crank_audit::read_key;
use crank_kernel::{
    ActorId, Answer, BatchIndex, Framing, KernelId, MapPage, Portrait, Query, Shaped, Subject,
    WaitingTask,
};
use crank_trust::Need;
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::time::Instant;

use super::directives::{Answered, as_json, at_batch, describe_invocation};
use super::error::ApiError;
use super::route::{Route, list_of, number, object, text};
use super::{ApiState, Shared};

const USUAL_LENGTH: u16 = 20;
const LENGTH_MAX: u16 = 1000;

#[derive(Deserialize)]
struct Wanted {
    map: Option<String>,
    /// The `next` of the page before.
    #[serde(default)]
    from: String,
    most: Option<u16>,
}

pub fn routes() -> Vec<Route> {
    let rows = list_of(object(json!({"key": {}, "shape": number(), "value": {}})));
    let members = json!({
        "vat": text(),
        "branches": list_of(text()),
        "branch_of": {"type": ["string", "null"]},
        "root": {"type": ["object", "null"]},
        "maps": list_of(object(json!({"name": text(), "rows": rows, "next": {"type": ["string", "null"]}}))),
        "tasks": list_of(json!({"type": "object"})),
        "task_count": number(),
        "timers": list_of(json!({"type": "object"})),
    });
    vec![
        Route::get("/v1/state/{type}/{id}", Need::Audit, portray)
            .named("actorPortrait", "An actor's stored state, waiting tasks and timers")
            .query("map", text())
            .query("from", json!({"type": "string", "pattern": "^([0-9a-f]{2})*$"}))
            .query("most", json!({"type": "integer", "minimum": 0, "maximum": LENGTH_MAX}))
            .answers("Values are as they are stored, each with its shape.", at_batch(members)),
    ]
}

async fn portray(
    State(api): Shared,
    actor: Result<Path<(String, String)>, PathRejection>,
    wanted: Result<extract::Query<Wanted>, QueryRejection>,
) -> Answered {
    let (Path((actor_type, id)), extract::Query(Wanted { map, from, most })) = (actor?, wanted?);
    let byte = |pair| u8::from_str_radix(str::from_utf8(pair).ok()?, 16).ok();
    let from: Option<_> = from.as_bytes().chunks(2).map(byte).collect();
    let from = from.ok_or_else(|| ApiError::bad_request("`from` is the `next` of a map's page"))?;
    let most = most.unwrap_or(USUAL_LENGTH).min(LENGTH_MAX);
    let (actor, framing) = (ActorId { actor_type, id }, Framing { map: map.zip(Some(from)), most });

    let kernel = api.kernel_of(&actor, api.catalog.vats(&actor.actor_type, Instant::now()).await?);
    let (portrait, batch) = ask(&api, kernel, &actor, framing).await?;
    let name = |id: &str| format!("{}/{id}", actor.actor_type);
    let kernels = 0..portrait.branches.min(api.settings.kernel.kernels);
    let branches: Vec<_> = kernels.map(|kernel| name(&branch_id(&actor.id, kernel))).collect();
    let branch_of = Some(home_id(&actor.id)).filter(|home| *home != actor.id).map(name);
    let timers = portrait.timers.iter().map(|(due, invocation)| {
        json!({"due_ms": due, "invocation": invocation.as_ref().map(describe_invocation)})
    });
    Ok(Json(json!({
        "kernel": kernel, "batch": batch, "vat": portrait.vat.name,
        "branches": branches, "branch_of": branch_of,
        "root": portrait.root.as_ref().map(describe_value),
        "maps": portrait.maps.iter().map(describe_page).collect::<Value>(),
        "tasks": portrait.tasks.iter().map(describe_task).collect::<Value>(),
        "task_count": portrait.task_count,
        "timers": timers.collect::<Value>(),
    })))
}

async fn ask(
    api: &ApiState,
    kernel: KernelId,
    actor: &ActorId,
    framing: Framing,
) -> Result<(Box<Portrait>, BatchIndex), ApiError> {
    api.await_commits(kernel, Subject::Actor(actor.clone())).await?;
    match api.ask(kernel, Query::Actor(actor.clone(), framing)).await? {
        (Answer::Actor(portrait), batch) => Ok((portrait, batch)),
        other => unreachable!("the answer to another question: {other:?}"),
    }
}

fn describe_value((shape, value): &Shaped) -> Value {
    json!({"shape": shape, "value": as_json(value)})
}

fn describe_page(MapPage { map, rows, more }: &MapPage) -> Value {
    let schema = serde_json::from_str(&map.key_schema).unwrap_or_default();
    let described = rows.iter().map(|(key, value)| {
        let mut row = describe_value(value);
        row["key"] = json!(read_key(&schema, key));
        row
    });
    // The first key after another is that one and a zero.
    let after_last = rows.last().into_iter().flat_map(|(key, _)| key.iter().chain(&[0]));
    let mut next = String::new();
    after_last.for_each(|byte| _ = write!(next, "{byte:02x}"));
    json!({"name": map.name, "rows": described.collect::<Value>(), "next": more.then_some(next)})
}

fn describe_task(WaitingTask { invocation, module, calls, wakes, undos }: &WaitingTask) -> Value {
    json!({
        "invocation": describe_invocation(invocation), "module": module.map(|it| it.to_string()),
        "calls": calls, "wakes_ms": wakes, "undos": undos,
    })
}
