//! For monitors and load balancers.

use axum::extract::State;
use axum::http::{Version, header};
use axum::response::IntoResponse;
use crank_control::Map;
use crank_kernel::{KernelId, Query};
use crank_node::{Freshness, Operation, ReplicaState, ReplicaStatus, Reply};
use crank_trust::Need;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep};

use super::error::ApiError;
use super::route::{Route, text};
use super::{ApiState, Phase, Shared};
use crate::metrics::Scrape;
use crate::timeouts::http_probes::{
    BALANCER_NOTICE, BALANCER_SILENCE_MAX, DETOUR_LIMIT, LOOK_SPACING,
};

static LAST_BALANCER_PROBE: parking_lot::Mutex<Option<Instant>> = parking_lot::Mutex::new(None);

pub fn routes() -> Vec<Route> {
    vec![
        Route::get("/healthz", Need::Nothing, health)
            .named("health", "Whether the process runs")
            .answers_as(200, "text/plain", "It does.", text()),
        Route::get("/readyz", Need::Nothing, readiness)
            .named("readiness", "Whether every replica here serves")
            .answers_as(200, "text/plain", "All do.", text()),
        Route::get("/readyz/traffic", Need::Nothing, traffic_readiness)
            .named("trafficReadiness", "Whether a load balancer should send requests here")
            .answers_as(200, "text/plain", "It should.", text()),
        Route::get("/metrics", Need::Scrape, metrics)
            .named("metrics", "Counters, gauges and histograms")
            .answers_as(200, "text/plain", "In Prometheus's text format.", text()),
    ]
}

/// It does not wait for the node's thread, so it tells a busy process from a dead one.
///
/// A proxy removes `Connection` options, so a client that sees this one may keep an endless request open.
/// The site tells a client which of its addresses are near each other.
async fn health(State(api): Shared, version: Version) -> impl IntoResponse {
    let direct = (version == Version::HTTP_11).then_some([(header::CONNECTION, "crank-direct")]);
    let site = Some(&api.settings.zone.site).filter(|site| !site.is_empty());
    (direct, site.map(|site| [("crank-site", site.clone())]), "ok\n")
}

/// Every replica that belongs here serves, and knows its leader. That includes the control kernel's, since an
/// operator who sees this goes on to restart or replace the next node.
async fn readiness(State(api): Shared) -> Result<&'static str, ApiError> {
    probe(&api, obstacle).await
}

/// The trouble of one kernel does not count here. It shows on all of that kernel's nodes at once, and
/// they still serve the other kernels.
async fn traffic_readiness(State(api): Shared) -> Result<&'static str, ApiError> {
    *LAST_BALANCER_PROBE.lock() = Some(Instant::now());
    let has_detour = reaches_a_leader(&api).await;
    probe(&api, |api, replicas| traffic_obstacle(api, replicas, has_detour)).await
}

/// Whether a node that hears no leader reaches one through other nodes, as when the link between two sites is cut.
async fn reaches_a_leader(api: &ApiState) -> bool {
    static LAST: Mutex<Option<(Instant, bool)>> = Mutex::const_new(None);
    let (came, mut last) = (Instant::now(), LAST.lock().await);
    if last.is_none_or(|(ended, _)| ended < came) {
        sleep(LOOK_SPACING).await;
        let replicas = api.inbox.status().await;
        let needed = replicas.iter().find(|it| is_needed(api, it));
        let reaches = match needed.filter(|_| replicas.iter().all(|it| it.leader.is_none())) {
            None => false,
            Some(ReplicaStatus { kernel, .. }) => {
                let read = Operation::Read(Query::Cut, Freshness::Linearizable);
                matches!(api.inbox.perform(*kernel, read, DETOUR_LIMIT).await, Reply::Read(..))
            }
        };
        *last = Some((Instant::now(), reaches));
    }
    last.is_some_and(|(_, reaches)| reaches)
}

