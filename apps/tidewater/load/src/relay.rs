//! One client's wait for a call that passes through a chain of kernels.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use crank_client::{Client, CredentialFlags};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::actors;
use crate::crew::Crew;
use crate::report::Waits;
use crate::tally::{new_waits, record_wait};

/// Calls of each kind that come before the measured ones.
const WARMUP_CALLS: u32 = 10;

/// The options of `tidewater relay`.
#[derive(Debug, Clone, clap::Args)]
pub struct Relay {
    /// One or more nodes, with commas between them.
    #[arg(long, env = "CRANK_URL", default_value = "http://127.0.0.1:7401")]
    pub url: String,
    /// The exchange's token, and the cluster's authority.
    #[command(flatten)]
    pub credentials: CredentialFlags,
    /// How many drills are in the chain, each on a kernel of its own.
    #[arg(long, default_value_t = 12, value_parser = clap::value_parser!(u32).range(1..))]
    pub kernels: u32,
    /// How many calls of each kind to time.
    #[arg(long, default_value_t = 300)]
    pub calls: u32,
    /// Decides the drills' names, and so the order of the kernels [default: a fresh one].
    #[arg(long)]
    pub seed: Option<u64>,
}

/// What `tidewater relay` ends with.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct RelayReport {
    /// Whether every call reported the right number of hops.
    pub ok: bool,
    /// The kernels, in the order of the chain.
    pub kernels: Vec<u32>,
    /// Waits when each drill replies to the one before it.
    pub plain: Waits,
    /// Waits when the last drill answers directly.
    pub forwarded: Waits,
}

impl Relay {
    /// Makes the calls one at a time, plain and forwarded in turn.
    pub fn run(&self) -> Result<RelayReport> {
        Crew::connect(&self.credentials.config(&self.url)?, 1)?.alone(async |client| {
            let (kernels, drills): (Vec<_>, Vec<_>) = self.chain(client).await?.into_iter().unzip();
            let (first, path) = drills.split_first().context("the chain is empty")?;
            let (mut ok, mut waits) = (true, [new_waits(), new_waits()]);
            for call in 0..WARMUP_CALLS + self.calls {
                for (forward, waits) in [false, true].into_iter().zip(&mut waits) {
                    let (request, sent) = (actors::relay(first, path, forward), Instant::now());
                    let answer = client.send(&request).await?;
                    if call >= WARMUP_CALLS {
                        record_wait(waits, sent.elapsed());
                    }
                    ok &= answer.decode::<Value>()? == json!({"hops": path.len()});
                }
            }
            let [plain, forwarded] = waits.each_ref().map(Waits::of);
            Ok(RelayReport { ok, kernels, plain, forwarded })
        })
    }

    /// Tries names until it has enough drills on different kernels.
    async fn chain(&self, client: &Client) -> Result<Vec<(u32, String)>> {
        let (wanted, present) = (self.kernels as usize, client.cluster().await?.kernels.len());
        ensure!(wanted <= present, "the cluster has {present} kernels: lower --kernels");
        let seed = self.seed.unwrap_or_else(|| rand::random::<u32>().into());
        let mut found = BTreeMap::new();
        for number in 0..100 * present {
            let drill = format!("{seed:x}-d{number}");
            found.entry(client.kernel_of("drill", &drill).await?).or_insert((number, drill));
            if found.len() == wanted {
                break;
            }
        }
        ensure!(found.len() == wanted, "drills live on only {} kernels", found.len());
        let mut chain: Vec<_> = found.into_iter().collect();
        chain.sort_by_key(|&(_, (number, _))| number);
        Ok(chain.into_iter().map(|(kernel, (_, drill))| (kernel, drill)).collect())
    }
}

impl fmt::Display for RelayReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "kernels    {:?}", self.kernels)?;
        writeln!(formatter, "plain      {}", self.plain)?;
        writeln!(formatter, "forwarded  {}", self.forwarded)?;
        formatter.write_str(match self.ok {
            true => "ok         every call counted its hops",
            false => "FAILED     a call miscounted its hops",
        })
    }
}
