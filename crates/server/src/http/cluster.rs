//! What operators see of the cluster, and what they can do to a replica.
//!
//! The node that is asked [surveys](crate::cluster::survey) the others at that moment, and reports those that do
//! not answer quickly as unreachable. None of this needs the control plane.

use std::collections::BTreeSet;
use std::time::Duration;

use axum::Json;
use axum::extract::rejection::PathRejection;
use axum::extract::{Path, State};
use axum::http::StatusCode;
use crank_control::{Group, Map, Member, is_outage};
use crank_kernel::{ActorId, Code, KernelId, Problem};
use crank_node::{Intervention, NodeId};
use crank_trust::Need;
use serde_json::{Value, json};
use tokio::time::Instant;

use super::error::ApiError;
use super::health::{Health, JudgedKernel};
use super::identity::ClusterId;
use super::route::{Route, list_of, number, object, shared, text};
use super::{ApiState, Author, Shared};
use crate::cluster::desk::{Permit, Question, Response};
use crate::cluster::survey::Survey;
use crate::timeouts::http_cluster::SURVEY_LIMIT_MIN;

/// Of the description of a cluster.
pub fn schema() -> Value {
    let leader = json!({"type": ["integer", "null"]});
    let (switch, nodes) = (json!({"type": "boolean"}), list_of(number()));
    let mut node = object(json!({
        "id": number(), "url": text(), "up": switch, "site": text(), "zone": text(), "standing": text(),
    }));
    node["properties"]["certificate_left_s"] = number();
    let kernel = object(json!({
        "id": number(), "leader": leader, "replicas": list_of(shared("Replica")), "size": number(),
        "wanted": nodes, "joining": nodes, "leaving": nodes, "former": nodes, "standbys": nodes, "pinned": switch,
        "condition": {"enum": ["sealed", "shut", "lost", "waiting", "halted", "leaderless", "weak", "well"]},
    }));
    object(json!({
        "id": text(), "name": text(), "lineage": text(), "version": number(), "outage": switch,
        "rules": number(), "latest_rules": number(),
        "concerns": list_of(object(json!({"grave": switch, "title": text(), "details": list_of(text())}))),
        "sites": list_of(super::sites::schema()), "round_trip_ms": number(), "max_lag_ms": {"type": ["integer", "null"]},
        "nodes": list_of(node), "kernels": list_of(kernel.clone()), "control": kernel,
    }))
}

pub fn routes() -> Vec<Route> {
    let leader = json!({"type": ["integer", "null"]});
    let home = object(json!({"vat": text(), "kernel": number(), "leader": leader}));
    let orders = json!({"enum": ["repair",  "diverge", "panic"]});
    let replica = object(json!({"node": number(), "kernel": number()}));
    vec![
        Route::get("/v1/cluster", Need::Token, describe)
            .named("cluster", "Describe nodes, kernels and replicas")
            .answers("As this node sees them now.", schema()),
        Route::get("/v1/route/{type}/{id}", Need::Token, route)
            .named("route", "Find an actor")
            .answers("Where it lives.", home),
        Route::post("/v1/nodes/{node}/kernels/{kernel}/{order}", Need::Operate, intervene)
            .named("intervene", "Act on one replica")
            .parameter(json!({"name": "order", "in": "path", "required": true, "schema": orders}))
            .query("nodes", text())
            .query("list", number())
            .answers("Its node has taken the order.", replica),
    ]
}

async fn describe(State(api): Shared) -> Json<Value> {
    let survey = api.survey_all().await;
    Json(describe_surveyed(&survey, &api.control.map()))
}

pub fn describe_surveyed(survey: &Survey, map: &Map) -> Value {
    let node = |(id, Member { profile, standing }): (_, &Member)| {
        let (url, site, zone) = (&profile.url, &profile.zone.site, &profile.zone.name);
        let mut node = json!({"id": id, "url": url, "up": survey.is_up(id), "site": site, "zone": zone, "standing": standing});
        if let Some(left_s) = survey.certificate_left_s(id) {
            node["certificate_left_s"] = left_s.into();
        }
        node
    };
    let health = Health::of(survey, map);
    let mut kernels = Vec::from_iter(health.kernels.iter().map(|it| describe_kernel(survey, it)));
    let control = kernels.pop();
    let round_trips = survey.nodes().flat_map(|(_, replicas)| replicas).map(|it| it.round_trip_ms);
    json!({
        "id": ClusterId::text(map.charter().id),
        "name": map.charter().name,
        "lineage": crate::restoring::ancestor(map).unwrap_or_else(|| map.charter().to_string()),
        "version": map.version(),
        "outage": is_outage(map, |node| survey.is_up(node)),
        "rules": map.policy().rules,
        "latest_rules": crank_kernel::RULES,
        "sites": health.sites(),
        "concerns": health.concerns(),
        "max_lag_ms": map.site_policy().max_lag_ms,
        "round_trip_ms": round_trips.max().unwrap_or(0),
        "nodes": map.nodes().map(node).collect::<Value>(),
        "kernels": kernels,
        "control": control,
    })
}

