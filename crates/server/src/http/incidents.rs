//! What has gone wrong inside a kernel and waits for an operator, and what an operator can do about it.

use axum::Json;
use axum::body::Body;
use axum::extract::rejection::{PathRejection, QueryRejection};
use axum::extract::{self, Path, State};
use bytes::Bytes;
use crank_abi::{Failure, FailureKind};
use crank_kernel::{
    ActorId, Answer, Command, Hash, Incident, Invocation, OpenHold, Outcome, ParkedVat, Query,
    Remedy, Repair, Vat,
};
use crank_trust::Need;
use serde::Deserialize;
use serde_json::{Value, json};

use super::directives::{
    Answered, InKernel, as_json, at_batch, describe_invocation, describe_outcome, noted,
};
use super::error::{ApiError, failure_code};
use super::route::{Route, number, object, text};
use super::{Author, Door, Shared};
use crank_json::Argument;

type Paging = Result<extract::Query<Page>, QueryRejection>;

#[derive(Deserialize)]
struct Page {
    /// The number of the last incident that was seen.
    #[serde(default)]
    after: u64,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Resolution {
    remedy: Wanted,
    /// The same key again changes nothing.
    key: Option<String>,
    #[serde(default)]
    note: String,
}

/// A [`Remedy`], as JSON has it.
#[derive(Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
enum Wanted {
    Retry,
    Discard,
    Call {
        r#type: String,
        id: String,
        method: String,
        #[serde(default)]
        args: Value,
    },
    Succeed(Value),
    Fail(String),
}

pub fn routes() -> Vec<Route> {
    let page = "Up to 100 whose number is above `after`, oldest first.";
    let listing = |name: &str| at_batch(json!({name: {"type": "array"}}));
    let call = object(json!({"type": text(), "id": text(), "method": text()}));
    let remedies = json!([
        {"enum": ["retry", "discard"]},
        object(json!({"call": call})),
        object(json!({"succeed": {}})),
        object(json!({"fail": text()})),
    ]);
    vec![
        Route::get("/v1/kernels/{kernel}/dead-letters", Need::Watch, dead_letters)
            .named("deadLetters", "Failures that had no caller to hear of them")
            .query("after", number())
            .answers(page, listing("dead_letters")),
        Route::get("/v1/kernels/{kernel}/stalled", Need::Watch, stalled)
            .named("stalled", "Tasks that failed midway")
            .query("after", number())
            .answers(page, listing("stalled")),
        Route::post("/v1/kernels/{kernel}/incidents/{incident}/resolve", Need::Operate, resolve)
            .named("resolve", "Retry, mend or close a dead letter or a stalled task")
            .parameter(
                json!({"name": "incident", "in": "path", "required": true, "schema": number()}),
            )
            .takes(noted(json!({"remedy": {"anyOf": remedies}, "key": text()}), &["remedy"]))
            .answers("It is closed, or its repairs are on their way.", at_batch(json!({}))),
        Route::get("/v1/kernels/{kernel}/parked", Need::Watch, parked)
            .named("parked", "Vats that get no cranks, because they have sent far too much")
            .answers("The vats.", listing("parked")),
        Route::get("/v1/kernels/{kernel}/recoveries", Need::Watch, recoveries)
            .named("recoveries", "What was found each time that an operator reopened a kernel")
            .answers("The recoveries, oldest first.", listing("recoveries")),
    ]
}

async fn dead_letters(State(door): Shared, kernel: InKernel, page: Paging) -> Answered {
    list(&door, kernel?.0, Query::DeadLetters { after: page?.after }).await
}

async fn stalled(State(door): Shared, kernel: InKernel, page: Paging) -> Answered {
    list(&door, kernel?.0, Query::Stalled { after: page?.after }).await
}

async fn parked(State(door): Shared, kernel: InKernel) -> Answered {
    list(&door, kernel?.0, Query::Parked).await
}

async fn recoveries(State(door): Shared, kernel: InKernel) -> Answered {
    list(&door, kernel?.0, Query::Recoveries).await
}

async fn resolve(
    State(door): Shared,
    by: Author,
    target: Result<Path<(u32, u64)>, PathRejection>,
    body: Body,
) -> Answered {
    let Resolution { remedy, key, note } = door.read_json(body).await?;
    let Path((kernel, incident)) = target?;
    if matches!(remedy, Wanted::Call { .. }) {
        // It may be any method of any actor, and passes the app's own checks: as good as deploying code.
        by.pass.meets(Need::Administer)?;
    }
    let Hash(key) = Hash::of(key.unwrap_or_else(|| json!(by.key).to_string()).as_bytes());
    let key = u64::from_le_bytes(*key.first_chunk().expect("a hash has 32 bytes"));
    let command = Command::Resolve { incident, key, remedy: remedy.try_into()? };
    door.carry_out(door.kernel_numbered(kernel)?, (&by, &note), command).await
}

async fn list(door: &Door, kernel: u32, query: Query) -> Answered {
    let incidents = |all: Vec<Incident>| all.iter().map(describe_incident).collect();
    let (answer, batch) = door.ask(door.kernel_numbered(kernel)?, query).await?;
    let (name, members): (_, Value) = match answer {
        Answer::DeadLetters(all) => ("dead_letters", incidents(all)),
        Answer::Stalled(all) => ("stalled", incidents(all)),
        Answer::Parked(all) => ("parked", all.iter().map(describe_vat).collect()),
        Answer::Recoveries(all) => ("recoveries", json!(all)),
        other => unreachable!("the answer to another question: {other:?}"),
    };
    Ok(Json(json!({"kernel": kernel, "batch": batch, name: members})))
}

impl TryFrom<Wanted> for Remedy {
    type Error = ApiError;

