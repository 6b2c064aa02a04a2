//! Calls and reads, one to a request.

use std::sync::Arc;
use std::time::Duration;

use axum::Extension;
use axum::body::{Body, HttpBody};
use axum::extract::rejection::{PathRejection, QueryRejection};
use axum::extract::{self, Path, State};
use axum::http::{HeaderMap, header};
use axum::response::{IntoResponse, Response};
use crank_kernel::{ActorId, BatchIndex, KernelId, Key, Query, Request, RequestId};
use crank_node::{Freshness, Operation, Until};
use crank_trust::Need;
use serde::Deserialize;
use serde_json::json;
use tokio::time::Instant;

use super::answer::{Success, interpret, interpret_state, request_of, unknown_request};
use super::body::{self, JSON_BYTES_MAX};
use super::earlier_use::EarlierUse;
use super::error::ApiError;
use super::guard::{SMALL_ANSWER_BYTES, Visit};
use super::key::{GivenKey, KEY_BYTES_MAX, key_in};
use super::preferences::Preferences;
use super::route::{Route, number, shared, text};
use super::trace_context::{self, TRACEPARENT};
use super::{ApiState, Pass, Shared, first_receipt, request_scope, snapshots};
use crate::absence::Arrival;
use crate::past_reads::PastReads;
use crate::tracer::Context;
use crank_json::Argument;

pub const ANY_ACTOR: &str = "/v1/actors/{type}/{id}/{name}";
/// The statuses of `failed` and `stalled`.
pub const FAILURES: [u16; 2] = [422, 500];
/// Whoever accepts this media type gets an error in place of a 202 that they did not ask for. Generated
/// clients take any 2xx for a result, and accept every type that `/openapi.json` lists.
const RESULT_ONLY: &str = "application/vnd.crankworks.result+json";

/// `{type}/{id}/{method or view}`.
type Target = Result<Path<(String, String, String)>, PathRejection>;

/// What a client wants of one actor, in whichever form it asked.
pub struct ActorRequest {
    pub actor: ActorId,
    pub argument: Argument,
    pub action: Action,
}

pub enum Action {
    // `until_saved` gains an earlier answer. Off because that has no result. Turn it on when it is
    // enough to know that the call is saved. No gain was measured, and there is no journal entry.
    Call { method: String, key: GivenKey, until_saved: bool },
    // `min_batch` gains an answer from any replica, even one without a majority. Off because the
    // read is then not linearizable. Turn it on when an older state will do. No gain was measured,
    // and there is no journal entry.
    Read { view: String, min_batch: Option<u64> },
}

#[derive(Deserialize)]
pub struct ReadParameters {
    args: Option<String>,
    min_batch: Option<u64>,
    snapshot: Option<String>,
}

pub fn routes() -> Vec<Route> {
    let ended = "The request has ended.";
    let runs = "The request is saved, and runs.";
    let key = format!("A key of 1 to {KEY_BYTES_MAX} bytes, bare or in double quotes.");
    vec![
Route::post(ANY_ACTOR, Need::Call, call).light().named("call", "Call a method").fails_with(&FAILURES)
 .header("Idempotency-Key", &key, text())
 .parameter(json!({"name": "traceparent", "in": "header", "schema": {"type": "string"}}))
 .parameter(json!({"name": "Prefer", "in": "header", "schema": {"type": "string", "examples": ["respond-async", "wait=2"]}}))
 .takes_as("application/json", json!({}))
 .answers_as(200, RESULT_ONLY, ended, shared("Answer"))
 .answers(ended, shared("Answer")).answers_as(202, "application/json", runs, shared("Answer")),
Route::get(ANY_ACTOR, Need::Read, read).light().named("read", "Read a view").fails_with(&FAILURES)
 .parameter(json!({"name": "args", "in": "query", "content": {"application/json": {"schema": {}}}}))
 .query("min_batch", number()).query("snapshot", text()).answers("The view's result.", shared("Answer")),
Route::get("/v1/requests/{request}", Need::Call, request).light().named("request", "Ask what became of a request of one's own").fails_with(&FAILURES)
 .answers(ended, shared("Answer")).answers_as(202, "application/json", runs, shared("Answer")),
]
}

