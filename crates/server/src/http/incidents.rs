//! What has gone wrong inside a kernel with no client there to hear of it, and waits for an operator.

use axum::Json;
use axum::extract::rejection::{PathRejection, QueryRejection};
use axum::extract::{self, Path, State};
use crank_abi::VatId;
use crank_kernel::{Answer, Command, Incident, Invocation, KernelId, ParkedVat, Query};
use crank_node::{Freshness, Operation, Reply};
use crank_trust::Need;
use serde::Deserialize;
use serde_json::{Value, json};

use super::answer::turned_away;
use super::error::{ApiError, failure_code};
use super::route::{Route, number, object};
use super::{Door, Shared};
use crank_json::write_json;

type Kernel = Result<Path<u32>, PathRejection>;
type Paging = Result<extract::Query<Page>, QueryRejection>;
type Listed = Result<Json<Value>, ApiError>;

#[derive(Deserialize)]
pub struct Page {
    /// The number of the last incident that was seen.
    #[serde(default)]
    after: u64,
}

pub fn routes() -> Vec<Route> {
    let at_batch = || object(json!({"kernel": number(), "batch": number()}));
    let page = "Up to 100 whose number is above `after`, oldest first.";
    vec![
        Route::get("/v1/kernels/{kernel}/dead-letters", Need::Watch, dead_letters)
            .named("deadLetters", "Failures that had no caller to hear of them")
            .query("after", number())
            .answers(page, at_batch()),
        Route::get("/v1/kernels/{kernel}/stalled", Need::Watch, stalled)
            .named("stalled", "Tasks that failed midway")
            .query("after", number())
            .answers(page, at_batch()),
        Route::get("/v1/kernels/{kernel}/parked", Need::Watch, parked)
            .named("parked", "Vats that get no cranks, because they have sent far too much")
            .answers("The vats.", at_batch()),
        Route::post("/v1/kernels/{kernel}/parked/{vat}/unpark", Need::Operate, unpark)
            .named("unpark", "Let a parked vat run again")
            .answers("It is not parked, as of the batch that is named.", at_batch()),
        Route::get("/v1/kernels/{kernel}/recoveries", Need::Watch, recoveries)
            .named("recoveries", "What was found each time that an operator reopened a kernel")
            .answers("The recoveries, oldest first.", at_batch()),
    ]
}

async fn dead_letters(State(door): Shared, kernel: Kernel, page: Paging) -> Listed {
    list(&door, kernel?.0, Query::DeadLetters { after: page?.after }).await
}

async fn stalled(State(door): Shared, kernel: Kernel, page: Paging) -> Listed {
    list(&door, kernel?.0, Query::Stalled { after: page?.after }).await
}

async fn parked(State(door): Shared, kernel: Kernel) -> Listed {
    list(&door, kernel?.0, Query::Parked).await
}

async fn recoveries(State(door): Shared, kernel: Kernel) -> Listed {
    list(&door, kernel?.0, Query::Recoveries).await
}

async fn unpark(
    State(door): Shared,
    target: Result<Path<(u32, String)>, PathRejection>,
) -> Result<Json<Value>, ApiError> {
    let Path((kernel, vat)) = target?;
    let misnamed = |_| ApiError::bad_request("name the vat as the list of parked vats does");
    let vat = VatId(u64::from_str_radix(&vat, 16).map_err(misnamed)?);
    match perform(&door, kernel, Operation::Command(Command::Unpark { vat })).await? {
        Reply::Done(batch) => Ok(Json(json!({"kernel": kernel, "batch": batch}))),
        other => Err(turned_away(other)),
    }
}

async fn list(door: &Door, kernel: u32, query: Query) -> Listed {
    let incidents = |all: Vec<Incident>| all.iter().map(describe_incident).collect();
    let reply = perform(door, kernel, Operation::Read(query, Freshness::Linearizable)).await?;
    let (name, members, batch): (_, Value, _) = match reply {
        Reply::Read(Answer::DeadLetters(all), batch) => ("dead_letters", incidents(all), batch),
        Reply::Read(Answer::Stalled(all), batch) => ("stalled", incidents(all), batch),
        Reply::Read(Answer::Parked(all), batch) => {
            ("parked", all.iter().map(describe_vat).collect(), batch)
        }
        Reply::Read(Answer::Recoveries(all), batch) => ("recoveries", json!(all), batch),
        other => return Err(turned_away(other)),
    };
    Ok(Json(json!({"kernel": kernel, "batch": batch, name: members})))
}

async fn perform(door: &Door, kernel: u32, operation: Operation) -> Result<Reply, ApiError> {
    let kernel = KernelId(kernel);
    if door.placement.group(kernel).is_empty() {
        return Err(ApiError::not_found(format!("there is no kernel {kernel}")));
    }
    Ok(door.inbox.perform(kernel, operation, door.settings.request_timeout).await)
}

fn describe_incident(incident: &Incident) -> Value {
    json!({
        "number": incident.number,
        "delivery": incident.delivery,
        "time_ms": incident.time,
        "code": failure_code(incident.failure.kind),
        "detail": incident.failure.message,
        "invocation": incident.invocation.as_ref().map(describe_invocation),
        "undos": incident.undos.iter().map(describe_invocation).collect::<Value>(),
    })
}

/// An argument that was too large to keep, or that JSON cannot hold, is left out.
fn describe_invocation(Invocation { actor, method, argument }: &Invocation) -> Value {
    let mut described = json!({"type": actor.actor_type, "id": actor.id, "method": method});
    let mut text = Vec::new();
    if write_json(&mut text, argument).is_ok()
        && let Ok(args) = serde_json::from_slice(&text)
    {
        described["args"] = args;
    }
    described
}

/// A vat's id is text, since not every client can hold 64 bits in a number.
fn describe_vat(ParkedVat { vat, sent, waiting }: &ParkedVat) -> Value {
    json!({"vat": format!("{:016x}", vat.0), "sent": sent, "waiting": waiting})
}
