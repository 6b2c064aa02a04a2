//! What has gone wrong inside a kernel and waits for an operator, and what an operator can do about it.

use std::collections::BTreeMap;

use axum::Json;
use axum::body::Body;
use axum::extract::rejection::{PathRejection, QueryRejection};
use axum::extract::{self, Path, State};
use bytes::Bytes;
use crank_abi::{Failure, FailureKind};
use crank_kernel::{
    ActorId, Answer, Code, Command, Hash, Incident, Invocation, OpenHold, Outcome, ParkedVat,
    Problem, Query, Remedy, Repair, Vat,
};
use crank_node::Reply;
use crank_trust::Need;
use serde::{Deserialize, Serialize};
use serde_json::value::{RawValue, to_raw_value};
use serde_json::{Value, json};

use super::answer::turned_away;
use super::directives::{Answered, InKernel, as_json, at_batch, describe_outcome, noted};
use super::error::{ApiError, failure_code};
use super::route::{Route, number, object, text};
use super::{ApiState, Author, Shared};
use crank_json::{Argument, write_lossy_json};

/// An object whose members are kept as text. As trees of values, arguments would take thirty times their size.
type Members = BTreeMap<&'static str, Box<RawValue>>;
type Listed = Result<Json<Members>, ApiError>;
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
    accept_repeat: bool,
    #[serde(default)]
    note: String,
}

/// A [`Remedy`], as JSON has it.
#[derive(Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
enum Wanted {
    Retry,
    Discard,
    Call { r#type: String, id: String, method: String, args: Option<Box<RawValue>> },
    Succeed(Box<RawValue>),
    Fail(String),
}

pub fn routes() -> Vec<Route> {
    let page = "Up to 100, or 2 MiB, of those whose number is above `after`, oldest first.";
    let listing = |name: &str| at_batch(json!({name: {"type": "array"}}));
    let call = object(json!({"type": text(), "id": text(), "method": text()}));
    let remedies = json!([
        {"enum": ["retry", "discard"]},
        object(json!({"call": call})),
        object(json!({"succeed": {}})),
        object(json!({"fail": text()})),
    ]);
    let resolution =
        json!({"remedy": {"anyOf": remedies}, "key": text(), "accept_repeat": {"type": "boolean"}});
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
            .takes(noted(resolution, &["remedy"]))
            .answers("It is closed, or its repairs are on their way.", at_batch(json!({}))),
        Route::get("/v1/kernels/{kernel}/parked", Need::Watch, parked)
            .named("parked", "Vats that get no cranks, because they have sent far too much")
            .answers("The vats.", listing("parked")),
    ]
}

async fn dead_letters(State(api): Shared, kernel: InKernel, page: Paging) -> Listed {
    list(&api, kernel?.0, Query::DeadLetters { after: page?.after }).await
}

async fn stalled(State(api): Shared, kernel: InKernel, page: Paging) -> Listed {
    list(&api, kernel?.0, Query::Stalled { after: page?.after }).await
}

async fn parked(State(api): Shared, kernel: InKernel) -> Listed {
    list(&api, kernel?.0, Query::Parked).await
}

async fn resolve(
    State(api): Shared,
    by: Author,
    target: Result<Path<(u32, u64)>, PathRejection>,
    body: Body,
) -> Answered {
    let Resolution { remedy, key, accept_repeat, note } = api.read_json(body).await?;
    let Path((kernel, incident)) = target?;
    if matches!(remedy, Wanted::Call { .. }) {
        // It may be any method of any actor, and passes the app's own checks: as good as deploying code.
        by.pass.meets(Need::Administer)?;
    }
    if key.as_deref() == Some("") {
        return Err(ApiError::bad_request("a key may not be empty"));
    }
    let Hash(key) = Hash::of(key.unwrap_or_else(|| json!(by.key).to_string()).as_bytes());
    let key = u64::from_le_bytes(*key.first_chunk().expect("a hash has 32 bytes"));
    let command = Command::Resolve { incident, key, remedy: remedy.try_into()?, accept_repeat };
    let kernel = api.kernel_numbered(kernel)?;
    match api.direct(kernel, (&by, &note), command).await {
        Ok(batch) => Ok(Json(json!({"kernel": kernel, "batch": batch}))),
        Err(Reply::Refused(Problem { code: Code::MayRepeat, detail })) => {
            let detail = format!(
                "{detail}. Calls to the outside leave no trace here, so compare the outside's \
                 records. To make the repair all the same, send it again with `accept_repeat` \
                 (`--accept-repeat`)",
            );
            Err(Problem::new(Code::MayRepeat, detail).into())
        }
        Err(other) => Err(turned_away(other)),
    }
}