async fn call(
    State(api): Shared,
    pass: Pass,
    Extension(visit): Extension<Arc<Visit>>,
    span: Option<Extension<Context>>,
    target: Target,
    headers: HeaderMap,
    body: Body,
) -> Result<Response, ApiError> {
    let arrival = visit.arrival();
    let was_weighed = body.size_hint().exact().is_some();
    let json = body::read(body, JSON_BYTES_MAX, api.settings.request_timeout).await?;
    let came = Instant::now();
    // It may have been revoked while the body came.
    pass.check()?;
    if !was_weighed {
        pass.allowance().charge_for_body(json.len())?;
    }
    let Path((actor_type, id, method)) = target?;
    let preferences = Preferences::of(&headers, api.settings.request_timeout);
    let action = Action::Call { method, key: key_in(&headers)?, until_saved: preferences.is_async };
    let argument = argument(&json)?;
    let request = ActorRequest { actor: ActorId { actor_type, id }, argument, action };
    let answer =
        perform(&api, &pass, request, (came, arrival), preferences.wait, span.map(|it| it.0)).await;
    let request = request_of(&answer);
    let answer = match answer {
        Ok(success)
            if success.is_running() && !preferences.is_async && wants_a_result(&headers) =>
        {
            Err(success.into_running())
        }
        answer => answer,
    };
    let mut response = respond(answer, request);
    // Only for the span's sake, since an extension costs an allocation.
    if let Some(request) = request.filter(|_| headers.contains_key(TRACEPARENT)) {
        response.extensions_mut().insert(request);
    }
    Ok(response)
}

fn wants_a_result(headers: &HeaderMap) -> bool {
    let mut lists = headers.get_all(header::ACCEPT).into_iter().filter_map(|it| it.to_str().ok());
    lists.any(|list| list.contains(RESULT_ONLY))
}

async fn read(
    State(api): Shared,
    pass: Pass,
    target: Target,
    parameters: Result<extract::Query<ReadParameters>, QueryRejection>,
) -> Result<Response, ApiError> {
    let Path((actor_type, id, view)) = target?;
    let extract::Query(ReadParameters { args, min_batch, snapshot }) = parameters?;
    if min_batch.is_some() && snapshot.is_some() {
        return Err(ApiError::bad_request("give `min_batch` or `snapshot`, not both"));
    }
    let argument = argument(args.as_deref().unwrap_or_default().as_bytes())?;
    let action = Action::Read { view, min_batch };
    let request = ActorRequest { actor: ActorId { actor_type, id }, argument, action };
    let answer = match snapshot {
        Some(id) => Box::pin(read_at(&api, &pass, request, &id)).await,
        None => {
            perform(
                &api,
                &pass,
                request,
                (Instant::now(), Arrival::now()),
                api.settings.request_timeout,
                None,
            )
            .await
        }
    };
    let answer = answer.map_err(|error| match args {
        None => error.advising("bad_argument", "a view's argument goes in `?args=`, as JSON"),
        Some(_) => error,
    });
    Ok(answer.into_response())
}

/// The response to a call. A large one names its request, in case the guard must withhold it.
fn respond(answer: Result<Success, ApiError>, call: Option<RequestId>) -> Response {
    let mut response = answer.into_response();
    if let Some(call) = call.filter(|_| response.size_hint().lower() > SMALL_ANSWER_BYTES as u64) {
        response.extensions_mut().insert(call);
    }
    response
}

fn argument(json: &[u8]) -> Result<Argument, ApiError> {
    let json = body::text(json)?;
    Argument::parse(&json).map_err(|error| match json.first() {
        Some(byte) if byte.is_ascii_alphabetic() => {
            ApiError::bad_json(error).advising("bad_json", "a string needs its double quotes")
        }
        _ => ApiError::bad_json(error),
    })
}

async fn request(
    State(api): Shared,
    pass: Pass,
    request: Result<Path<String>, PathRejection>,
) -> Result<Response, ApiError> {
    let request = request?.parse::<RequestId>().ok();
    let request =
        request.filter(|it| it.kernel.0 < api.settings.kernel.kernels && it.batch > BatchIndex(0));
    let request = request.ok_or_else(unknown_request)?;
    let deadline = Instant::now() + api.settings.request_timeout;
    let operation = Operation::Read(
        Query::Request(request, pass.principal().to_owned()),
        Freshness::Linearizable,
    );
    let reply = api.inbox.perform(request.kernel, operation, api.settings.request_timeout).await;
    let answer = interpret_state(request, reply);
    if request_of(&answer).is_some() && !pass.reaches_all_of(None) {
        request_scope::check(&api, &pass, request, deadline).await?;
    }
    Ok(answer.into_response())
}

