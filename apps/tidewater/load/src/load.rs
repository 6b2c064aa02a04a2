//! A run: its options, and its three phases of opening, trading and closing.

use std::collections::BTreeMap;
use std::iter::repeat_with;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use crank_client::api::Outcome;
use crank_client::{Client, CredentialFlags};
use tokio::sync::mpsc;
use xxhash_rust::xxh3::xxh3_64;

use crate::actors;
use crate::copies::{Fingerprint, Share};
use crate::crew::{BULK_IN_FLIGHT, Crew, PATIENCE};
use crate::funding::fund;
use crate::market::{Funding, Market};
use crate::names::Ids;
use crate::progress::Progress;
use crate::report::Report;
use crate::skew::Skew;
use crate::tally::Tally;
use crate::trading::{Fate, Floor};
use crate::traffic::{Due, Reads, Schedule, Surge, Traffic, pace};
use crate::worker::Worker;

/// By default a set rate may leave this many in flight: about two seconds of Tidewater's peak.
const PACED_IN_FLIGHT: usize = 300_000;
/// The bursts that may wait for one thread. Later ones are not drawn until it has room, and are then overdue.
const BURSTS_QUEUED: usize = 256;
/// The rate that one thread is given by default, about a third of what it can send.
const RATE_A_THREAD: f64 = 60_000.0;
/// When saturating, there is one thread for so many cores. A request costs it under an eighth of what it costs the nodes,
/// and further threads would only make more and smaller writes.
const CORES_A_THREAD: usize = 8;

/// The options of `tidewater load`.
#[derive(Debug, Clone, clap::Parser)]
pub struct Load {
    /// One or more nodes, with commas between them.
    #[arg(long, env = "CRANK_URL", default_value = "http://127.0.0.1:7401")]
    pub url: String,
    /// The exchange's token, and the cluster's authority.
    #[command(flatten)]
    pub credentials: CredentialFlags,
    /// How many firms to open.
    #[arg(long, default_value_t = 1_000)]
    pub firms: u32,
    /// How many contracts to open.
    #[arg(long, default_value_t = 20_000)]
    pub contracts: u32,
    /// Requests a second, from all copies together. 0 sends as fast as answers come.
    #[arg(long, default_value_t = 2_000.0)]
    pub rate: f64,
    /// How long to measure.
    #[arg(long, default_value_t = 10)]
    pub seconds: u32,
    // Keeps the first seconds out of the figures. Set it to measure a cluster that has settled
    // down. No gain was measured, no reason for the default is recorded, and there is no journal
    // entry.
    /// Seconds of traffic before that, checked but not measured.
    #[arg(long, default_value_t = 0)]
    pub warmup: u32,
    // A skew, like --funding and --reads, gains a harder workload, and no speed. No reason is
    // recorded for the plain defaults. Set them to try hot firms, scarce funds and their reads. See
    // journal/load-and-checker.md and, for figures, journal/handing-out-rights.md.
    /// How trades fall on firms.
    #[arg(long, value_enum, default_value_t = Skew::Uniform)]
    pub skew: Skew,
    /// How contracts are named.
    #[arg(long, value_enum, default_value_t = Ids::Beside)]
    pub ids: Ids,
    /// How much firms open with. Exact and thin are worked out from the schedule, so they need a --rate.
    #[arg(long, value_enum, default_value_t = Funding::Plenty)]
    pub funding: Funding,
    /// What the reads ask for.
    #[arg(long, value_enum, default_value_t = Reads::Even, conflicts_with = "settle_only")]
    pub reads: Reads,
    // This and --contracts-on show who feels whom. Off because the market then uses only some
    // kernels. Set them for runs side by side. No gain was measured, and there is no journal entry.
    /// Keep the firms to these kernels, with commas between them.
    #[arg(long, value_delimiter = ',', value_name = "KERNELS")]
    pub firms_on: Vec<u32>,
    /// Keep the contracts to these kernels. They then have plain ids.
    #[arg(long, value_delimiter = ',', value_name = "KERNELS")]
    pub contracts_on: Vec<u32>,
    // Gains a span at another rate, and no speed. Off because the usual load is steady. Set it to
    // see how a cluster takes a burst. See journal/rig.md.
    /// Send at --surge-rate instead from this measured second, counting from 0.
    #[arg(long, requires = "surge_rate", value_name = "SECOND")]
    pub surge_at: Option<u32>,
    /// Requests a second during the surge, from all copies together.
    #[arg(long, requires = "surge_at")]
    pub surge_rate: Option<f64>,
    /// How long the surge lasts.
    #[arg(long, requires = "surge_at", default_value_t = 1)]
    pub surge_seconds: u32,
    // Lets a script prepare the open market, or begin a fault with the first trade. Off because it
    // waits for input. See journal/rig.md.
    /// Once the market is open, print its prefix and wait for a line on standard input.
    #[arg(long)]
    pub on_cue: bool,
    /// Decides the actors' names, their data and the traffic [default: a fresh one].
    #[arg(long)]
    pub seed: Option<u64>,
    // Gains a load of trades alone. Off because the usual workload has one read in ten requests.
    // Turn it on when only settlements matter. No gain was measured, and there is no journal entry.
    /// Send no reads.
    #[arg(long)]
    pub settle_only: bool,
    /// The most requests that this copy has in flight [default: 4096 at --rate 0, else 300000].
    #[arg(long)]
    pub in_flight: Option<usize>,
    /// How long a request is tried before it counts as refused or unknown.
    #[arg(long, default_value_t = 30_000)]
    pub timeout_ms: u64,
    /// Threads that send [default: as the rate needs].
    #[arg(long)]
    pub threads: Option<usize>,
    /// The most packets that each of them sends in a second.
    #[arg(long, default_value_t = crank_client::PACKETS_PER_S)]
    pub packets: std::num::NonZeroU32,
    /// How many generators share this run. Give them all the same options, but for --copy.
    #[arg(long, default_value_t = 1)]
    pub copies: u32,
    /// Which of them this is, from 0.
    #[arg(long, default_value_t = 0)]
    pub copy: u32,
    /// Print no progress.
    #[arg(long)]
    pub quiet: bool,
}

