//! Keeps requests open, and counts and times them.

use std::cell::{Cell, RefCell, RefMut};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use crank_client::api::Outcome;
use crank_client::{Client, Request};
use futures_util::future::try_join_all;
use hdrhistogram::Histogram;
use rand::SeedableRng;
use rand::rngs::StdRng;
use serde::Serialize;
use serde::de::DeserializeOwned;

/// The books can be checked only if every outcome is known, so a request outlasts any usual outage.
const PATIENCE: Duration = Duration::from_secs(300);

/// How much to send, and how fast.
#[derive(clap::Args)]
pub struct Pace {
    /// How many operations to make.
    #[arg(long, default_value_t = 100_000)]
    pub operations: u64,
    /// How many requests to keep open.
    #[arg(long, default_value_t = 64, value_parser = clap::value_parser!(u32).range(1..))]
    pub open: u32,
    /// Decides the operations and the actors' names, so each run on one cluster needs its own [default: a fresh one].
    #[arg(long)]
    pub seed: Option<u32>,
}

/// A run whose books were right.
#[derive(Debug, Serialize)]
pub struct Report {
    /// The seed that was used.
    pub seed: u32,
    /// How many requests succeeded.
    pub done: u64,
    /// How many the app turned down, for a reason that the load expects.
    pub declined: u64,
    /// Of both kinds.
    pub answered_per_s: f64,
    /// The median latency.
    pub p50_ms: f64,
    /// The 99th percentile of latency.
    pub p99_ms: f64,
    /// How long the netting took, if there was one.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub netting_ms: Option<f64>,
}

pub struct Driver {
    client: Client,
    operations: u64,
    open: u32,
    seed: u32,
    random: RefCell<StdRng>,
    latencies_us: RefCell<Histogram<u64>>,
    declined: Cell<u64>,
}

impl Driver {
    pub fn new(client: &Client, pace: &Pace) -> Result<Self> {
        let seed = pace.seed.unwrap_or_else(rand::random);
        Ok(Self {
            client: client.with_timeout(PATIENCE),
            operations: pace.operations,
            open: pace.open,
            seed,
            random: StdRng::seed_from_u64(seed.into()).into(),
            latencies_us: Histogram::new(3)?.into(),
            declined: Cell::new(0),
        })
    }

    /// The id of one of this run's actors.
    pub fn id(&self, number: u64) -> String {
        format!("{:x}-{number}", self.seed)
    }

    pub fn random(&self) -> RefMut<'_, StdRng> {
        self.random.borrow_mut()
    }

    /// Does some work for each number below `count`, with as many at once as may be open.
    pub async fn for_each(&self, count: u64, work: impl AsyncFn(u64) -> Result<()>) -> Result<()> {
        let next = Cell::new(0);
        let worker = async |_| {
            while next.get() < count {
                work(next.replace(next.get() + 1)).await?;
            }
            anyhow::Ok(())
        };
        try_join_all((0..self.open).map(worker)).await.map(drop)
    }

    /// Makes the run's operations.
    pub async fn measure(&self, operation: impl AsyncFn(u64) -> Result<()>) -> Result<Report> {
        let began = Instant::now();
        self.for_each(self.operations, operation).await?;
        let (latencies_us, declined) = (self.latencies_us.borrow(), self.declined.get());
        let quantile_ms = |quantile| latencies_us.value_at_quantile(quantile) as f64 / 1000.0;
        Ok(Report {
            seed: self.seed,
            done: latencies_us.len() - declined,
            declined,
            answered_per_s: latencies_us.len() as f64 / began.elapsed().as_secs_f64(),
            p50_ms: quantile_ms(0.5),
            p99_ms: quantile_ms(0.99),
            netting_ms: None,
        })
    }

    /// Sends a request that must succeed, and is not measured.
    pub async fn require<T: DeserializeOwned>(&self, request: &Request) -> Result<T> {
        let answer = self.client.send(request).await.with_context(|| describe(request))?;
        Ok(answer.decode()?)
    }

    /// Sends a measured request. Gives nothing if it has failed with one of these reasons. Any other failure ends the run.
    pub async fn attempt<T: DeserializeOwned>(
        &self,
        request: &Request,
        reasons: &[&str],
    ) -> Result<Option<T>> {
        let began = Instant::now();
        let answer = self.client.send(request).await;
        self.latencies_us.borrow_mut().record(began.elapsed().as_micros() as u64)?;
        match answer {
            Ok(answer) => Ok(Some(answer.decode()?)),
            Err(error)
                if error.outcome() == Outcome::Failed
                    && reasons.iter().any(|reason| error.problem.detail.contains(reason)) =>
            {
                self.declined.set(self.declined.get() + 1);
                Ok(None)
            }
            Err(error) => Err(error).with_context(|| describe(request)),
        }
    }
}

fn describe(request: &Request) -> String {
    let actor = request.actor();
    format!("a request to {}/{}", actor.actor_type, actor.id)
}
