//! Operators' orders about nodes, placement and policy.
//!
//! Each only changes what the map wants, and answers as soon as that is saved. The steward and the
//! kernels then see to it, and `/v1/cluster` shows how far they are. Any may be sent again.

use std::collections::BTreeMap;

use axum::Json;
use axum::body::Body;
use axum::extract::rejection::PathRejection;
use axum::extract::{Path, State};
use crank_control::{Fact, Map, Order, Policy};
use crank_kernel::{Code, KernelId, Problem};
use crank_node::NodeId;
use crank_trust::Need;
use serde::{Deserialize, Deserializer};
use serde_json::{Value, json};

use super::directives::{Answered, InKernel};
use super::error::ApiError;
use super::route::{Route, list_of, number, object, text};
use super::sites::until_standbys_have;
use super::{ApiState, Author, Shared};
use crate::cluster::control::issuers::{seeds, spare_last_issuer};
use crate::cluster::control::{Unamended, sightings, vacancies};
use crate::cluster::survey::Survey;
use crate::timeouts::http_nodes::EXPEL_PAUSE;

/// How often, and how far apart, the nodes are asked before an expulsion is refused.
const EXPEL_SURVEYS: u32 = 4;

type Node = Result<Path<u64>, PathRejection>;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Move {
    from: NodeId,
    to: NodeId,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Address {
    peer: String,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Lost {
    nodes: Vec<NodeId>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Lead {
    node: NodeId,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Size {
    replicas: usize,
}

/// The part of the policy that is to change. The rules have a route of their own.
#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
struct Changes {
    heal_after_s: Option<u32>,
    moves_percent: Option<u8>,
    outage_percent: Option<u8>,
    balance: Option<bool>,
    repair_halted: Option<bool>,
    sites: Option<BTreeMap<String, usize>>,
    lead: Option<Vec<String>>,
    #[serde(default, deserialize_with = "present")]
    standby: Option<Option<String>>,
    #[serde(default, deserialize_with = "present")]
    max_lag_ms: Option<Option<u32>>,
}

/// Tells a member that is null from one that is left out.
fn present<'de, T: Deserialize<'de>, D: Deserializer<'de>>(from: D) -> Result<Option<T>, D::Error> {
    T::deserialize(from).map(Some)
}

pub fn routes() -> Vec<Route> {
    let order = |route: Route, name, summary| {
        let saved = object(json!({"version": number()}));
        route.named(name, summary).answers("The map says so from this version on.", saved)
    };
    let (switch, size) = (
        json!({"type": "boolean"}),
        object(json!({"replicas": {"type": "integer", "enum": [1, 3, 5]}})),
    );
    let settings = json!({
        "heal_after_s": number(), "moves_percent": number(), "outage_percent": number(),
        "balance": switch, "repair_halted": switch,
        "sites": {"type": "object", "additionalProperties": number()}, "lead": list_of(text()),
        "standby": {"type": ["string", "null"]}, "max_lag_ms": {"type": ["integer", "null"]},
    });
    let node = object(json!({
        "id": number(), "up": switch, "standing": {"enum": ["active", "draining", "removing"]}, "site": text(), "zone": text(),
        "peer": text(), "url": text(), "release": text(), "rules": number(),
        "kernels": list_of(number()), "leads": list_of(number()),
    }));
    let on_node = |path, by| Route::post(path, Need::Operate, stand(by));
    vec![
        Route::get("/v1/nodes", Need::Watch, list)
            .named("nodes", "List the nodes, with what they hold")
            .answers("As this node sees them now.", object(json!({"nodes": list_of(node)}))),
        order(on_node("/v1/nodes/{node}/drain", Order::Drain), "drain", "Move all off a node"),
        order(on_node("/v1/nodes/{node}/activate", Order::Activate), "activate", "End a drain"),
        order(
            on_node("/v1/nodes/{node}/remove", Order::Remove),
            "remove",
            "Drain a node, then forget it",
        ),
        order(
            Route::post("/v1/nodes/{node}/expel", Need::Administer, expel),
            "expel",
            "Shut a node out at once, if each of its kernels has a majority without it",
        ),
        order(
            Route::post("/v1/nodes/{node}/move", Need::Administer, readdress)
                .takes(object(json!({"peer": text()}))),
            "moveNode",
            "Give a node another address, and bar its folder at the old one",
        ),
        Route::post("/v1/nodes/lost", Need::Administer, give_up)
            .named("nodesLost", "Give up the disks of dead nodes, so that no kernel waits for them")
            .takes(object(json!({"nodes": list_of(number())})))
            .answers("This node has saved it.", object(json!({"nodes": list_of(number())}))),
        order(
            Route::post("/v1/kernels/{kernel}/move", Need::Operate, shift)
                .takes(object(json!({"from": number(), "to": number()}))),
            "moveReplica",
            "Move a replica, and pin its kernel",
        ),
        order(
            Route::post("/v1/kernels/{kernel}/leader", Need::Operate, lead)
                .takes(object(json!({"node": number()}))),
            "moveLeader",
            "Prefer another leader, and pin the kernel",
        ),
        order(
            Route::post("/v1/kernels/{kernel}/unpin", Need::Operate, unpin),
            "unpin",
            "Let a kernel be evened out again",
        ),
        order(
            Route::post("/v1/kernels/{kernel}/replicas", Need::Operate, resize).takes(size.clone()),
            "resize",
            "Change how many replicas a kernel has",
        ),
        order(
            Route::post("/v1/replicas", Need::Operate, resize_all).takes(size),
            "resizeAll",
            "Change how many replicas every kernel has",
        ),
        Route::get("/v1/policy", Need::Watch, policy)
            .named("policy", "Show how the cluster looks after itself")
            .answers("As this node last heard.", object(settings.clone())),
        Route::post("/v1/policy", Need::Operate, set_policy)
            .named("setPolicy", "Change some of that")
            .takes(json!({"type": "object", "properties": settings, "additionalProperties": false}))
            .answers("All of it, as it now is.", object(settings)),
    ]
}

async fn list(State(api): Shared) -> Json<Value> {
    let (survey, map) = (api.survey_all().await, api.control.map());
    let describe = |(id, member): (NodeId, &crank_control::Member)| {
        let kernels: Vec<_> = map.held_by(id).collect();
        let leads =
            |&&kernel: &&_| survey.replica(id, kernel).is_some_and(|it| it.leader == Some(id));
        let mut described = json!(member.profile);
        for (name, value) in [
            ("id", json!(id)),
            ("site", json!(member.profile.zone.site)),
            ("zone", json!(member.profile.zone.name)),
            ("up", json!(survey.is_up(id))),
            ("standing", json!(member.standing)),
            ("leads", json!(kernels.iter().filter(leads).collect::<Vec<_>>())),
            ("kernels", json!(kernels)),
        ] {
            described[name] = value;
        }
        described
    };
    Json(json!({"nodes": map.nodes().map(describe).collect::<Value>()}))
}

/// The handler of an order that names nothing but a node.
fn stand(
    order: fn(NodeId) -> Order,
) -> impl Fn(Shared, Author, Node) -> futures_util::future::BoxFuture<'static, Answered> + Clone {
    move |State(api), by, node| {
        Box::pin(async move { obey(&api, &by, order(NodeId(node?.0))).await })
    }
}

async fn expel(State(api): Shared, by: Author, node: Node) -> Answered {
    let (node, mut survey) = (NodeId(node?.0), sightings(&api.survey_all().await));
    // A replica that has only just started, or a node that was slow to answer, is no reason to refuse.
    for _ in 1..EXPEL_SURVEYS {
        if api.control.map().expel(node, &survey).is_err() {
            tokio::time::sleep(EXPEL_PAUSE).await;
            survey = sightings(&api.survey_all().await);
        }
    }
    // A seed that is lost already can still be shut out.
    let seeds = seeds(api.trust.as_deref()).await;
    let leaver = seeds.contains(&(node, true)).then_some(node);
    let decide =
        |map: &Map| spare_last_issuer(map, leaver, &seeds).and_then(|()| map.expel(node, &survey));
    let map = api.control.amend_for(Some((&by, &format!("Expel({node:?})"))), decide).await?;
    until_standbys_have(&api, &map).await?;
    Ok(Json(json!({"version": map.version()})))
}

async fn readdress(State(api): Shared, by: Author, node: Node, body: Body) -> Answered {
    let (node, Address { peer }) = (NodeId(node?.0), api.read_json(body).await?);
    let decide = |map: &Map| vacancies::move_node(map, &api.control.incarnations, node, &peer);
    let words = format!("MoveNode({node:?}, {peer})");
    let map = api.control.amend_for(Some((&by, &words)), decide).await?;
    Ok(Json(json!({"version": map.version()})))
}

/// This changes no map, since the control kernel may be among those that wait.
async fn give_up(State(api): Shared, body: Body) -> Answered {
    let Lost { nodes } = api.read_json(body).await?;
    give_up_disks(&api, &nodes, &api.survey_all().await).await?;
    Ok(Json(json!({"nodes": nodes})))
}

pub async fn give_up_disks(
    api: &ApiState,
    nodes: &[NodeId],
    survey: &Survey,
) -> Result<(), ApiError> {
    let incarnations = &api.control.incarnations;
    let lost = vacancies::give_up(&api.control.map(), incarnations, nodes, |it| survey.is_up(it))?;
    tracing::warn!("an operator has given up the disks of nodes {nodes:?}");
    incarnations.learn(lost.clone());
    let saved = async {
        for (&node, vacancy) in &lost {
            incarnations.until_saved(node, |it| it >= vacancy).await;
        }
    };
    let unsaved = |_| ApiError::unknown(Problem::new(Code::Timeout, "this node cannot save that"));
    tokio::time::timeout(api.settings.request_timeout, saved).await.map_err(unsaved)?;
    // Every connection carries the news ahead of its next message.
    api.survey_all().await;
    Ok(())
}

async fn shift(State(api): Shared, by: Author, kernel: InKernel, body: Body) -> Answered {
    let Move { from, to } = api.read_json(body).await?;
    obey(&api, &by, Order::Move(KernelId(kernel?.0), from, to)).await
}

async fn lead(State(api): Shared, by: Author, kernel: InKernel, body: Body) -> Answered {
    let Lead { node } = api.read_json(body).await?;
    obey(&api, &by, Order::Lead(KernelId(kernel?.0), node)).await
}

async fn unpin(State(api): Shared, by: Author, kernel: InKernel) -> Answered {
    obey(&api, &by, Order::Unpin(KernelId(kernel?.0))).await
}

async fn resize(State(api): Shared, by: Author, kernel: InKernel, body: Body) -> Answered {
    let Size { replicas } = api.read_json(body).await?;
    obey(&api, &by, Order::Resize(Some(KernelId(kernel?.0)), replicas)).await
}

async fn resize_all(State(api): Shared, by: Author, body: Body) -> Answered {
    let Size { replicas } = api.read_json(body).await?;
    obey(&api, &by, Order::Resize(None, replicas)).await
}

async fn policy(State(api): Shared) -> Json<Value> {
    Json(describe_policy(&api.control.map()))
}

fn describe_policy(map: &Map) -> Value {
    let (mut described, sites) = (json!(map.policy()), map.site_policy());
    (described["sites"], described["lead"]) = (json!(sites.replicas), json!(sites.lead));
    (described["standby"], described["max_lag_ms"]) =
        (json!(sites.standby), json!(sites.max_lag_ms));
    described
}

async fn set_policy(State(api): Shared, by: Author, body: Body) -> Answered {
    let changes: Changes = api.read_json(body).await?;
    let set = |map: &Map| -> Result<Vec<Fact>, Problem> {
        let was = *map.policy();
        let policy = Policy {
            heal_after_s: changes.heal_after_s.unwrap_or(was.heal_after_s),
            moves_percent: changes.moves_percent.unwrap_or(was.moves_percent),
            outage_percent: changes.outage_percent.unwrap_or(was.outage_percent),
            balance: changes.balance.unwrap_or(was.balance),
            repair_halted: changes.repair_halted.unwrap_or(was.repair_halted),
            ..was
        };
        let mut facts = facts_of(Order::Set(policy), map)?;
        let Changes { sites, lead, standby, max_lag_ms, .. } = &changes;
        if sites.is_some() || lead.is_some() || standby.is_some() || max_lag_ms.is_some() {
            facts.extend(map.set_site_policy(|policy| {
                sites.iter().for_each(|it| policy.replicas.clone_from(it));
                lead.iter().for_each(|it| policy.lead.clone_from(it));
                standby.iter().for_each(|it| policy.standby.clone_from(it));
                policy.max_lag_ms = max_lag_ms.unwrap_or(policy.max_lag_ms);
            })?);
            facts.extend(map.resize_for(&sites.clone().unwrap_or_default())?);
        }
        Ok(facts)
    };
    let map = api.control.amend_for(Some((&by, &format!("{changes:?}"))), set).await?;
    Ok(Json(describe_policy(&map)))
}

async fn obey(api: &ApiState, by: &Author, order: Order) -> Answered {
    let leaver = if let Order::Remove(node) = order { Some(node) } else { None };
    let seeds = if leaver.is_some() { seeds(api.trust.as_deref()).await } else { Vec::new() };
    let leaver = leaver.filter(|node| seeds.iter().any(|(seed, _)| seed == node));
    let decide =
        |map: &Map| spare_last_issuer(map, leaver, &seeds).and_then(|()| facts_of(order, map));
    let map = api.control.amend_for(Some((by, &format!("{order:?}"))), decide).await?;
    if let Order::Remove(_) = order {
        until_standbys_have(api, &map).await?;
    }
    Ok(Json(json!({"version": map.version()})))
}

fn facts_of(order: Order, map: &Map) -> Result<Vec<Fact>, Problem> {
    Ok([order.facts(map)?, order.subjects(map)].concat())
}

impl From<Unamended> for ApiError {
    fn from(error: Unamended) -> Self {
        match error {
            Unamended::Refused(problem) => problem.into(),
            Unamended::Unknown(problem) => Self::unknown(problem),
        }
    }
}
