//! The clients of a run: they send, and write down what comes back. They judge nothing.

mod audit;
mod bystanders;
mod closing;
mod desk;
mod readers;
mod survey;
mod upgrades;
mod waiting;
mod wire;

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use crank_client::CredentialFlags;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tidewater::{Load, Report, Skew, Watch};
use tokio::runtime::{Builder, Runtime};
use tokio::task::JoinSet;

use crate::record::{Entry, Recorder};
pub(crate) use bystanders::Bystanders;
use desk::{Desk, Owed};
pub(crate) use wire::Wire;

/// The crowd is stopped by hand. This only has to outlast any run that is within its patience.
const CROWD_OVERTIME_S: u32 = 1_800;

/// How much load, and for how long.
#[derive(Debug, Clone, clap::Args)]
pub struct Workload {
    /// How long to send
    #[arg(long, default_value_t = 120)]
    pub seconds: u32,
    /// Decides the faults and the requests, though not their timing
    #[arg(long, default_value_t = fastrand::u32(..).into(), hide_default_value = true)]
    pub seed: u64,
    /// Rounds that are played side by side, each at some 40 requests a second, all recorded
    #[arg(long, default_value_t = 16)]
    pub desks: usize,
    /// Requests a second from a `tidewater load` alongside, which checks itself
    #[arg(long, default_value_t = 1_000, value_parser = clap::value_parser!(u32).range(1..))]
    pub rate: u32,
}

/// Clients at work on a cluster.
pub struct Session {
    pub(crate) wire: Arc<Wire>,
    pub(crate) runtime: Runtime,
    stopping: Arc<AtomicBool>,
    desks: JoinSet<Vec<Owed>>,
    crowd: (Arc<Watch>, thread::JoinHandle<Result<Report>>),
}

impl Session {
    /// Waits until the cluster at these URLs serves Tidewater, and puts it under load.
    pub fn begin(
        urls: &str,
        credentials: &CredentialFlags,
        workload: &Workload,
        record: &Path,
    ) -> Result<Self> {
        // Each attempt that waits on a paused node holds a socket.
        let limit = getrlimit(Resource::Nofile);
        let _ = setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit });

        let runtime = Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
        let wire = Wire::connect(urls, credentials.clone(), Recorder::create(record)?);
        let wire = Arc::new(runtime.block_on(wire)?);
        let crowd = start_crowd(urls, credentials, workload);
        runtime.spawn(wire.clone().keep_watch());

        let (stopping, mut desks) = (Arc::new(AtomicBool::new(false)), JoinSet::new());
        let mut dice = fastrand::Rng::with_seed(workload.seed);
        for _ in 0..workload.desks {
            let desk = Desk::new(wire.clone(), dice.fork());
            desks.spawn_on(desk.work(stopping.clone()), runtime.handle());
        }
        Ok(Self { wire, runtime, stopping, desks, crowd })
    }

    /// From now on, keeps upgrading Tidewater to this module and rolling it back.
    pub fn keep_upgrading(&mut self, next: Vec<u8>) {
        let (wire, stopping) = (self.wire.clone(), self.stopping.clone());
        let flips = async move {
            if let Err(error) = upgrades::flip(wire.clone(), next, stopping).await {
                wire.record.write(&Entry::Trouble(format!("{error:#}")));
            }
            Vec::new()
        };
        self.desks.spawn_on(flips, self.runtime.handle());
    }

    /// Has these rounds' books read at the close too.
    pub(crate) fn adopt(&mut self, bystanders: Bystanders) {
        self.desks.spawn_on(bystanders.finish(), self.runtime.handle());
    }

    /// Lets the work finish, reads the final books, and audits the history with the given `crank`
    /// and a folder for the export. Every fault must have been undone.
    pub fn close(&mut self, crank: &Path, export: &Path) -> Result<()> {
        self.stopping.store(true, Relaxed);
        self.crowd.0.stop();
        let owed = self.runtime.block_on(async {
            self.wire.mend().await?;
            anyhow::Ok(std::mem::take(&mut self.desks).join_all().await.concat())
        })?;
        self.runtime.block_on(closing::read_books(&self.wire, owed));
        self.runtime.block_on(self.wire.readers.close(&self.wire))?;
        // An export is of a moment, and is compared with the replicas' last batches.
        while !self.crowd.1.is_finished() {
            thread::sleep(Duration::from_millis(20));
        }
        self.runtime.block_on(audit::audit(&self.wire, crank, export))
    }

    /// Ends the record, with what went wrong if the run was cut short.
    pub fn end(self, outcome: Result<()>) -> Result<()> {
        let Self { wire, runtime, crowd: (watch, crowd), .. } = self;
        watch.stop();
        drop(runtime);
        let outcome = outcome.and_then(|()| {
            let report = crowd.join().map_err(|_| anyhow!("it panicked")).flatten();
            let Report { ok, settled, findings, .. } = report.context("`tidewater load` failed")?;
            wire.record.write(&Entry::Crowd { ok, settled, findings });
            Ok(())
        });
        wire.record.write(&match outcome {
            Ok(()) => Entry::Closed,
            Err(error) => Entry::Trouble(format!("{error:#}")),
        });
        wire.record.flush()
    }
}

/// Brings volume, hot firms, and the real client with its long pipelined streams.
fn start_crowd(
    urls: &str,
    credentials: &CredentialFlags,
    workload: &Workload,
) -> (Arc<Watch>, thread::JoinHandle<Result<Report>>) {
    let load = Load {
        firms: 300,
        contracts: 5_000,
        skew: Skew::Clearing,
        rate: workload.rate.into(),
        seconds: workload.seconds + CROWD_OVERTIME_S,
        seed: Some(workload.seed),
        quiet: true,
        credentials: credentials.clone(),
        ..Load::against(urls)
    };
    let watch = Arc::new(Watch::default());
    let watched = watch.clone();
    let crowd = thread::spawn(move || load.run_watched(&watched));
    while watch.settled() == 0 && !crowd.is_finished() {
        thread::sleep(Duration::from_millis(20));
    }
    (watch, crowd)
}