/// Lets a program follow a run from another thread, and end its trading early.
#[derive(Debug, Default)]
pub struct Watch {
    /// Each worker counts in one of these.
    settled: [Stripe; 16],
    stopped: AtomicBool,
}

/// A counter on cache lines of its own.
#[derive(Debug, Default)]
#[repr(align(128))]
struct Stripe(AtomicU64);

impl Watch {
    /// How many trades have settled so far.
    pub fn settled(&self) -> u64 {
        self.settled.iter().map(|Stripe(count)| count.load(Relaxed)).sum()
    }

    /// Sends no more orders. The books are still checked, but rates are over the full `seconds`.
    pub fn stop(&self) {
        self.stopped.store(true, Relaxed);
    }

    pub(crate) fn count(&self, worker: usize, fate: Fate) {
        let Stripe(count) = &self.settled[worker % self.settled.len()];
        count.fetch_add(u64::from(fate == Fate::Settled), Relaxed);
    }

    pub(crate) fn is_stopped(&self) -> bool {
        self.stopped.load(Relaxed)
    }
}

impl Load {
    /// The default options, against these nodes.
    pub fn against(urls: &str) -> Self {
        clap::Parser::parse_from(["load", "--url", urls])
    }

    /// Says what is wrong with the options, if anything.
    pub fn validate(&self) -> Result<()> {
        self.credentials.config(&self.url)?;
        ensure!(self.firms > 0 && self.seconds > 0, "--firms and --seconds must be at least 1");
        ensure!(self.rate.is_finite() && self.rate >= 0.0, "--rate must be 0 or more");
        let surges = self.surge_rate.is_none_or(|rate| rate.is_normal() && rate > 0.0);
        ensure!(surges, "--surge-rate must be more than 0");
        ensure!(self.surge_seconds > 0, "--surge-seconds must be at least 1");
        ensure!(self.surge_at.is_none() || !self.saturates(), "a surge needs a --rate");
        ensure!(
            self.funding == Funding::Plenty || !self.saturates(),
            "exact and thin funding need a --rate: at --rate 0, nobody knows what the run will spend"
        );
        ensure!(self.copy < self.copies, "--copy must be less than --copies");
        let least = self.copies * self.skew.turns(self.firms, self.contracts);
        ensure!(self.contracts >= least, "--contracts must be at least {least} for these copies");
        ensure!(self.copies == 1 || self.seed.is_some(), "copies that share a run need a --seed");
        ensure!(self.in_flight != Some(0), "--in-flight must be at least 1");
        ensure!(self.threads != Some(0), "--threads must be at least 1");
        Ok(())
    }

