//! Reaches a cluster through whichever of the given addresses answers.

use std::collections::BTreeMap;
use std::time::Duration;

use hyper::Method;
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use serde_json::Value;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use crate::api::{Node, Outcome, Problem};
use crate::probe::{Probe, watched};
use crate::{Config, Endpoint, Error, fresh_key};

const RETRY_PAUSE: Duration = Duration::from_millis(250);
/// An advertised address that takes longer to answer is not used. That costs only a hop.
const ADVERTISED_LIMIT: Duration = Duration::from_secs(1);
/// How long the other addresses have to say what they see. A node waits a second or two for peers that are silent.
const SURVEY_LIMIT: Duration = Duration::from_secs(5);

/// For operators' requests. Unlike a [`Client`](crate::Client), it learns no routes and keeps no connection.
#[derive(Debug)]
pub struct Gateway {
    /// In the order of preference.
    addresses: Mutex<Vec<Endpoint>>,
    /// The one in use, until it fails.
    current: Mutex<Option<Endpoint>>,
    timeout: Duration,
}

impl Gateway {
    /// Nothing is sent until the first request.
    pub fn new(config: &Config) -> Self {
        let addresses = Mutex::new(Endpoint::of_one_cluster(&config.nodes));
        Self { addresses, current: Mutex::default(), timeout: config.timeout }
    }

    /// Returns the first answer that a node gives. Only a `GET` is sent again once it may have arrived.
    pub async fn ask<T: DeserializeOwned>(
        &self,
        method: Method,
        path: &str,
        body: &str,
    ) -> Result<T, Error> {
        Ok(self.exchange(&method, path, (&fresh_key(), body)).await?)
    }

    /// Reads a route that lists the `nodes`, and whether each is `up`. A node that is cut off calls all others down. So unless
    /// most are up, every address is asked, and the one that sees the most is used from then on.
    pub async fn survey(&self, path: &'static str) -> Result<Value, Error> {
        let nodes = |view: &Value| view["nodes"].as_array().cloned().unwrap_or_default();
        let up = |view: &Value| nodes(view).iter().filter(|node| node["up"] == true).count();
        let mut best: Value = self.ask(Method::GET, path, "").await?;
        let (first, addresses) = (self.current.lock().clone(), self.addresses.lock().clone());
        let ask = |node: Endpoint| async move {
            let answer = watched(&node, Instant::now() + SURVEY_LIMIT, node.get(path)).await;
            Some((answer.ok()?.json::<Value>().ok()?, node))
        };
        let is_partial = |view: &Value| 2 * up(view) <= nodes(view).len();
        let others =
            addresses.into_iter().filter(|it| is_partial(&best) && Some(it) != first.as_ref());
        let mut others = JoinSet::from_iter(others.map(ask));
        while is_partial(&best)
            && let Some(Ok(answer)) = others.join_next().await
        {
            if let Some((view, node)) = answer.filter(|(view, _)| up(view) > up(&best)) {
                (best, *self.current.lock()) = (view, Some(node));
            }
        }
        Ok(best)
    }

    /// For a request that may be repeated: sends it until it has a final answer, or time runs out.
    pub async fn insist<T: DeserializeOwned>(
        &self,
        method: Method,
        path: &str,
        body: &str,
    ) -> Result<T, Error> {
        let (began, key, mut may_have_others) = (Instant::now(), fresh_key(), false);
        loop {
            let problem = match self.exchange(&method, path, (&key, body)).await {
                Ok(answer) => return Ok(answer),
                Err(problem) => problem,
            };
            if !problem.is_transient() || began.elapsed() > self.timeout {
                return Err(Error { may_have_others, ..problem.into() });
            }
            may_have_others |= problem.outcome == Outcome::Unknown;
            sleep(RETRY_PAUSE).await;
        }
    }

    /// Adds these nodes' advertised addresses, for use if none of the given ones answers any more.
    pub fn add_fallbacks(&self, nodes: &[Node]) {
        let mut addresses = self.addresses.lock();
        for url in nodes.iter().filter(|node| node.up).filter_map(|node| node.url.as_ref()) {
            let new = addresses[0].sibling(url).ok().filter(|new| !addresses.contains(new));
            addresses.extend(new);
        }
    }

    /// An endpoint for each node's own `/v1/node/` routes: its advertised address if that answers for this
    /// cluster, and otherwise the address in use, whose node relays.
    pub async fn nodes(&self, nodes: &[Node]) -> Result<BTreeMap<u64, Endpoint>, Error> {
        let (current, mut chosen) = (self.current(self.timeout).await?, JoinSet::new());
        for Node { id, url, up, .. } in nodes {
            let advertised = url.as_ref().filter(|_| *up).and_then(|url| current.sibling(url).ok());
            let (id, relay) = (*id, current.clone());
            chosen.spawn(async move {
                let endpoint = match advertised {
                    Some(own) if Probe::of(&own, ADVERTISED_LIMIT).await.is_ok() => own,
                    _ => relay,
                };
                (id, endpoint.for_node(id))
            });
        }
        Ok(chosen.join_all().await.into_iter().collect())
    }

    /// The same for routes that no node relays: each at its advertised address, whether that answers now or not.
    pub async fn own_addresses(&self, nodes: &[Node]) -> Result<BTreeMap<u64, Endpoint>, Error> {
        let current = self.current(self.timeout).await?;
        let endpoint = |Node { id, url, .. }: &Node| {
            let own = url.as_ref().map_or(Ok(current.clone()), |url| current.sibling(url));
            Ok((*id, own.map_err(Problem::from)?))
        };
        nodes.iter().map(endpoint).collect()
    }

    async fn exchange<T: DeserializeOwned>(
        &self,
        method: &Method,
        path: &str,
        (key, body): (&str, &str),
    ) -> Result<T, Problem> {
        let (deadline, headers) = (Instant::now() + self.timeout, [("idempotency-key", key)]);
        let mut tries_left = self.addresses.lock().len();
        loop {
            let node = self.current(deadline.saturating_duration_since(Instant::now())).await?;
            let exchange = node.exchange(method.clone(), path, &headers, body.to_owned());
            let problem = match watched(&node, deadline, exchange).await.and_then(|it| it.json()) {
                // A node that is cut off from its peers answers, but cannot serve.
                Err(it)
                    if it.is_of_the_address() || matches!(&*it.code, "unavailable" | "timeout") =>
                {
                    it
                }
                answer => return answer,
            };
            *self.current.lock() = None;
            self.addresses.lock().sort_by_key(|it| *it == node);
            tries_left -= 1;
            let may_repeat = problem.outcome == Outcome::Refused || method == Method::GET;
            if !may_repeat || tries_left == 0 || Instant::now() >= deadline {
                return Err(problem);
            }
        }
    }

    async fn current(&self, limit: Duration) -> Result<Endpoint, Problem> {
        if let Some(current) = self.current.lock().clone() {
            return Ok(current);
        }
        let addresses = self.addresses.lock().clone();
        let (first, _) = Probe::all(&addresses, limit).await?.0.swap_remove(0);
        Ok(self.current.lock().insert(first).clone())
    }
}
