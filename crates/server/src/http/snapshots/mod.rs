//! Taking and listing snapshots.

mod cutting;

use axum::Json;
use axum::body::Body;
use axum::extract::rejection::PathRejection;
use axum::extract::{Path, State};
use axum::http::Method;
use crank_audit::SnapshotCut;
use crank_control::{Fact, Map};
use crank_kernel::{Code, Hash, Problem};
use crank_trust::Need;
use serde::Deserialize;
use serde_json::{Value, json};

use self::cutting::Terms;
use super::directives::Answered;
use super::error::ApiError;
use super::route::{Route, list_of, number, object, text};
use super::{ApiState, Author, Shared};
use crate::snapshot_notes::{
    NOTES, NOTES_BYTES_MAX, decode, last_imbalance, note, note_of_imbalance,
};

type Named = Result<Path<String>, PathRejection>;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Order {
    #[serde(default)]
    close: bool,
    #[serde(default)]
    accept_difference: bool,
    #[serde(default)]
    accept_messages: bool,
}

pub fn routes() -> Vec<Route> {
    let mut members = json!({"id": text(), "time_ms": number(), "close": {"type": "boolean"}});
    let all = object(json!({"snapshots": list_of(object(members.clone()))}));
    members["kernels"] = list_of(object(json!({"batch": number(), "hash_start": text()})));
    let order = json!({
        "type": "object",
        "properties": {
            "close": members["close"],
            "accept_difference": {"type": "boolean"},
            "accept_messages": {"type": "boolean"},
        },
        "additionalProperties": false,
    });
    vec![
        Route::post("/v1/snapshots", Need::Operate, take)
            .named("takeSnapshot", "Take a snapshot across all kernels, or close the day")
            .takes_as("application/json", order)
            .answers("Where each kernel stood.", object(members.clone())),
        Route::get("/v1/snapshots", Need::Token, list)
            .named("snapshots", "List the snapshots, as far as this node has heard")
            .answers("Oldest first.", all),
        Route::get("/v1/snapshots/{snapshot}", Need::Watch, describe)
            .named("snapshot", "One snapshot")
            .answers("Where each kernel stood.", object(members)),
        Route::new(Method::DELETE, "/v1/snapshots/{snapshot}", Need::Administer, forget)
            .named("forgetSnapshot", "Drop a snapshot from the list")
            .answers("It can no longer be read.", object(json!({"id": text()}))),
    ]
}

async fn take(State(api): Shared, by: Author, body: Body) -> Answered {
    let Order { close, accept_difference, accept_messages } = api.read_json(body).await?;
    // An id ends in this, so that a repeat finds the snapshot that the first try has taken.
    let order = postcard::to_allocvec(&(by.pass.principal(), &by.key, close)).expect("it encodes");
    let tag = format!("-{:.12}", Hash::of(&order).to_string());
    let first = |map: &Map| map.notes(NOTES).find(|it| it.0.ends_with(&tag)).and_then(decode);
    let map = api.control.amend(|_| Ok(Vec::new())).await?;
    if let Some(snapshot) = first(&map) {
        return Ok(Json(json!(snapshot)));
    }
    if map.notes(NOTES).map(|(_, note)| note.len()).sum::<usize>() >= NOTES_BYTES_MAX {
        let detail = "the list of snapshots is full; drop some with DELETE /v1/snapshots/ID";
        return Err(Problem::new(Code::Conflict, detail).into());
    }

    let terms = Terms {
        imbalance: last_imbalance(&map),
        accepts_difference: accept_difference,
        accepts_messages: accept_messages,
    };
    let cut = cutting::cut(&api, close.then_some(terms)).await?;
    let mut snapshot = SnapshotCut::new(String::new(), close, &cut.ends);
    snapshot.id = snapshot.id_start() + &tag;
    let mut facts = vec![note(&snapshot)];
    if let Some(imbalance) = cut.imbalance.filter(|it| close && Some(*it) != terms.imbalance) {
        facts.push(note_of_imbalance(Some(imbalance)));
    }
    let unless_there =
        |map: &Map| Ok(if first(map).is_none() { facts.clone() } else { Vec::new() });
    // The control kernel's history then says who has vouched for the books.
    let accepted =
        [(cut.is_in_doubt(terms), "AcceptDifference"), (cut.has_undelivered(), "AcceptMessages")];
    let accepted = accepted.into_iter().filter(|(is_needed, _)| close && *is_needed);
    let consent = Vec::from_iter(accepted.map(|(_, name)| format!("{name}({})", snapshot.id)));
    let consent = consent.join(", ");
    let consent = (!consent.is_empty()).then_some((&by, &*consent));
    let map = api.control.amend_for(consent, unless_there).await?;
    tracing::info!(close, "{} took snapshot {}", by.pass.principal(), snapshot.id);
    Ok(Json(json!(first(&map).unwrap_or(snapshot))))
}

async fn list(State(api): Shared) -> Json<Value> {
    let mut all = Vec::from_iter(api.control.map().notes(NOTES).filter_map(decode));
    all.sort_by_key(|snapshot| snapshot.time_ms);
    let brief = |it: &SnapshotCut| json!({"id": it.id, "time_ms": it.time_ms, "close": it.close});
    Json(json!({"snapshots": all.iter().map(brief).collect::<Value>()}))
}

async fn describe(State(api): Shared, id: Named) -> Answered {
    Ok(Json(json!(find(&api, &id?).await?)))
}

async fn forget(State(api): Shared, by: Author, id: Named) -> Answered {
    let id = find(&api, &id?).await?.id;
    let name = format!("{NOTES}{id}");
    let removal = |map: &Map| map.note(&name).map(|_| Fact::Note(name.clone(), None));
    let decide = |map: &Map| by.check().map(|()| Vec::from_iter(removal(map)));
    api.control.amend_for(Some((&by, &format!("ForgetSnapshot({id})"))), decide).await?;
    Ok(Json(json!({"id": id})))
}

/// Asks the control plane before it says that there is no such snapshot.
pub async fn find(api: &ApiState, id: &str) -> Result<SnapshotCut, ApiError> {
    let name = format!("{NOTES}{id}");
    let mut map = api.control.map();
    if map.note(&name).is_none() {
        map = api.control.latest().await?;
    }
    let absent = || ApiError::not_found("there is no such snapshot; /v1/snapshots lists them");
    map.note(&name).and_then(|note| decode((id, note))).ok_or_else(absent)
}
