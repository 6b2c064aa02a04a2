//! Asks addresses whether they answer, and for which cluster, before any request is sent to them.

use std::time::Duration;

use bytes::Bytes;
use hyper::Method;
use hyper::header::{self, HeaderValue};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::api::Problem;
use crate::endpoint::{CLUSTER, has_passed_a_proxy};
use crate::{Endpoint, Response};

/// Once one address has answered, the others are awaited this much longer, since one may lead to the cluster that is meant.
const STRAGGLER_LIMIT: Duration = Duration::from_secs(5);
/// The same once most of them have.
const MINORITY_LIMIT: Duration = Duration::from_secs(1);
/// A node that owes a response is probed this often, and is given up if a probe takes this long.
const WATCH_PAUSE: Duration = Duration::from_secs(1);
const WATCH_LIMIT: Duration = Duration::from_secs(5);

/// What an answer to `/healthz` says of its address.
#[derive(Debug, Clone)]
pub(crate) struct Probe {
    cluster: Option<HeaderValue>,
    /// Whether no HTTP proxy stands in between.
    pub is_direct: bool,
    pub latency: Duration,
}

/// The probes that were not awaited, because another address had answered.
pub(crate) struct Stragglers {
    chosen: Endpoint,
    probes: JoinSet<(usize, Result<Probe, Problem>)>,
    endpoints: Vec<Endpoint>,
}

impl Probe {
    #[cfg(test)]
    pub fn direct() -> Self {
        Self { cluster: None, is_direct: true, latency: Duration::ZERO }
    }

    /// Fails unless the address answers in time, and not for a cluster other than the endpoint's.
    pub async fn of(endpoint: &Endpoint, limit: Duration) -> Result<Self, Problem> {
        let began = Instant::now();
        let response = timeout(limit, health(endpoint)).await;
        let response =
            response.map_err(|_| Problem::unsent(format!("{endpoint} does not answer")))?;
        // However the probe ended, the caller's own request has not been sent.
        let Response { status, headers, .. } =
            response.map_err(|error| Problem::unsent(error.to_string()))?;
        let cluster = headers.get(CLUSTER).cloned();
        if is_foreign(endpoint, cluster.as_ref()) {
            let detail = format!("{endpoint} now answers for another cluster");
            return Err(Problem::conflict("wrong_cluster", detail));
        }
        // A proxy may keep `/healthz` to itself, and says 5xx if it has no node.
        if status >= 500 {
            return Err(Problem::unsent(format!("{endpoint} answers with status {status}")));
        }
        // Some proxies answer this path themselves.
        let is_direct = match cluster {
            Some(_) => !has_passed_a_proxy(&headers),
            None => status == 200 && !headers.contains_key(header::SERVER),
        };
        Ok(Self { cluster, is_direct, latency: began.elapsed() })
    }

    /// Probes endpoints that share one cluster id, and sets that id if it is not yet known. Returns those
    /// that answered, the best first. Fails if none did, or if they disagree on the id.
    pub async fn all(
        endpoints: &[Endpoint],
        limit: Duration,
    ) -> Result<(Vec<(Endpoint, Self)>, Stragglers), Problem> {
        let mut probes = JoinSet::new();
        for (place, endpoint) in endpoints.iter().cloned().enumerate() {
            probes.spawn(async move { (place, Self::of(&endpoint, limit).await) });
        }
        let (mut results, mut answers) = (vec![None; endpoints.len()], 0);
        let mut deadline = Instant::now() + limit + STRAGGLER_LIMIT;
        while let Ok(Some(Ok((place, result)))) = timeout_at(deadline, probes.join_next()).await {
            if result.is_ok() {
                answers += 1;
                let wait =
                    if 2 * answers > endpoints.len() { MINORITY_LIMIT } else { STRAGGLER_LIMIT };
                deadline = deadline.min(Instant::now() + wait.min(limit / 2));
            }
            results[place] = Some(result);
        }
        let (mut answering, mut failure) = (Vec::new(), None);
        for (endpoint, result) in endpoints.iter().zip(results) {
            match result {
                Some(Ok(probe)) => answering.push((endpoint.clone(), probe)),
                Some(Err(problem)) => failure = failure.or(Some(problem)),
                None => {}
            }
        }
        if answering.is_empty() {
            return Err(failure.unwrap_or_else(|| Problem::unsent("no address answers")));
        }
        agree_on_cluster(&answering)?;
        // One that names no cluster may be waiting to join.
        answering.sort_by_key(|(_, probe)| probe.cluster.is_none());
        let (chosen, endpoints) = (answering[0].0.clone(), endpoints.to_vec());
        Ok((answering, Stragglers { chosen, probes, endpoints }))
    }
}

impl Stragglers {
    /// Waits for them all, and fails if one answers for another cluster than the chosen address did.
    pub async fn agree(mut self) -> Result<(), Problem> {
        while let Some(Ok((place, probe))) = self.probes.join_next().await {
            let is_foreign = match probe {
                Ok(Probe { cluster, .. }) => is_foreign(&self.chosen, cluster.as_ref()),
                Err(problem) => problem.code == "wrong_cluster",
            };
            if is_foreign {
                return Err(mixed_clusters(&self.chosen, &self.endpoints[place]));
            }
        }
        Ok(())
    }
}

fn is_foreign(endpoint: &Endpoint, found: Option<&HeaderValue>) -> bool {
    found.zip(endpoint.cluster()).is_some_and(|(found, ours)| found != ours)
}

fn mixed_clusters(one: &Endpoint, other: &Endpoint) -> Problem {
    let detail = format!("{one} and {other} are different clusters; give addresses of one");
    Problem::conflict("mixed_clusters", detail)
}

fn agree_on_cluster(answering: &[(Endpoint, Probe)]) -> Result<(), Problem> {
    let mut named = answering.iter().filter_map(|(at, probe)| Some((at, probe.cluster.as_ref()?)));
    let Some((first, cluster)) = named.next() else { return Ok(()) };
    if let Some((other, _)) = named.find(|(_, other)| *other != cluster) {
        return Err(mixed_clusters(first, other));
    }
    first.learn_cluster(cluster);
    Ok(())
}

/// Awaits an exchange, unless time is up or its node falls silent. A slow node still answers probes.
pub(crate) async fn watched<T>(
    endpoint: &Endpoint,
    deadline: Instant,
    exchange: impl Future<Output = Result<T, impl Into<Problem>>>,
) -> Result<T, Problem> {
    let silence = async {
        sleep(WATCH_PAUSE).await;
        while timeout(WATCH_LIMIT, health(endpoint)).await.is_ok() {
            sleep(WATCH_PAUSE).await;
        }
    };
    tokio::select! {
        biased;
        ended = exchange => ended.map_err(Into::into),
        _ = timeout_at(deadline, silence) => {
            Err(Problem::unanswered(format!("{endpoint} did not answer in time")))
        }
    }
}

async fn health(endpoint: &Endpoint) -> Result<Response, crate::TransportError> {
    endpoint.round_trip(Method::GET, "/healthz", &[], Bytes::new()).await
}