async fn perform(
    api: &ApiState,
    pass: &Pass,
    request: ActorRequest,
    (came, arrival): (Instant, Arrival),
    wait: Duration,
    span: Option<Context>,
) -> Result<Success, ApiError> {
    request.check(pass)?;
    let vats = api.catalog.vats(&request.actor.actor_type, came).await?;
    let kernel = api.kernel_of(&request.actor, vats);
    let earlier_use = request.earlier_use(api, kernel);
    let mut operation = request.into_operation(pass);
    if let Some(span) = span {
        Box::pin(trace_context::follow(api, &operation, span)).await;
    }
    if let Some(search) = earlier_use {
        Box::pin(search.settle(api, pass, &mut operation, came + wait)).await?;
    }
    // The token may have been revoked while any of that was awaited.
    pass.check()?;
    let patience = wait.saturating_sub(came.elapsed());
    let mut reply = api.inbox.perform_for(arrival, kernel, operation, patience).await;
    if first_receipt::is_missing_from(&reply) {
        reply = Box::pin(first_receipt::restore(api, pass.principal(), reply)).await;
    }
    api.metrics.reply(&reply, came.elapsed());
    pass.allowance().charge_for_refusal(&reply);
    interpret(kernel, reply).map_err(|error| {
        error.advising("unknown_method", "/openapi.json lists the methods (POST) and views (GET)")
    })
}

async fn read_at(
    api: &Arc<ApiState>,
    pass: &Pass,
    request: ActorRequest,
    snapshot: &str,
) -> Result<Success, ApiError> {
    request.check(pass)?;
    let vats = api.catalog.vats(&request.actor.actor_type, Instant::now()).await?;
    let (kernel, snapshot) =
        (api.kernel_of(&request.actor, vats), snapshots::find(api, snapshot).await?);
    let Operation::Read(query, _) = request.into_operation(pass) else {
        unreachable!("it is a read")
    };
    let reply = PastReads::read(api, pass.principal(), snapshot, kernel, query).await;
    pass.check().and_then(|()| interpret(kernel, reply))
}

impl ActorRequest {
    /// Fails unless the token allows this. A call is charged for its room in the history.
    pub fn check(&self, pass: &Pass) -> Result<(), ApiError> {
        let (need, name) = match &self.action {
            Action::Call { method, .. } => (Need::Call, method),
            Action::Read { view, .. } => (Need::Read, view),
        };
        pass.meets(need)?;
        pass.reaches(&self.actor, name)?;
        let key_bytes = match &self.action {
            Action::Call { key: GivenKey { key: Key::Text(key), .. }, .. } => key.len(),
            Action::Call { key: GivenKey { key: Key::Uuid(key), .. }, .. } => key.len(),
            Action::Read { .. } => return Ok(()),
        };
        let names = self.actor.actor_type.len() + self.actor.id.len() + name.len();
        pass.allowance().charge_for_history(key_bytes + names + self.argument.0.len())
    }

    /// The search that must come first, if this is a call that needs one.
    pub fn earlier_use(&self, api: &ApiState, kernel: KernelId) -> Option<EarlierUse> {
        let Action::Call { key, .. } = &self.action else { return None };
        EarlierUse::of(api, kernel, key)
    }

    /// What the node is to do, in the sender's name.
    pub fn into_operation(self, pass: &Pass) -> Operation {
        let Self { actor, argument: Argument(argument), action } = self;
        let principal = pass.principal().to_owned();
        match action {
            Action::Call { method, key: GivenKey { key, .. }, until_saved } => Operation::Call(
                Request::new(&principal, &key, actor.address(), &method, &argument),
                if until_saved { Until::Saved } else { Until::Finished },
            ),
            Action::Read { view, min_batch } => Operation::Read(
                Query::View { principal, actor, view, argument },
                min_batch.map(BatchIndex).map_or(Freshness::Linearizable, Freshness::AtLeast),
            ),
        }
    }
}
