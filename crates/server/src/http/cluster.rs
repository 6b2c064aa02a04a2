//! What operators see of the cluster, and what they can do to a replica.
//!
//! No node keeps track of the others. The one that is asked asks them in turn, at that moment, and
//! reports those that do not answer quickly as unreachable.

use std::collections::BTreeMap;
use std::time::Duration;

use axum::Json;
use axum::extract::rejection::PathRejection;
use axum::extract::{Path, State};
use axum::http::StatusCode;
use crank_kernel::{ActorId, Code, KernelId, Problem};
use crank_node::{Intervention, NodeId, ReplicaStatus};
use crank_trust::Need;
use futures_util::future::join_all;
use serde_json::{Value, json};
use tokio::time::Instant;

use super::error::ApiError;
use super::route::{Route, list_of, number, object, shared, text};
use super::{Door, Shared};
use crate::desk::{NodeStatus, Question, Response};

/// Clients look for a new leader here, so a paused node must not hold up the answer for long.
const SURVEY_LIMIT_MIN: Duration = Duration::from_millis(250);

/// The nodes that answered.
struct Survey(BTreeMap<NodeId, NodeStatus>);

pub fn routes() -> Vec<Route> {
    let leader = json!({"type": ["integer", "null"]});
    let url = json!({"type": ["string", "null"]});
    let node = object(json!({"id": number(), "url": url, "up": {"type": "boolean"}}));
    let replicas = list_of(shared("Replica"));
    let kernel = object(json!({"id": number(), "leader": leader, "replicas": replicas}));
    let cluster = object(json!({"nodes": list_of(node), "kernels": list_of(kernel)}));
    let home = object(json!({"vat": text(), "kernel": number(), "leader": leader}));
    let orders = json!({"enum": ["repair", "vouch", "diverge"]});
    let replica = object(json!({"node": number(), "kernel": number()}));
    vec![
        Route::get("/v1/cluster", Need::Token, describe)
            .named("cluster", "Describe nodes, kernels and replicas")
            .answers("As this node sees them now.", cluster),
        Route::get("/v1/route/{type}/{id}", Need::Token, route)
            .named("route", "Find an actor")
            .answers("Where it lives.", home),
        Route::post("/v1/nodes/{node}/kernels/{kernel}/{order}", Need::Operate, intervene)
            .named("intervene", "Act on one replica")
            .parameter(json!({"name": "order", "in": "path", "required": true, "schema": orders}))
            .answers("Its node has taken the order.", replica),
    ]
}

async fn describe(State(door): Shared) -> Json<Value> {
    let survey = Survey::of(&door, door.settings.peers.keys()).await;
    let urls = door.urls.lock().clone();
    let node = |id| json!({"id": id, "url": urls.get(id), "up": survey.0.contains_key(id)});
    let kernel = |kernel| {
        let mut group = door.placement.group(kernel).to_vec();
        group.sort();
        let replicas =
            group.iter().map(|node| describe_replica(*node, survey.replica(*node, kernel)));
        let replicas: Value = replicas.collect();
        json!({"id": kernel, "leader": survey.leader(kernel, &group), "replicas": replicas})
    };
    let nodes: Value = door.settings.peers.keys().map(node).collect();
    Json(
        json!({"nodes": nodes, "kernels": door.placement.kernels().map(kernel).collect::<Value>()}),
    )
}

async fn route(
    State(door): Shared,
    actor: Result<Path<(String, String)>, PathRejection>,
) -> Result<Json<Value>, ApiError> {
    let Path((actor_type, id)) = actor?;
    let vats = door.catalog.vats(&actor_type, Instant::now()).await?;
    let actor = ActorId { actor_type, id };
    let kernel = door.kernel_of(&actor, vats);
    let group = door.placement.group(kernel);
    let leader = if group.contains(&door.settings.me) {
        door.inbox.inspect(kernel, move |node| node.leader(kernel)).await
    } else {
        Survey::of(&door, group).await.leader(kernel, group)
    };
    Ok(Json(json!({"vat": vats.vat_name(actor.address()), "kernel": kernel, "leader": leader})))
}