    /// Runs to the end. It is an error if trading cannot begin; later trouble is in the report.
    pub fn run(&self) -> Result<Report> {
        self.run_watched(&Watch::default())
    }

    /// As [`Load::run`].
    pub fn run_watched(&self, watch: &Watch) -> Result<Report> {
        self.validate()?;
        let mut config = self.credentials.config(&self.url)?.timeout(self.timeout());
        config.shortens_waits = false;
        config.packets_per_s = self.packets;
        let crew = Crew::connect(&config, self.threads().min(self.in_flight()))?;
        let seed = self.seed.unwrap_or_else(|| rand::random::<u32>().into());
        let prefix = crew.alone(async |client| self.claim_prefix(client, seed).await)?;
        let mut market = Market::new(prefix, seed, self.firms, self.contracts, self.skew);
        let all_traffic = self.traffic(&market, Share::WHOLE, 0);
        fund(&mut market, self.funding, all_traffic, self.schedule());
        crew.alone(async |client| {
            market.name(client, self.ids, &self.firms_on, &self.contracts_on)
        })?;
        let floor = Floor::new(&market, self.share().is_whole());

        let opening = Instant::now();
        self.open(&market, &crew).context("cannot open the market")?;
        let opening_s = opening.elapsed().as_millis() as f64 / 1000.0;
        if self.on_cue {
            eprintln!("load: ready, with prefix {}", market.prefix);
            std::io::stdin().read_line(&mut String::new())?;
        }
        let tally = self.trade(&floor, &crew, watch);
        if let Err(error) = crate::closing::close(&floor, &crew, self.share(), self.progress()) {
            floor.findings.add(format!("the final books could not be checked: {error:#}"));
        }
        let (prefix, is_shared) = (market.prefix.clone(), !self.share().is_whole());
        Ok(Report::new(&tally, &floor.findings, seed, prefix, opening_s, is_shared))
    }

    /// Finds names that no earlier run on this cluster has used. A lone copy can move on to the
    /// next ones if its seed has been here before; several would have to agree on that.
    async fn claim_prefix(&self, client: &Client, seed: u64) -> Result<String> {
        let Self { firms, contracts, skew, ids, funding, reads, copy, copies, .. } = self;
        for round in 0..if *copies == 1 { 10_000 } else { 1 } {
            let run = format!(
                "{seed} {firms} {contracts} {skew:?} {ids:?} {funding:?} {reads:?} {copies} {round}"
            );
            let prefix = format!("{:08x}", xxh3_64(run.as_bytes()) as u32);
            let claim = actors::open_firm(&format!("{prefix}-claim{copy}"), 0, &BTreeMap::new());
            match client.with_timeout(PATIENCE).send(&claim).await {
                Ok(_) => return Ok(prefix),
                Err(error) if error.outcome() == Outcome::Failed => {}
                Err(error) => return Err(error).context("cannot open one of Tidewater's firms"),
            }
        }
        bail!("seed {seed} has been used on this cluster: give another")
    }

    fn open(&self, market: &Market, crew: &Crew) -> Result<()> {
        let share = self.share();
        let open = |phase, total: u32, request: fn(&Market, u32) -> crank_client::Request| {
            let ours: Vec<u32> = (0..total).filter(|&number| share.has(number)).collect();
            self.progress().count(phase, ours.len(), |done| {
                crew.each(&ours, BULK_IN_FLIGHT, async |client, &number| {
                    client.with_timeout(PATIENCE).send(&request(market, number)).await?;
                    done.step();
                    Ok(())
                })
            })
        };
        open("opening firms", market.firms(), Market::open_firm)?;
        open("opening contracts", market.contracts(), Market::open_contract)?;
        if !share.is_whole() {
            let nothing = Fingerprint::default();
            crew.alone(async |client| share.meet(client, market, "opened", &nothing).await)?;
        }
        Ok(())
    }