/// Waits until a load balancer can have seen that this node stops, if one has been asking.
pub async fn give_notice() {
    let last = *LAST_BALANCER_PROBE.lock();
    if last.is_some_and(|it| it.elapsed() < BALANCER_SILENCE_MAX) {
        sleep(BALANCER_NOTICE).await;
    }
}

async fn probe(
    api: &ApiState,
    obstacle: impl Fn(&ApiState, &[ReplicaStatus]) -> Option<String>,
) -> Result<&'static str, ApiError> {
    if *api.phase.borrow() != Phase::Open {
        return Err(ApiError::unavailable("this node is stopping; use another"));
    }
    // Anyone may ask, so all who wait share one look: the node's thread is not a stranger's to keep busy.
    static LAST: Mutex<Option<(Instant, Vec<ReplicaStatus>)>> = Mutex::const_new(None);
    let (came, mut last) = (Instant::now(), LAST.lock().await);
    if last.as_ref().is_none_or(|(began, _)| *began < came) {
        sleep(LOOK_SPACING).await;
        *last = Some((Instant::now(), api.inbox.status().await));
    }
    match last.as_ref().and_then(|(_, replicas)| obstacle(api, replicas)) {
        None => Ok("ready\n"),
        Some(_) if api.trust.is_some() => Err(ApiError::unavailable("`crank status` says why")),
        Some(obstacle) => Err(ApiError::unavailable(obstacle)),
    }
}

/// Whether this node has a replica in a group, and not one that is only on its way in or out.
fn belongs_to(api: &ApiState, map: &Map, kernel: KernelId) -> bool {
    let is_seated =
        |nodes: &[_], joining: &[_]| nodes.contains(&api.me) && !joining.contains(&api.me);
    let standbys = map.standbys(kernel);
    map.group(kernel).is_some_and(|group| is_seated(&group.wanted, &group.joining))
        || is_seated(&standbys.nodes, &standbys.joining)
}

/// Whether clients need it.
fn is_needed(api: &ApiState, replica: &ReplicaStatus) -> bool {
    let (map, kernel) = (api.control.map(), replica.kernel);
    kernel != map.control() && belongs_to(api, &map, kernel)
}

fn obstacle(api: &ApiState, replicas: &[ReplicaStatus]) -> Option<String> {
    let map = api.control.map();
    for (kernel, _) in map.groups().filter(|&(kernel, _)| belongs_to(api, &map, kernel)) {
        let Some(replica) = replicas.iter().find(|replica| replica.kernel == kernel) else {
            return Some(format!("kernel {kernel} is not ready: its replica has yet to start"));
        };
        let why = match (replica.state, replica.leader) {
            (ReplicaState::Serving, Some(_)) => continue,
            (ReplicaState::Serving, None) => "it has no leader",
            _ => replica.reason.as_deref().unwrap_or("it is catching up"),
        };
        return Some(format!("kernel {kernel} is not ready: {why}"));
    }
    None
}

/// Trouble of this node's own: it is behind a leader, or it seems to be cut off from every one.
fn traffic_obstacle(
    api: &ApiState,
    replicas: &[ReplicaStatus],
    has_detour: bool,
) -> Option<String> {
    let led =
        || replicas.iter().filter(|it| it.leader.is_some() && it.state != ReplicaState::Halted);
    if let Some(behind) = led().find(|replica| !replica.answers && is_needed(api, replica)) {
        return Some(format!("kernel {} is catching up on this node", behind.kernel));
    }
    let is_cut_off = led().next().is_none() && replicas.iter().any(|it| is_needed(api, it));
    (is_cut_off && !has_detour).then(|| "no replica on this node has a leader".to_owned())
}

async fn metrics(State(api): Shared) -> impl IntoResponse {
    let (replicas, tally) = tokio::join!(api.inbox.status(), api.inbox.tally());
    let scrape = Scrape {
        me: api.me,
        metrics: &api.metrics,
        tally,
        replicas,
        map: &api.control.map(),
        trust: api.trust.as_deref(),
        has_shared_store: api.custody.has_shared_store(),
    };
    ([(header::CONTENT_TYPE, "text/plain; version=0.0.4")], scrape.render())
}
