//! The flags of every command that talks to a cluster.

use std::time::{Duration, Instant};

use anyhow::Result;
use crank_client::api::{Outcome, Problem};
use crank_client::{
    Client, Config, CredentialFlags, Endpoint, Error, Method, TransportError, fresh_key,
};
use serde::de::DeserializeOwned;
use serde_json::Value;

use crate::report::Usage;

const RETRY_PAUSE: Duration = Duration::from_millis(250);
const TIMEOUT_MS: u64 = 15_000;

#[derive(clap::Args)]
#[command(next_help_heading = "Cluster")]
pub struct Remote {
    /// Any node, or several with commas between them
    #[arg(long, env = "CRANK_URL", default_value = "http://127.0.0.1:7401", value_parser = Config::new)]
    url: Config,
    #[command(flatten)]
    credentials: CredentialFlags,
    /// How long to keep trying
    #[arg(long, env = "CRANK_TIMEOUT_MS", value_name = "MS", default_value_t = TIMEOUT_MS)]
    timeout_ms: u64,
}

impl Remote {
    pub fn at(url: Config, credentials: CredentialFlags) -> Self {
        Self { url, credentials, timeout_ms: TIMEOUT_MS }
    }

    /// A client that finds leaders and retries.
    pub async fn client(&self) -> Result<Client> {
        let connected = Client::connect(self.config()?.timeout(self.timeout())).await;
        // However the greeting ended, the request itself was never sent.
        let unsent = |Error { problem, .. }| match problem.outcome {
            Outcome::Refused => problem,
            _ => Problem { outcome: Outcome::Refused, status: 503, ..problem },
        };
        Ok(connected.map_err(|error| Error::from(unsent(error)))?)
    }

    /// Sends an operator's request once, to the first node that takes a connection. Unlike the
    /// client, this needs no kernel to be serving.
    pub async fn ask<T: DeserializeOwned>(&self, method: Method, path: &str) -> Result<T> {
        self.exchange(method, path, (&fresh_key(), "")).await
    }

    /// The same, with a body.
    pub async fn post(&self, path: &str, body: &Value) -> Result<Value> {
        self.exchange(Method::POST, path, (&fresh_key(), &body.to_string())).await
    }

    /// For a request that may be repeated: sends it until it has an answer that will not change, or
    /// time runs out.
    pub async fn insist<T: DeserializeOwned>(
        &self,
        method: Method,
        path: &str,
        body: &str,
    ) -> Result<T> {
        let (began, key, mut may_be_saved) = (Instant::now(), fresh_key(), false);
        loop {
            let mut answer = self.exchange(method.clone(), path, (&key, body)).await;
            let Some(error) = answer.as_mut().err().and_then(|it| it.downcast_mut::<Error>())
            else {
                return answer;
            };
            error.may_have_others = may_be_saved;
            may_be_saved |= error.problem.outcome == Outcome::Unknown;
            if !error.problem.is_transient() || began.elapsed() > self.timeout() {
                return answer;
            }
            tokio::time::sleep(RETRY_PAUSE).await;
        }
    }

    async fn exchange<T: DeserializeOwned>(
        &self,
        method: Method,
        path: &str,
        (key, body): (&str, &str),
    ) -> Result<T> {
        let headers = [("idempotency-key", key)];
        let exchange = async |node: &Endpoint| {
            let response = node.exchange(method.clone(), path, &headers, body.to_owned());
            tokio::time::timeout(self.timeout(), response).await
        };
        let mut unreachable = None;
        for node in &self.config()?.nodes {
            match exchange(node).await.map_err(|_| anyhow::anyhow!("{node} did not answer"))? {
                Err(error @ TransportError::Connect(..)) => unreachable = Some(error),
                response => {
                    let answer = response.map_err(Problem::from).and_then(|it| it.json());
                    return Ok(answer.map_err(Error::from)?);
                }
            }
        }
        Err(Error::from(Problem::from(unreachable.expect("a URL names at least one node"))).into())
    }

    /// The node at a URL that the cluster has named, with the same credentials.
    pub fn endpoint(&self, url: &str) -> Result<Endpoint> {
        Ok(self.config()?.nodes[0].sibling(url)?)
    }

    fn config(&self) -> Result<Config, Usage> {
        let credentials = self.credentials.load().map_err(|error| Usage(error.to_string()))?;
        Ok(self.url.clone().credentials(&credentials))
    }

    /// Waits until one of the given nodes says that it is ready. That takes no token.
    pub async fn until_ready(&self) -> Result<()> {
        let nodes = self.config()?.nodes;
        let is_ready = async |node: &Endpoint| {
            let answer = tokio::time::timeout(8 * RETRY_PAUSE, node.get("/readyz")).await;
            answer.is_ok_and(|answer| answer.is_ok_and(|it| it.status == 200))
        };
        let began = Instant::now();
        for node in nodes.iter().cycle().take_while(|_| began.elapsed() < self.timeout()) {
            if is_ready(node).await {
                return Ok(());
            }
            tokio::time::sleep(RETRY_PAUSE).await;
        }
        anyhow::bail!("waited {} ms; the nodes' logs say why", self.timeout_ms)
    }

    pub fn timeout(&self) -> Duration {
        Duration::from_millis(self.timeout_ms)
    }
}
