//! Cancelling a running request.

use axum::Json;
use axum::body::Body;
use axum::extract::rejection::PathRejection;
use axum::extract::{Path, State};
use crank_kernel::{Answer, Code, Command, Problem, Query, RequestId, RequestState};
use crank_trust::Need;
use serde::Deserialize;
use serde_json::json;

use super::answer::{turned_away, unknown_request};
use super::directives::{Answered, at_batch, noted};
use super::error::ApiError;
use super::route::{Route, text};
use super::{ApiState, Author, Pass, Shared};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Noted {
    #[serde(default)]
    note: String,
}

pub fn routes() -> Vec<Route> {
    let route = Route::post("/v1/requests/{request}/cancel", Need::Cancel, cancel)
        .named("cancel", "Cancel a running request. A client can cancel only its own")
        .header("Idempotency-Key", "A cancel that was too late stays so under its key.", text())
        .takes_as("application/json", noted(json!({}), &[]))
        .fails_with(&[500])
        .answers(
            "It has ended as `cancelled`, and left no effect.",
            at_batch(json!({"request": text()})),
        );
    vec![route]
}

async fn cancel(
    State(api): Shared,
    by: Author,
    request: Result<Path<String>, PathRejection>,
    body: Body,
) -> Answered {
    let request = request?.parse::<RequestId>().ok();
    let request = request.filter(|request| request.kernel.0 < api.settings.kernel.kernels);
    let request = request.ok_or_else(unknown_request)?;
    let Noted { note } = api.read_json(body).await?;
    let owner = by.pass.meets(Need::Operate).is_err().then(|| by.pass.principal().to_owned());
    if owner.is_some() {
        check_scope(&api, &by.pass, request).await?;
        by.pass.allowance().charge_for_history(size_of::<RequestId>() + note.len())?;
    }
    let cancelled = api.direct(request.kernel, (&by, &note), Command::Cancel { request, owner });
    let batch = cancelled.await.map_err(turned_away)?;
    Ok(Json(json!({"request": request.to_string(), "kernel": request.kernel, "batch": batch})))
}

/// Fails unless a client's token could have made the request, or that has ended.
async fn check_scope(api: &ApiState, pass: &Pass, request: RequestId) -> Result<(), ApiError> {
    match api.ask(request.kernel, Query::Handler(request, pass.principal().into())).await?.0 {
        Answer::Handler(actor, method) => pass.reaches(&actor, &method),
        Answer::Request(RequestState::Finished(_)) => Ok(()),
        Answer::Request(RequestState::Absent) => Err(unknown_request()),
        _ => {
            let detail =
                "it was forwarded before `crank upgrade`, so only an operator can cancel it";
            Err(Problem::new(Code::Forbidden, detail).into())
        }
    }
}
