//! The flags of every command that talks to a cluster.

use std::collections::BTreeMap;
use std::sync::OnceLock;
use std::time::{Duration, Instant};

use anyhow::Result;
use crank_client::api::{Cluster, Outcome, Problem};
use crank_client::{Client, Config, CredentialFlags, Endpoint, Error, Gateway, Method};
use serde::de::DeserializeOwned;
use serde_json::Value;

use crate::report::Usage;

const RETRY_PAUSE: Duration = Duration::from_millis(250);
const TIMEOUT: Duration = Duration::from_secs(15);

#[derive(clap::Args)]
#[command(next_help_heading = "Cluster")]
pub struct Remote {
    /// Any node or proxy, or several with commas between them
    #[arg(long, env = "CRANK_URL", default_value = "http://127.0.0.1:7401", value_parser = Config::new)]
    url: Config,
    #[command(flatten)]
    credentials: CredentialFlags,
    /// How long to keep trying [default: 15000, or 120000 for a deploy; a call that is saved is awaited to its end]
    #[arg(long, env = "CRANK_TIMEOUT_MS", value_name = "MS")]
    timeout_ms: Option<u64>,
    #[arg(skip)]
    gateway: OnceLock<Box<Gateway>>,
}

impl Remote {
    pub fn at(url: Config, credentials: CredentialFlags) -> Self {
        Self { url, credentials, timeout_ms: None, gateway: OnceLock::new() }
    }

    /// A client that finds leaders and retries.
    pub async fn client(&self) -> Result<Client> {
        let config = self.config()?.timeout(self.timeout()).connect_timeout(self.timeout());
        let connected = Client::connect(config).await;
        // However the greeting ended, the request itself was never sent.
        let unsent = |Error { problem, .. }| match problem.outcome {
            Outcome::Refused => problem,
            _ => Problem { outcome: Outcome::Refused, status: 503, ..problem },
        };
        Ok(connected.map_err(|error| Error::from(unsent(error)))?)
    }

    /// Sends an operator's request to the first address that answers. This needs no kernel to be serving.
    pub async fn ask<T: DeserializeOwned>(&self, method: Method, path: &str) -> Result<T> {
        Ok(self.gateway()?.ask(method, path, "").await?)
    }

    /// The same, with a body.
    pub async fn post(&self, path: &str, body: &impl serde::Serialize) -> Result<Value> {
        Ok(self.gateway()?.ask(Method::POST, path, &serde_json::to_string(body)?).await?)
    }

    /// Reads `/v1/cluster` or `/v1/nodes` at an address that is not cut off from most nodes, if there is one.
    pub async fn survey<T: DeserializeOwned>(&self, path: &'static str) -> Result<T> {
        Ok(serde_json::from_value(self.gateway()?.survey(path).await?)?)
    }

    /// For a request that may be repeated: sends it until it has a final answer, or time runs out.
    pub async fn insist<T: DeserializeOwned>(
        &self,
        method: Method,
        path: &str,
        body: &str,
    ) -> Result<T> {
        Ok(self.gateway()?.insist(method, path, body).await?)
    }

    /// An endpoint for each node's own `/v1/node/` routes, even if its address cannot be reached from here.
    pub async fn nodes(&self, cluster: &Cluster) -> Result<BTreeMap<u64, Endpoint>> {
        Ok(self.gateway()?.nodes(&cluster.nodes).await?)
    }

    /// One for the whole command, so that all its requests go to one cluster.
    pub fn gateway(&self) -> Result<&Gateway> {
        if let Some(gateway) = self.gateway.get() {
            return Ok(gateway);
        }
        let config = self.config()?.timeout(self.timeout());
        Ok(self.gateway.get_or_init(|| Box::new(Gateway::new(&config))))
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
        anyhow::bail!("waited {} ms; the nodes' logs say why", self.timeout().as_millis())
    }

    pub fn has_token(&self) -> bool {
        self.credentials.token.is_some()
    }

    pub fn timeout(&self) -> Duration {
        self.timeout_or(TIMEOUT)
    }

    /// For a command that takes longer than most.
    pub fn timeout_or(&self, usual: Duration) -> Duration {
        self.timeout_ms.map_or(usual, Duration::from_millis)
    }

    /// Whether the user has set a limit.
    pub fn has_deadline(&self) -> bool {
        self.timeout_ms.is_some()
    }
}