async fn intervene(
    State(door): Shared,
    target: Result<Path<(u64, u32, String)>, PathRejection>,
) -> Result<Json<Value>, ApiError> {
    let Path((node, kernel, intervention)) = target?;
    let (node, kernel) = (NodeId(node), KernelId(kernel));
    let intervention = match intervention.as_str() {
        "repair" => Intervention::Repair,
        "vouch" => Intervention::Vouch,
        "diverge" => Intervention::Diverge,
        _ => return Err(ApiError::not_found("the interventions are repair, vouch and diverge")),
    };
    if !door.placement.group(kernel).contains(&node) {
        return Err(no_replica(node, kernel));
    }
    let question = Question::Intervene(kernel, intervention);
    match door.peers.ask(node, question, door.settings.request_timeout / 4).await {
        Some(Response::Done) => Ok(Json(json!({"node": node, "kernel": kernel}))),
        Some(Response::FaultsNotAllowed) => {
            let detail = format!("node {node} does not run with --allow-faults");
            Err(ApiError::refused(StatusCode::FORBIDDEN, "faults_not_allowed", detail))
        }
        Some(Response::NotHalted) => {
            let detail =
                format!("kernel {kernel} has not halted on node {node}: nothing to repair");
            Err(ApiError::refused(StatusCode::CONFLICT, "not_halted", detail))
        }
        Some(Response::LeftOut) => {
            let detail = format!(
                "kernel {kernel} was reopened without node {node}; stop that node, move its data \
                 folder away and start it again"
            );
            Err(ApiError::refused(StatusCode::CONFLICT, "left_out", detail))
        }
        Some(Response::Status(_)) | None => {
            let detail = format!("node {node} did not answer; see whether it is up");
            Err(ApiError::unknown(Problem::new(Code::Timeout, detail)))
        }
    }
}

pub fn no_replica(node: NodeId, kernel: KernelId) -> ApiError {
    let detail =
        format!("node {node} has no replica of kernel {kernel}; /v1/cluster says which do");
    ApiError::refused(StatusCode::NOT_FOUND, "no_replica", detail)
}

fn describe_replica(node: NodeId, replica: Option<&ReplicaStatus>) -> Value {
    let Some(replica) = replica else {
        return json!({"node": node, "state": "unreachable", "batch": null, "hash": null});
    };
    json!({
        "node": node,
        "state": replica.state,
        "batch": replica.batch,
        "hash": replica.hash.to_string(),
        "reason": replica.reason,
        "answers": replica.answers,
        "diverged_at": replica.diverged_at,
        "term": replica.term,
        "committed": replica.committed,
        "checkpoint": replica.checkpoint,
        "history": replica.history,
    })
}

impl Survey {
    async fn of(door: &Door, nodes: impl IntoIterator<Item = &NodeId>) -> Self {
        // A cluster whose nodes are far apart has been given a longer election timeout.
        let patience = SURVEY_LIMIT_MIN.max(door.settings.timing.election / 4);
        let ask = |&node| async move {
            match door.peers.ask(node, Question::Status, patience).await? {
                Response::Status(status) => Some((node, status)),
                _ => None,
            }
        };
        let asked: Vec<_> = nodes.into_iter().map(ask).collect();
        let survey = Self(join_all(asked).await.into_iter().flatten().collect());
        door.urls.lock().extend(survey.0.iter().map(|(&node, status)| (node, status.url.clone())));
        survey
    }

    fn replica(&self, node: NodeId, kernel: KernelId) -> Option<&ReplicaStatus> {
        self.0.get(&node)?.replica(kernel)
    }

    /// The replica that itself claims the lead, in the latest term that any has reached.
    fn leader(&self, kernel: KernelId, group: &[NodeId]) -> Option<NodeId> {
        let replicas = group.iter().filter_map(|&node| Some((node, self.replica(node, kernel)?)));
        let claims = replicas.map(|(node, it)| (it.term, it.leader.filter(|&id| id == node)));
        claims.max()?.1
    }
}
