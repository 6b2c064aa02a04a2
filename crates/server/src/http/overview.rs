//! All that the console's front page shows, in one answer.
//!
//! However many consoles are open on a node, they share one survey and one copy of its JSON.

use axum::extract::State;
use axum::http::header;
use axum::response::IntoResponse;
use bytes::Bytes;
use crank_node::NodeId;
use crank_trust::Need;
use serde_json::json;
use tokio::sync::Mutex;
use tokio::time::Instant;

use super::route::{Route, number, object};
use super::{ApiState, Shared, cluster};
use crate::pulse::Rates;
use crate::timeouts::http_overview::SHELF_LIFE;

pub fn routes() -> Vec<Route> {
    let (rate, wait) = (json!({"type": "number"}), json!({"type": ["number", "null"]}));
    let rates = object(json!({
        "calls": rate, "reads": rate, "refused": rate, "unknown": rate, "p50_ms": wait, "p99_ms": wait,
    }));
    let more = object(json!({
        "node": number(), "time_ms": number(), "shared_store": {"type": "boolean"}, "rates": rates,
    }));
    vec![
        Route::get("/v1/overview", Need::Watch, overview)
            .named("overview", "The cluster, with its throughput and waits")
            .answers("It may be a second old.", json!({"allOf": [cluster::schema(), more]})),
    ]
}

async fn overview(State(api): Shared) -> impl IntoResponse {
    static SHELF: Mutex<Option<(Instant, Bytes)>> = Mutex::const_new(None);
    let mut shelf = SHELF.lock().await;
    let json = match &*shelf {
        Some((made, json)) if made.elapsed() < SHELF_LIFE => json.clone(),
        _ => {
            let json = look(&api).await;
            shelf.insert((Instant::now(), json)).1.clone()
        }
    };
    ([(header::CONTENT_TYPE, "application/json")], json)
}

async fn look(api: &ApiState) -> Bytes {
    let survey = api.survey_all().await;
    let mut all = cluster::describe_surveyed(&survey, &api.control.map());
    for node in all["nodes"].as_array_mut().into_iter().flatten() {
        let reading = node["id"].as_u64().and_then(|id| survey.reading(NodeId(id)));
        node["rates"] = json!(reading.map(|reading| Rates::of([reading])));
    }
    all["rates"] = json!(Rates::of(survey.nodes().filter_map(|(node, _)| survey.reading(node))));
    all["node"] = json!(api.me);
    all["time_ms"] = crank_trust::now_ms().into();
    all["shared_store"] = api.settings.archiving.store.is_some().into();
    all.to_string().into()
}
