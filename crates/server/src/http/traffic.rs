//! A kernel's hottest vats, longest lanes and fullest streams.

use axum::Json;
use axum::extract::rejection::QueryRejection;
use axum::extract::{self, State};
use crank_kernel::{Answer, HotVat, LongLane, Query, Traffic};
use crank_trust::Need;
use serde::Deserialize;
use serde_json::{Value, json};

use super::Shared;
use super::directives::{Answered, InKernel, at_batch};
use super::route::{Route, list_of, number, object, text};

const USUAL_LENGTH: u16 = 10;
const LENGTH_MAX: u16 = 1000;

#[derive(Deserialize)]
struct Length {
    most: Option<u16>,
}

pub fn routes() -> Vec<Route> {
    let each = |members| list_of(object(members));
    let members = json!({
        "since_ms": number(), "until_ms": number(), "fuel": number(),
        "vats": each(json!({"vat": text(), "fuel": number(), "deliveries": number(), "backlog": number()})),
        "lanes": each(json!({"from": text(), "to": text(), "to_kernel": number(), "messages": number()})),
        "streams": each(json!({"peer": number(), "unacknowledged": number(), "waiting": number()})),
    });
    vec![
        Route::get("/v1/kernels/{kernel}/traffic", Need::Watch, traffic)
            .named("traffic", "A kernel's hottest vats, longest lanes and fullest streams")
            .query("most", json!({"type": "integer", "minimum": 0, "maximum": LENGTH_MAX}))
            .answers("Each list has the most first.", at_batch(members)),
    ]
}

async fn traffic(
    State(api): Shared,
    kernel: InKernel,
    length: Result<extract::Query<Length>, QueryRejection>,
) -> Answered {
    let kernel = api.kernel_numbered(kernel?.0)?;
    let most = length?.most.unwrap_or(USUAL_LENGTH).min(LENGTH_MAX);
    let (answer, batch) = api.ask(kernel, Query::Traffic { most }).await?;
    let Answer::Traffic(Traffic { since, until, fuel, vats, lanes, streams }) = answer else {
        unreachable!("the answer to another question: {answer:?}")
    };
    let vat = |HotVat { vat, fuel, deliveries, backlog }| json!({"vat": vat.name, "fuel": fuel, "deliveries": deliveries, "backlog": backlog});
    let lane = |LongLane { from, to, kernel, messages }| json!({"from": from, "to": to.name, "to_kernel": kernel, "messages": messages});
    Ok(Json(json!({
        "kernel": kernel, "batch": batch, "since_ms": since, "until_ms": until, "fuel": fuel,
        "vats": vats.into_iter().map(vat).collect::<Value>(),
        "lanes": lanes.into_iter().map(lane).collect::<Value>(),
        "streams": streams,
    })))
}
