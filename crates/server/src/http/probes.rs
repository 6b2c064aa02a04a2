//! For monitors, load balancers and passers-by.

use axum::extract::State;
use axum::http::header;
use axum::response::IntoResponse;
use crank_node::ReplicaState;

use super::error::ApiError;
use super::{Phase, Shared};

/// `GET /healthz`. It does not wait for the node's thread, so it tells a busy process from a dead one.
pub async fn health() -> &'static str {
    "ok\n"
}

/// `GET /readyz`: every replica here serves, and knows its leader.
pub async fn readiness(State(door): Shared) -> Result<&'static str, ApiError> {
    if *door.phase.borrow() != Phase::Open {
        return Err(ApiError::unavailable("this node is stopping; use another"));
    }
    for replica in door.inbox.status().await {
        let why = match (replica.state, replica.leader) {
            (ReplicaState::Serving, Some(_)) => continue,
            (ReplicaState::Serving, None) => "it has no leader",
            _ => replica.reason.as_deref().unwrap_or("it is catching up"),
        };
        return Err(ApiError::unavailable(format!(
            "kernel {} is not ready: {why}",
            replica.kernel
        )));
    }
    Ok("ready\n")
}

/// `GET /metrics`
pub async fn metrics(State(door): Shared) -> impl IntoResponse {
    let replicas = door.inbox.status().await;
    let content_type = [(header::CONTENT_TYPE, "text/plain; version=0.0.4")];
    (content_type, door.metrics.render(door.settings.me, &replicas))
}

/// `GET /`
pub async fn front_page(State(door): Shared) -> String {
    format!(
        "Crankworks {}: node {} of {}\n\n\
         /openapi.json  the API and the deployed apps\n\
         /v1/cluster    nodes, kernels and replicas\n\
         /metrics       for Prometheus\n",
        env!("CARGO_PKG_VERSION"),
        door.settings.me,
        door.settings.shape(),
    )
}
