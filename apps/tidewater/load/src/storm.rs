//! Clients that lose their nerve: each sends one settlement again and again, or polls for its outcome,
//! and takes no notice of being refused. Whatever they are told must be the first answer.

use std::collections::BTreeMap;
use std::fmt;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use crank_client::{Answer, Client, CredentialFlags, Request};
use futures_util::future::{join, join_all};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::actors::{self, Summary, Trade};
use crate::crew::{BULK_IN_FLIGHT, Crew, PATIENCE};

const THREADS: usize = 2;

/// The options of `tidewater storm`.
#[derive(Debug, Clone, clap::Args)]
pub struct Storm {
    /// One or more nodes, with commas between them.
    #[arg(long, env = "CRANK_URL", default_value = "http://127.0.0.1:7401")]
    pub url: String,
    /// The exchange's token, and the cluster's authority.
    #[command(flatten)]
    pub credentials: CredentialFlags,
    /// Clients, each with a settlement of its own.
    #[arg(long, default_value_t = 8_192, value_parser = clap::value_parser!(u32).range(1..))]
    pub clients: u32,
    /// Repeats a second, from all of them together. None has two in flight.
    #[arg(long, default_value_t = 50_000, value_parser = clap::value_parser!(u32).range(1..))]
    pub rate: u32,
    /// How many of them also poll `/v1/requests`, without a pause and on a new connection each time.
    #[arg(long, default_value_t = 64)]
    pub pollers: u32,
    /// How long the storm lasts.
    #[arg(long, default_value_t = 2)]
    pub seconds: u32,
    // Lets a script choose when the storm begins. Off because it waits for input. Turn it on to
    // time the storm against another load. No gain was measured, and there is no journal entry.
    /// Once the settlements are made, wait for a line on standard input before beginning.
    #[arg(long)]
    pub on_cue: bool,
}

/// What `tidewater storm` ends with.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct StormReport {
    /// Whether every answer was the first one, and every trade settled once.
    pub ok: bool,
    /// How many repeats got each HTTP status.
    pub repeats: BTreeMap<u16, u64>,
    /// How many polls did.
    pub polls: BTreeMap<u16, u64>,
    /// How many answers were wrong.
    pub wrong: u64,
}

/// One client's settlement.
struct Settled {
    request: Request,
    first: Answer,
}

impl Storm {
    /// Settles each client's trade, storms, and reads the contracts back.
    pub fn run(&self) -> Result<StormReport> {
        let crew = Crew::connect(&self.credentials.config(&self.url)?.timeout(PATIENCE), THREADS)?;
        let settled = self.settle(&crew)?;
        if self.on_cue {
            eprintln!("storm: ready");
            std::io::stdin().read_line(&mut String::new())?;
        }

        let report = Mutex::new(StormReport::default());
        let end = Instant::now() + Duration::from_secs(self.seconds.into());
        crew.together(0.., async |client, worker: usize| {
            let ours = || settled.iter().enumerate().skip(worker).step_by(THREADS);
            let repeats = ours().map(|(nth, one)| self.repeat(client, nth, one, end, &report));
            let pollers = ours().take_while(|&(nth, _)| nth < self.pollers as usize);
            let polls = pollers.map(|(_, one)| poll(client, one, end, &report));
            join(join_all(repeats), join_all(polls)).await;
        });

        crew.each(&settled, BULK_IN_FLIGHT, async |client, one| {
            let answer = client.send(&actors::summary(one.request.actor().id)).await?;
            report.lock().wrong += u64::from(answer.decode::<Summary>()?.settled_count != 1);
            Ok(())
        })?;
        let report = report.into_inner();
        Ok(StormReport { ok: report.wrong == 0, ..report })
    }

    /// Each client has a firm that trades with itself, so the storm falls evenly on the kernels.
    fn settle(&self, crew: &Crew) -> Result<Vec<Settled>> {
        let (prefix, settled) = (rand::random::<u64>(), Mutex::new(Vec::new()));
        let names: Vec<_> = (0..self.clients).map(|nth| format!("{prefix:x}-{nth}")).collect();
        crew.each(&names, BULK_IN_FLIGHT, async |client, name| {
            client.send(&actors::open_firm(name, 1, &[("S".to_owned(), 1)].into())).await?;
            client.send(&actors::open_contract(name, name, name, "S")).await?;
            let request = actors::settle(name, Trade { qty: 1, price: 1 });
            let first = client.send(&request).await?;
            ensure!(first.request.is_some(), "an answer does not name its request");
            settled.lock().push(Settled { request, first });
            Ok(())
        })?;
        Ok(settled.into_inner())
    }

    async fn repeat(
        &self,
        client: &Client,
        nth: usize,
        settled: &Settled,
        end: Instant,
        report: &Mutex<StormReport>,
    ) {
        let spacing = Duration::from_secs(1) / self.rate;
        let mut due = Instant::now() + spacing * nth as u32;
        while due < end {
            tokio::time::sleep_until(due.into()).await;
            let told = client.send_once(&settled.request).await;
            let mut report = report.lock();
            let (status, right) = match told {
                Ok(again) => (200, settled.is_repeated_by(&again)),
                Err(problem) => (problem.status, problem.is_transient()),
            };
            *report.repeats.entry(status).or_default() += 1;
            report.wrong += u64::from(!right);
            due = Instant::now().max(due + spacing * self.clients);
        }
    }
}

async fn poll(client: &Client, settled: &Settled, end: Instant, report: &Mutex<StormReport>) {
    let path = format!("/v1/requests/{}", settled.first.request.as_deref().unwrap_or_default());
    while Instant::now() < end {
        let response = client.request(crank_client::Method::GET, &path, "").await;
        let told = response.map_err(|error| error.problem).and_then(|it| it.json::<Answer>());
        let mut report = report.lock();
        let (status, right) = match told {
            Ok(again) => (200, settled.is_repeated_by(&again)),
            Err(problem) => (problem.status, problem.is_transient()),
        };
        *report.polls.entry(status).or_default() += 1;
        report.wrong += u64::from(!right);
    }
}

impl Settled {
    fn is_repeated_by(&self, again: &Answer) -> bool {
        let first = &self.first;
        let results = [first, again].map(|answer| answer.result.as_ref().map(|json| json.get()));
        results[0] == results[1]
            && (&first.request, first.batch, &first.hash)
                == (&again.request, again.batch, &again.hash)
    }
}

impl fmt::Display for StormReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "repeats    {:?}", self.repeats)?;
        writeln!(formatter, "polls      {:?}", self.polls)?;
        match self.ok {
            true => write!(formatter, "ok         every answer was the first one"),
            false => write!(formatter, "FAILED     {} answers were wrong", self.wrong),
        }
    }
}
