//! For monitors and load balancers.

use std::time::Duration;

use axum::extract::State;
use axum::http::header;
use axum::response::IntoResponse;
use crank_control::Group;
use crank_node::{ReplicaState, ReplicaStatus};
use crank_trust::Need;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep};

use super::error::ApiError;
use super::route::{Route, text};
use super::{Door, Phase, Shared};
use crate::metrics::Scrape;

const LOOK_SPACING: Duration = Duration::from_millis(2);

pub fn routes() -> Vec<Route> {
    vec![
        Route::get("/healthz", Need::Nothing, health)
            .named("health", "Whether the process runs")
            .answers_as(200, "text/plain", "It does.", text()),
        Route::get("/readyz", Need::Nothing, readiness)
            .named("readiness", "Whether every replica here serves")
            .answers_as(200, "text/plain", "All do.", text()),
        Route::get("/metrics", Need::Watch, metrics)
            .named("metrics", "Counters, gauges and histograms")
            .answers_as(200, "text/plain", "In Prometheus's text format.", text()),
    ]
}

/// It does not wait for the node's thread, so it tells a busy process from a dead one.
async fn health() -> &'static str {
    "ok\n"
}

/// Every replica here serves, and knows its leader. Clients do not need the control kernel's, nor one
/// that is only on its way in or out.
async fn readiness(State(door): Shared) -> Result<&'static str, ApiError> {
    if *door.phase.borrow() != Phase::Open {
        return Err(ApiError::unavailable("this node is stopping; use another"));
    }
    // Anyone may ask, so all who wait share one look: the node's thread is not a stranger's to keep busy.
    static LAST: Mutex<Option<(Instant, Option<String>)>> = Mutex::const_new(None);
    let (came, mut last) = (Instant::now(), LAST.lock().await);
    if last.as_ref().is_none_or(|(began, _)| *began < came) {
        sleep(LOOK_SPACING).await;
        *last = Some((Instant::now(), obstacle(&door).await));
    }
    match last.as_ref().and_then(|(_, obstacle)| obstacle.as_ref()) {
        None => Ok("ready\n"),
        Some(_) if door.trust.is_some() => Err(ApiError::unavailable("`crank status` says why")),
        Some(obstacle) => Err(ApiError::unavailable(obstacle)),
    }
}

async fn obstacle(door: &Door) -> Option<String> {
    let map = door.control.map();
    let is_needed = |replica: &ReplicaStatus| {
        let stays =
            |group: &Group| group.wanted.contains(&door.me) && !group.joining.contains(&door.me);
        replica.kernel != map.control() && map.group(replica.kernel).is_some_and(stays)
    };
    for replica in door.inbox.status().await.into_iter().filter(is_needed) {
        let why = match (replica.state, replica.leader) {
            (ReplicaState::Serving, Some(_)) => continue,
            (ReplicaState::Serving, None) => "it has no leader",
            _ => replica.reason.as_deref().unwrap_or("it is catching up"),
        };
        return Some(format!("kernel {} is not ready: {why}", replica.kernel));
    }
    None
}

async fn metrics(State(door): Shared) -> impl IntoResponse {
    let (replicas, tally) = tokio::join!(door.inbox.status(), door.inbox.tally());
    let scrape = Scrape {
        me: door.me,
        metrics: &door.metrics,
        tally,
        replicas,
        map: &door.control.map(),
        trust: door.trust.as_deref(),
        has_shared_store: door.custody.has_shared_store(),
    };
    ([(header::CONTENT_TYPE, "text/plain; version=0.0.4")], scrape.render())
}