async fn route(
    State(api): Shared,
    actor: Result<Path<(String, String)>, PathRejection>,
) -> Result<Json<Value>, ApiError> {
    let Path((actor_type, id)) = actor?;
    let vats = api.catalog.vats(&actor_type, Instant::now()).await?;
    let actor = ActorId { actor_type, id };
    let kernel = api.kernel_of(&actor, vats);
    let group = api.holders(kernel);
    let leader = if group.contains(&api.me) {
        api.inbox.inspect(kernel, move |node| node.leader(kernel)).await
    } else {
        api.surveyor.ask(&api.peers, &group, api.survey_patience()).await.leader(kernel, &group)
    };
    Ok(Json(json!({"vat": vats.vat_name(actor.address()), "kernel": kernel, "leader": leader})))
}

async fn intervene(
    State(api): Shared,
    by: Author,
    target: Result<Path<(u64, u32, String)>, PathRejection>,
) -> Result<Json<Value>, ApiError> {
    let Path((node, kernel, intervention)) = target?;
    let (node, kernel) = (NodeId(node), KernelId(kernel));
    let intervention = match intervention.as_str() {
        "repair" => Intervention::Repair,
        "diverge" => Intervention::Diverge,
        "panic" => Intervention::Panic,
        _ => {
            return Err(ApiError::not_found("the interventions are repair,  diverge and panic"));
        }
    };
    if !api.holders(kernel).contains(&node) {
        return Err(no_replica(node, kernel));
    }
    // The order may wait in that node's socket, and must not be carried out once we have given up.
    let patience = api.settings.request_timeout / 4;
    let Some(Response::Deadline(deadline)) =
        api.peers.ask(node, Question::Deadline(patience), patience).await
    else {
        return Err(ApiError::unavailable(format!(
            "node {node} did not answer; see whether it is up"
        )));
    };
    let revocation = api.control.watch_kept().borrow().last_revocation();
    let permit = Permit { deadline, revocation };
    by.check()?;
    match api
        .peers
        .ask(node, Question::Intervene(kernel, intervention, Some(permit)), patience)
        .await
    {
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
        Some(Response::TooLate) => Err(ApiError::unavailable(format!(
            "the order reached node {node} too late; give it again"
        ))),
        _ => {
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

fn describe_kernel(survey: &Survey, judged: &JudgedKernel<'_>) -> Value {
    let JudgedKernel { id: kernel, group, leader, standbys, replicas } = judged;
    let Group { wanted, joining, leaving, former, size, pinned, .. } = group;
    let replicas = replicas.iter().map(|&(node, _)| describe_replica(survey, node, *kernel));
    json!({
        "id": kernel, "leader": leader, "replicas": replicas.collect::<Value>(),
        "size": size, "wanted": wanted, "joining": joining, "leaving": leaving, "former": former,
        "standbys": standbys, "pinned": pinned, "condition": judged.condition(),
    })
}

fn describe_replica(survey: &Survey, node: NodeId, kernel: KernelId) -> Value {
    let Some(replica) = survey.replica(node, kernel) else {
        let mut absent = json!({"node": node, "state": "unreachable", "batch": null, "hash": null});
        if survey.is_up(node) {
            absent["state"] = "catching_up".into();
            absent["reason"] = "its node has yet to hear of it".into();
        }
        return absent;
    };
    json!({
        "node": node,
        "state": replica.state,
        "batch": replica.batch,
        "hash": replica.hash.to_string(),
        "reason": replica.reason,
        "obstacle": replica.obstacle(),
        "answers": replica.answers,
        "diverged_at": replica.diverged_at,
        "term": replica.term,
        "committed": replica.committed,
        "checkpoint": replica.checkpoint,
        "history": replica.history,
        "stored": replica.stored,
        "stuck_streams": replica.stuck_streams,
        "overload": replica.overload,
    })
}

impl ApiState {
    pub(super) async fn survey_all(&self) -> Survey {
        self.surveyor.ask_all(&self.peers, self.survey_patience()).await
    }

    /// A question to another site takes four round trips if it needs a new connection.
    fn survey_patience(&self) -> Duration {
        SURVEY_LIMIT_MIN.max(self.settings.timing.election / 4).max(self.surveyor.round_trip() * 5)
    }

    fn holders(&self, kernel: KernelId) -> Vec<NodeId> {
        let map = self.control.map();
        let holders = map.group(kernel).into_iter().flat_map(Group::holders);
        Vec::from_iter(BTreeSet::from_iter(holders.chain(map.standbys(kernel).nodes)))
    }
}
