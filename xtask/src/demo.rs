//! `cargo xtask demo`: the whole story, on a real cluster, in under a minute.

use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};
use std::thread::available_parallelism;

use anyhow::{Context, Result, ensure};
use crank_harness::{Cluster, Replayed, Setup};
use tidewater::Report;

use crate::build::{Built, release};
use crate::shell::root;

const NODES: u32 = 3;
const KERNELS: u32 = 6;
const SECONDS: u32 = 16;
/// When each day is closed.
const CLOSES: [(u32, &str); 2] = [(1, "monday"), (11, "tuesday")];
const KILL_AFTER_S: u32 = 4;
const RESTART_AFTER_S: u32 = 8;

#[derive(clap::Args)]
pub struct Options {
    /// Requests a second [default: 500 a core, and at most 10,000]
    #[arg(long)]
    rate: Option<usize>,
    // Gains a cluster to look at. Off because the demo then never ends by itself. Turn it on to try
    // the console. No gain was measured, and there is no journal entry.
    /// Afterwards keep the cluster up and trading, to be looked at in the console, until interrupted
    #[arg(long)]
    stay: bool,
}

impl Options {
    pub fn run(self) -> Result<()> {
        let built = release()?;
        let rate = self.rate.unwrap_or((500 * available_parallelism()?.get()).min(10_000));

        heading(&format!(
            "Starting {NODES} nodes, with three replicas of each of {KERNELS} kernels"
        ));
        let setup = Setup::new(&built.crank).inside(root().join("target")).shape(NODES, KERNELS, 3);
        let mut cluster = setup.app(&built.tidewater_wasm).flags(["--allow-faults"]).start()?;
        for node in cluster.all().into_iter().map(|id| cluster.node(id)) {
            println!("node {}  {}  pid {}", node.id, node.url, node.pid);
        }
        // Kernel 0 prefers node 1, which is therefore about to be killed, and its console with it.
        let console = format!("{}/", cluster.node(NODES.into()).url);
        println!("\nWatch it in the console: {console}");

        heading(&format!("Trading at {rate} requests a second, and checking every answer"));
        let report = trade_through_a_crash(&mut cluster, &built, rate)?;
        heading("Reading back every firm, and every contract that traded");
        println!("{report}");
        ensure!(report.ok, "the books do not agree");

        heading(
            "Adding up cash and every symbol at both closes, with the query in docs/operations/closing.md",
        );
        let duckdb = crank_forge::duckdb_programs()?.join("duckdb");
        let (assets, off) = cluster.compare_closes(&duckdb)?;
        println!("{assets} assets, of whose totals {off} differ");
        ensure!(off == 0, "the closes do not agree");

        heading("Exporting the history, and running it again offline from the first batch");
        let kernels = cluster.audit(&cluster.folder().join("export"))?;
        for Replayed { kernel, batch, hash, deliveries } in &kernels {
            println!(
                "kernel {kernel}  {deliveries:>7} deliveries  batch {batch:>6}  {hash:.16}  \
                 as on all three replicas"
            );
        }

        if self.stay {
            return stay(&cluster, &built, &console);
        }
        drop(cluster);
        heading(&format!(
            "{} trades settled through a crash. The books and the hashes agree, and the cluster is \
             cleared away. With --stay it is kept, for the console.",
            report.settled
        ));
        Ok(())
    }
}

/// Runs `tidewater load`, and takes the cues for the crash from its lines of progress.
fn trade_through_a_crash(cluster: &mut Cluster, built: &Built, rate: usize) -> Result<Report> {
    let options = format!("--firms 1000 --contracts 20000 --rate {rate} --seconds {SECONDS}");
    let mut command = Command::new(&built.tidewater);
    command.args(["load", "--json", "--skew", "clearing", "--url", &cluster.urls()]);
    command.args(options.split(' ')).stdout(Stdio::piped()).stderr(Stdio::piped());
    let mut load = cluster.enclose(&mut command).spawn()?;

    let mut victim = None;
    for line in BufReader::new(load.stderr.take().context("no progress to read")?).lines() {
        let line = line?;
        println!("{line}");
        let second = line.split_once(" s ").and_then(|(second, _)| second.trim().parse().ok());
        if let Some((_, day)) = CLOSES.into_iter().find(|close| Some(close.0) == second) {
            let id = cluster.close_day(day)?["id"].to_string();
            println!("       {day} is closed while trading goes on, as snapshot {id}");
        }
        match (second, victim) {
            (Some(KILL_AFTER_S), _) => {
                let leader = *victim.insert(cluster.leader(0)?);
                let kernels = cluster.describe()?.kernels.into_iter();
                let led = kernels.filter(|it| it.leader == Some(leader)).map(|it| it.id);
                println!(
                    "       kill -9 node {leader}, the leader of kernels {:?}",
                    Vec::from_iter(led)
                );
                cluster.kill(&[leader])?;
            }
            (Some(RESTART_AFTER_S), Some(node)) => {
                println!("       node {node} starts again, and catches up");
                cluster.restart(&[node])?;
            }
            _ => {}
        }
    }
    let json = load.wait_with_output()?.stdout;
    let report = serde_json::from_slice(&json).context("the load ended without a report")?;
    ensure!(victim.is_some() && cluster.running() == cluster.all(), "the crash missed its cue");
    Ok(report)
}

/// Trades gently until this process is ended, which clears the cluster away.
fn stay(cluster: &Cluster, built: &Built, console: &str) -> Result<()> {
    heading(&format!(
        "The books and the hashes agree. The console stays at {console} until Ctrl-C"
    ));
    println!(
        "To see its alarm:\n  {} fault diverge --url {} --node 1 --kernel 0",
        built.crank.display(),
        cluster.node(1).url
    );
    loop {
        let mut load = Command::new(&built.tidewater);
        load.args(["load", "--skew", "clearing", "--url", &cluster.urls()]);
        load.args("--firms 100 --contracts 2000 --rate 200 --seconds 3600".split(' '));
        let output = cluster.enclose(&mut load).output()?;
        ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stdout));
    }
}

fn heading(text: &str) {
    println!("\n==> {text}");
}
