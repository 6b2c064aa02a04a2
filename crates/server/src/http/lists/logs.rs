//! What actors have logged lately. A cursor names the last batch that was read of each kernel.

use axum::Json;
use axum::extract::State;
use crank_kernel::{Answer, BatchIndex, KernelId, LogFilter, LogLine, Query};
use crank_trust::Need;
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::time::Instant;

use super::{Given, ask_all, read_cursor, write_cursor};
use crate::http::directives::Answered;
use crate::http::route::{Route, list_of, number, object, text};
use crate::http::{Pass, Shared};

#[derive(Deserialize)]
struct Parameters {
    #[serde(rename = "type")]
    actor_type: Option<String>,
    id: Option<String>,
    after: Option<String>,
}

pub fn route() -> Route {
    let line = object(json!({
        "time_ms": number(), "delivery": text(), "actor": text(), "text": text(),
        "level": {"enum": ["debug", "info", "warn", "error"]},
    }));
    let page = json!({
        "lines": list_of(line), "next": text(), "gap": {"type": "boolean"},
        "silent_kernels": list_of(number()),
    });
    Route::get("/v1/logs", Need::Audit, list)
        .named("logs", "The lines that actors have logged lately")
        .query("type", text())
        .query("id", text())
        .query("after", text())
        .answers("Oldest first. To follow, ask again with `next` as `after`.", object(page))
}

async fn list(State(api): Shared, pass: Pass, given: Given<Parameters>) -> Answered {
    let Parameters { actor_type, id, after } = given?.0;
    if let Some(actor_type) = &actor_type {
        api.catalog.vats(actor_type, Instant::now()).await?;
    }
    let kernels = api.settings.kernel.kernels as usize;
    let mut read = after.as_ref().map_or(Ok(vec![0; kernels]), |it| read_cursor(it, kernels))?;
    let begun = read.clone();
    let filter = |KernelId(kernel)| {
        let after = BatchIndex(begun[kernel as usize]);
        Query::Logs(LogFilter { after, actor_type: actor_type.clone(), id: id.clone() })
    };
    let (mut lines, mut has_gap, mut silent) = (Vec::new(), false, Vec::new());
    let take = |KernelId(kernel), answer| match answer {
        Ok((Answer::Logs(page), BatchIndex(batch))) => {
            lines.extend(page.lines);
            has_gap |= page.has_gap;
            read[kernel as usize] = batch;
        }
        _ => silent.push(kernel),
    };
    ask_all((&api, &pass), filter, take).await?;
    silent.sort_unstable();
    lines.sort_by_key(|line| (line.time, line.delivery.kernel));
    Ok(Json(json!({
        "lines": lines.iter().map(describe).collect::<Value>(), "next": write_cursor(&read),
        "gap": has_gap, "silent_kernels": silent,
    })))
}

fn describe(LogLine { delivery, time, actor, level, text }: &LogLine) -> Value {
    json!({
        "time_ms": time, "delivery": delivery.to_string(), "actor": actor.to_string(),
        "level": format!("{level:?}").to_lowercase(), "text": text,
    })
}