async fn list(api: &ApiState, kernel: u32, query: Query) -> Listed {
    let incidents = |all: Vec<Incident>| raw(Vec::from_iter(all.iter().map(describe_incident)));
    let (answer, batch) = api.ask(api.kernel_numbered(kernel)?, query).await?;
    let members = match answer {
        Answer::DeadLetters(all) => ("dead_letters", incidents(all)),
        Answer::Stalled(all) => ("stalled", incidents(all)),
        Answer::Parked(all) => ("parked", raw(Value::from_iter(all.iter().map(describe_vat)))),
        other => unreachable!("the answer to another question: {other:?}"),
    };
    Ok(Json(Members::from([("kernel", raw(kernel)), ("batch", raw(batch)), members])))
}

impl TryFrom<Wanted> for Remedy {
    type Error = ApiError;

    fn try_from(wanted: Wanted) -> Result<Self, ApiError> {
        let cbor = |value: &RawValue| -> Result<Bytes, ApiError> {
            Ok(Argument::parse(value.get().as_bytes()).map_err(ApiError::bad_json)?.0)
        };
        Ok(match wanted {
            Wanted::Retry => Self::Retry,
            Wanted::Discard => Self::Discard,
            Wanted::Call { r#type, id, method, args } => {
                let actor = ActorId::new(r#type, id);
                Self::Call(Invocation {
                    actor,
                    method,
                    argument: cbor(args.as_deref().unwrap_or(RawValue::NULL))?,
                })
            }
            Wanted::Succeed(result) => Self::Decide(Outcome::Returned(cbor(&result)?)),
            Wanted::Fail(why) => {
                Self::Decide(Outcome::Failed(Failure::new(FailureKind::Error, why)))
            }
        })
    }
}

fn describe_incident(incident: &Incident) -> Members {
    let all = |calls: &[Invocation]| raw(Vec::from_iter(calls.iter().map(describe_call)));
    let repair = |Repair { principal, invocation, outcome, .. }: &Repair| {
        Members::from([
            ("principal", raw(principal)),
            ("invocation", raw(describe_call(invocation))),
            ("ended", raw(outcome.as_ref().map(describe_outcome))),
        ])
    };
    let changes = |hold: &OpenHold| as_json(&hold.row).and_then(|row| row.get("changes").cloned());
    Members::from([
        ("number", raw(incident.number)),
        ("delivery", raw(incident.delivery)),
        ("time_ms", raw(incident.time)),
        ("code", raw(failure_code(incident.failure.kind))),
        ("detail", raw(&incident.failure.message)),
        ("invocation", raw(incident.invocation.as_ref().map(describe_call))),
        ("sender", raw(incident.sender.as_ref().map(ToString::to_string))),
        ("request", raw(incident.request.map(|request| request.to_string()))),
        ("undos", all(&incident.undos)),
        ("failed_undos", all(&incident.failed_undos)),
        ("unsent_undos", all(if incident.has_unsent_undos { &incident.undos } else { &[] })),
        ("holds", raw(Vec::from_iter(incident.holds.iter().map(changes)))),
        ("repairs", raw(Vec::from_iter(incident.repairs.iter().map(repair)))),
        ("withheld", raw(incident.withheld())),
        ("dropped", raw(incident.dropped)),
    ])
}

/// It has no `args` if JSON cannot hold them, or if they were not kept.
fn describe_call(Invocation { actor, method, argument }: &Invocation) -> Members {
    let mut text = Vec::new();
    let args =
        write_lossy_json(&mut text, argument).ok().and_then(|()| String::from_utf8(text).ok());
    let args = args.and_then(|args| RawValue::from_string(args).ok()).map(|args| ("args", args));
    let names = [("type", &actor.actor_type), ("id", &actor.id), ("method", method)];
    names.into_iter().map(|(member, name)| (member, raw(name))).chain(args).collect()
}

fn raw(value: impl Serialize) -> Box<RawValue> {
    to_raw_value(&value).expect("JSON can hold it")
}

fn describe_vat(ParkedVat { vat, sent, waiting }: &ParkedVat) -> Value {
    json!({"vat": Vat::nameless(*vat).name, "sent": sent, "waiting": waiting})
}