    fn try_from(wanted: Wanted) -> Result<Self, ApiError> {
        let cbor = |value: Value| -> Result<Bytes, ApiError> {
            Ok(Argument::parse(value.to_string().as_bytes()).map_err(ApiError::bad_json)?.0)
        };
        Ok(match wanted {
            Wanted::Retry => Self::Retry,
            Wanted::Discard => Self::Discard,
            Wanted::Call { r#type, id, method, args } => {
                let actor = ActorId::new(r#type, id);
                Self::Call(Invocation { actor, method, argument: cbor(args)? })
            }
            Wanted::Succeed(result) => Self::Decide(Outcome::Returned(cbor(result)?)),
            Wanted::Fail(why) => {
                Self::Decide(Outcome::Failed(Failure::new(FailureKind::Error, why)))
            }
        })
    }
}

fn describe_incident(incident: &Incident) -> Value {
    let all = |calls: &[Invocation]| calls.iter().map(describe_invocation).collect::<Value>();
    let repair = |Repair { principal, invocation, outcome }: &Repair| {
        let (call, ended) =
            (describe_invocation(invocation), outcome.as_ref().map(describe_outcome));
        json!({"principal": principal, "invocation": call, "ended": ended})
    };
    let changes = |hold: &OpenHold| as_json(&hold.row).and_then(|row| row.get("changes").cloned());
    json!({
        "number": incident.number,
        "delivery": incident.delivery,
        "time_ms": incident.time,
        "code": failure_code(incident.failure.kind),
        "detail": incident.failure.message,
        "invocation": incident.invocation.as_ref().map(describe_invocation),
        "sender": incident.sender.as_ref().map(ToString::to_string),
        "request": incident.request.map(|request| request.to_string()),
        "undos": all(&incident.undos),
        "failed_undos": all(&incident.failed_undos),
        "holds": incident.holds.iter().map(changes).collect::<Value>(),
        "repairs": incident.repairs.iter().map(repair).collect::<Value>(),
    })
}

fn describe_vat(ParkedVat { vat, sent, waiting }: &ParkedVat) -> Value {
    json!({"vat": Vat::nameless(*vat).name, "sent": sent, "waiting": waiting})
}
