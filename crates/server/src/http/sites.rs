//! Operators' orders about whole sites. `/v1/cluster` shows how each site stands.

use axum::Json;
use axum::extract::rejection::PathRejection;
use axum::extract::{Path, State};
use crank_control::{Map, Site, SitePolicy, Sites};
use crank_kernel::{Code, Problem};
use crank_node::NodeId;
use crank_trust::Need;
use futures_util::future::try_join_all;
use futures_util::stream::{FuturesUnordered, StreamExt};
use serde_json::{Value, json};
use tokio::time::{sleep, timeout};

use super::directives::Answered;
use super::error::ApiError;
use super::health::sees_most;
use super::nodes::give_up_disks;
use super::route::{Route, number, object, text};
use super::{ApiState, Author, Shared};
use crate::cluster::control::sightings;
use crate::cluster::desk::{Question, Response};
use crate::cluster::survey::Survey;
use crate::timeouts::http_sites::{KEEP_PAUSE, SURVEY_PATIENCE};

type Name = Result<Path<String>, PathRejection>;

/// Of one site in the description of a cluster.
pub fn schema() -> Value {
    object(json!({
        "name": text(), "nodes": number(), "up": number(), "seats": number(), "leads": number(),
        "moves": number(), "lost": {"type": "boolean"}, "standby": {"type": "boolean"},
        "verdict": text(), "needed": {"type": ["string", "null"]},
    }))
}

pub fn routes() -> Vec<Route> {
    let order = |route: Route, name, summary| {
        let saved = object(json!({"version": number()}));
        route.named(name, summary).answers("The map says so from this version on.", saved)
    };
    vec![
        order(
            Route::post("/v1/sites/{site}/lost", Need::Administer, lose),
            "siteLost",
            "Give up the disks of a site that is down, and rebuild its replicas in the others",
        ),
        order(
            Route::post("/v1/sites/{site}/back", Need::Operate, take_back),
            "siteBack",
            "Give a site that was lost its replicas again",
        ),
        order(
            Route::post("/v1/sites/{site}/switch", Need::Operate, switch),
            "switchSite",
            "Give the standby site the votes, and the other the standbys",
        ),
    ]
}

/// The disks come first, since the control kernel may be among those that wait for them.
async fn lose(State(api): Shared, by: Author, name: Name) -> Answered {
    let Path(name) = name?;
    let declare = |policy: &mut SitePolicy| _ = policy.lost.insert(name.clone());
    let (map, survey) = (api.control.map(), survey(&api).await);
    map.set_site_policy(declare)?;
    let nodes = nodes_of(&map, &name)?;
    match nodes.iter().find(|&&node| survey.is_up(node)) {
        // The order could not be saved, and would only bar nodes that may be serving.
        None if !sees_most(&map, &survey) => {
            let detail = "most of the control kernel's nodes do not answer this node, which may itself be \
                          cut off; ask one in another site, or bring more nodes back";
            return Err(Problem::new(Code::Conflict, detail).into());
        }
        None => give_up_disks(&api, &nodes, &survey).await?,
        Some(_) if map.site_policy().lost.contains(&name) => {}
        Some(node) => {
            let detail =
                format!("node {node} answers, so site {name} is not lost; stop its nodes first");
            return Err(Problem::new(Code::Conflict, detail).into());
        }
    }
    amend(&api, (&by, &format!("SiteLost({name})")), declare).await
}

async fn take_back(State(api): Shared, by: Author, name: Name) -> Answered {
    let Path(name) = name?;
    let survey = survey(&api).await;
    if !nodes_of(&api.control.map(), &name)?.iter().any(|&node| survey.is_up(node)) {
        let detail = format!("no node of site {name} answers; start them first");
        return Err(Problem::new(Code::Conflict, detail).into());
    }
    amend(&api, (&by, &format!("SiteBack({name})")), |policy| _ = policy.lost.remove(&name)).await
}

async fn switch(State(api): Shared, by: Author, name: Name) -> Answered {
    let (Path(name), survey) = (name?, sightings(&survey(&api).await));
    // Without the voters' site the control kernel cannot answer, which would be the wrong reason to give.
    if survey.members.is_empty() {
        api.control.map().switch_to(&name, &survey)?;
    }
    let (words, decide) = (format!("SwitchTo({name})"), |map: &Map| map.switch_to(&name, &survey));
    let map = api.control.amend_for(Some((&by, &words)), decide).await?;
    Ok(Json(json!({"version": map.version()})))
}

/// Confirms an order that shuts somebody out only once a promotion would keep it. The control kernel's standbys may lag without
/// bound, but a promotion takes every revocation and removal from the maps of the nodes that are left.
pub async fn until_standbys_have(api: &ApiState, map: &Map) -> Result<(), ApiError> {
    let (sites, standbys) = (Sites::of(map), map.standbys(map.control()).nodes.len());
    let is_bounded = standbys > 0 && map.site_policy().max_lag_ms.is_some();
    // During a switch either site may come to be promoted, whichever this map calls the standbys'.
    let sites = sites.iter().filter(|it| is_bounded && !it.is_lost);
    try_join_all(sites.map(|site| until_site_has(api, map, site))).await.map(drop)
}

async fn until_site_has(api: &ApiState, map: &Map, site: &Site) -> Result<(), ApiError> {
    let standbys = map.standbys(map.control()).nodes.len();
    let size = map.group(map.control()).map_or(0, |group| group.size);
    let needed = standbys.min(size).min(site.nodes.len()) / 2 + 1;
    let keep = async |node| {
        let ask = || api.peers.ask(node, Question::Keep(map.version()), SURVEY_PATIENCE);
        while !matches!(ask().await, Some(Response::Done)) {
            sleep(KEEP_PAUSE).await;
        }
    };
    let kept = FuturesUnordered::from_iter(site.nodes.iter().copied().map(keep));
    let kept = timeout(api.settings.request_timeout / 2, kept.take(needed).count()).await;
    kept.map(drop).map_err(|_| {
        let detail = format!(
            "the order holds, but site {0} has not saved it, so a promotion could undo it; give it \
             again once that site answers, or after `crank sites lost {0}`",
            site.name
        );
        ApiError::unknown(Problem::new(Code::Unavailable, detail))
    })
}

async fn amend(
    api: &ApiState,
    order: (&Author, &str),
    change: impl Fn(&mut SitePolicy),
) -> Answered {
    let map = api.control.amend_for(Some(order), |map| map.set_site_policy(&change)).await?;
    Ok(Json(json!({"version": map.version()})))
}

async fn survey(api: &ApiState) -> Survey {
    api.surveyor.ask_all(&api.peers, SURVEY_PATIENCE).await
}

fn nodes_of(map: &Map, name: &str) -> Result<Vec<NodeId>, Problem> {
    let nodes = Sites::of(map).named(name).map(|site| site.nodes.clone());
    nodes.map_err(|why| Problem::new(Code::Conflict, why))
}