    fn trade(&self, floor: &Floor, crew: &Crew, watch: &Watch) -> Tally {
        let start = Instant::now();
        let measured = start + Duration::from_secs(self.warmup.into());
        let end = measured + Duration::from_secs(self.seconds.into());
        let tally = Tally::new(measured, self.seconds, crew.size());
        let traffic = |number| self.traffic(floor.market, self.share(), number);
        let (in_flight_max, timeout) = (self.in_flight().div_ceil(crew.size()), self.timeout());
        let worker =
            |number| Worker { number, floor, tally: &tally, watch, in_flight_max, timeout };

        let saturate = || {
            crew.together(0.., async |client, number: usize| {
                let (worker, mut traffic) = (worker(number), traffic(number as u32));
                let draw = async |orders: &mut Vec<Due>, room| {
                    let at = Instant::now();
                    let time_s = (at - start).as_secs_f64() - f64::from(self.warmup);
                    let drawn = repeat_with(|| traffic.next(floor.market, time_s)).flatten();
                    let room = if at < end { room } else { 0 };
                    orders.extend(drawn.take(room).map(|order| Due { at, order }));
                    at < end
                };
                floor.resolve_doubts_during(client, worker.trade(client, draw)).await
            })
        };
        let keep_pace = || {
            let channels = (0..crew.size()).map(|_| mpsc::channel(BURSTS_QUEUED));
            let (senders, receivers): (Vec<_>, Vec<_>) = channels.unzip();
            let orders = traffic(0).scheduled(floor.market, self.schedule());
            std::thread::scope(|scope| {
                scope.spawn(move || pace(orders, (start, end), &senders));
                let receivers = receivers.into_iter().enumerate();
                crew.together(receivers, async |client, (number, mut bursts)| {
                    let (worker, mut burst) = (worker(number), Vec::new().into_iter());
                    let take = async |orders: &mut Vec<Due>, room| {
                        if burst.len() == 0 {
                            let Some(next) = bursts.recv().await else { return false };
                            burst = next.into_iter();
                        }
                        orders.extend(burst.by_ref().take(room));
                        true
                    };
                    floor.resolve_doubts_during(client, worker.trade(client, take)).await
                })
            })
        };
        self.progress().trade(&tally, &floor.findings, || {
            if self.saturates() { saturate() } else { keep_pace() }
        });
        tally
    }

    fn traffic(&self, market: &Market, share: Share, sequence: u32) -> Traffic {
        Traffic::new(market, share, (!self.settle_only).then_some(self.reads), sequence)
    }

    fn schedule(&self) -> Schedule {
        let Self { warmup, seconds, rate, .. } = *self;
        let surge = |(first, rate)| Surge { first, seconds: self.surge_seconds, rate };
        Schedule { warmup, seconds, rate, surge: self.surge_at.zip(self.surge_rate).map(surge) }
    }

    fn saturates(&self) -> bool {
        self.rate == 0.0
    }

    fn share(&self) -> Share {
        Share { copy: self.copy, copies: self.copies }
    }

    fn progress(&self) -> Progress {
        Progress { quiet: self.quiet }
    }

    fn timeout(&self) -> Duration {
        Duration::from_millis(self.timeout_ms)
    }

    fn in_flight(&self) -> usize {
        self.in_flight.unwrap_or(if self.saturates() { BULK_IN_FLIGHT } else { PACED_IN_FLIGHT })
    }

    fn threads(&self) -> usize {
        // For one second, a thread can send twice its usual rate.
        let stretch = if self.surge_seconds == 1 { 2.0 } else { 1.0 };
        let highest = self.rate.max(self.surge_rate.unwrap_or(0.0) / stretch);
        let for_rate = (highest / f64::from(self.copies) / RATE_A_THREAD).ceil() as usize;
        let for_opening = (self.contracts / self.copies / 250_000).min(4) as usize;
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let wanted = match self.saturates() {
            true => (cores / CORES_A_THREAD).clamp(2, 8),
            false => for_rate.max(for_opening),
        };
        self.threads.unwrap_or(wanted.min(cores).max(1))
    }
}
