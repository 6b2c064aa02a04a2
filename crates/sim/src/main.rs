//! The simulator's command line, which `cargo xtask sim` builds and runs.

use std::process::ExitCode;
use std::time::{Duration, Instant, SystemTime};

use clap::Parser;
use crank_sim::{
    Fault, Faults, Optimize, Report, Shape, Simulator, Sweep, Tracing, programs, sagas, tidewater,
};

/// Runs whole clusters from seeds, through storms of faults, and checks every promise.
#[derive(Parser)]
#[command(name = "cargo xtask sim")]
struct Arguments {
    /// Run this one seed, and say what it drew.
    #[arg(long, conflicts_with_all = ["seeds", "from"])]
    seed: Option<u64>,
    /// How many seeds to run.
    #[arg(long, default_value_t = 1_000)]
    seeds: u64,
    /// The first seed. By default, one that was never run before.
    #[arg(long)]
    from: Option<u64>,
    /// Print the story of the seed. Given twice: every message, write and run as well.
    #[arg(long, short, action = clap::ArgAction::Count, requires = "seed")]
    trace: u8,
    /// Print a hash of each seed's whole trace.
    #[arg(long)]
    digest: bool,
    /// Give every seed these faults and no others. With no list: none at all.
    #[arg(long, value_delimiter = ',', num_args = 0.., value_name = "FAULTS", value_parser = fault)]
    only: Option<Vec<Fault>>,
    /// Give every seed these faults, besides those that it draws.
    #[arg(long, value_name = "FAULTS", value_delimiter = ',')]
    with: Vec<Fault>,
    /// Leave these faults out.
    #[arg(long, value_delimiter = ',', value_name = "FAULTS", value_parser = fault)]
    without: Vec<Fault>,
    /// Use this cluster, with the production limits, instead of drawing one.
    #[arg(long, num_args = 3, value_names = ["NODES", "KERNELS", "REPLICAS"])]
    cluster: Option<Vec<u32>>,
    /// In that cluster, followers carry for a leader that has more packets a second than this.
    #[arg(long, requires = "cluster", default_value_t = crank_node::Limits::default().direct_packets)]
    direct_packets: u32,
    /// Deal that cluster's nodes out to three sites, with this round trip between them.
    #[arg(long, value_name = "MS", requires = "cluster")]
    site_rtt_ms: Option<u64>,
    // Gains requests that fail midway. Off because it takes the place of the trades. Turn it on
    // after a change to undos. No gain was measured, and there is no journal entry.
    /// Run the app of sagas, and not Tidewater.
    #[arg(long)]
    sagas: bool,
    // Gains requests that wait for conditions and are cancelled. Off because it changes what each seed of the sagas draws. Turn it on
    // after a change to either. No gain was measured. See journal/cancelling.md.
    /// Have the sagas' clients cancel half of their calls.
    #[arg(long, requires = "sagas")]
    cancels: bool,
    // Off because it takes the place of the trades. Turn it on after a change to transfers. No gain
    // was measured. See journal/transfers.md.
    /// Run transfers that wait for funds, and not Tidewater.
    #[arg(long, conflicts_with = "sagas")]
    transfers: bool,
    // Off because it takes the place of the trades. Turn it on after a change to forced recovery. No gain
    // was measured. See journal/simulator.md.
    /// Run random transactions that the oracle judges, and not Tidewater.
    #[arg(long, conflicts_with_all = ["sagas", "transfers"])]
    programs: bool,
    /// Stop after so many seeds have failed.
    #[arg(long, default_value_t = 10)]
    failures: usize,
    // Gains proof that the rare paths were reached; no gain was measured. Off because a short sweep
    // misses some, and would fail. Turn it on for one of 20,000 seeds. See journal/simulator.md.
    /// Print how many seeds reached each probe, and fail if none reached one.
    #[arg(long)]
    probes: bool,
    /// How many seeds to run at once. By default, one for each core.
    #[arg(long)]
    threads: Option<usize>,
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    let simulator = arguments.simulator();
    let clock = || SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs() * 1_000_000;
    let first = arguments.seed.or(arguments.from).unwrap_or_else(clock);
    let count = if arguments.seed.is_some() { 1 } else { arguments.seeds };
    let cores = || std::thread::available_parallelism().map_or(1, usize::from);
    let threads = arguments.threads.unwrap_or_else(cores);

    let start = Instant::now();
    let watch = |report: &Report| arguments.print(report);
    let sweep = simulator.sweep(first..first + count, threads, arguments.failures, watch);
    let Sweep { seeds, failed, probes, time, steps } = sweep;
    println!(
        "{seeds} seeds from {first}: {} failed; {steps} steps and {:.0?} simulated in {:.1?}",
        failed.len(),
        time,
        start.elapsed(),
    );
    if let Some(earliest) = failed.first().filter(|_| count > 1) {
        println!("the first failure took {} seeds", earliest.seed - first + 1);
    }
    if arguments.probes {
        probes.counts().for_each(|(probe, seeds)| println!("{seeds:>9}  {probe}"));
    }
    let unreached = probes.unreached();
    if count > 1 && !unreached.is_empty() {
        println!("probes never reached: {}", unreached.join(", "));
    }
    let passed = failed.is_empty() && (unreached.is_empty() || !arguments.probes);
    if passed { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

impl Arguments {
    fn simulator(&self) -> Simulator {
        // For a few seeds, compiling the module takes longer than running it.
        let few = self.seed.is_some() || self.seeds < 1_000;
        let optimize = if few { Optimize::None } else { Optimize::Speed };
        let mut simulator = match self.sagas {
            true if self.cancels => {
                Simulator::new(sagas::app(optimize), sagas::cancelled_workloads)
            }
            true => Simulator::new(sagas::app(optimize), sagas::workloads),
            false if self.programs => programs::simulator(optimize),
            false if self.transfers => Simulator::new(sagas::app(optimize), sagas::transfers),
            false => Simulator::new(tidewater::app(optimize), tidewater::workloads),
        };
        let without: Faults = self.without.iter().copied().collect();
        if let Some(only) = &self.only {
            simulator.forced = &only.iter().copied().collect() - &without;
            simulator.allowed.clear();
        }
        simulator.allowed = &simulator.allowed - &without;
        simulator.forced.extend(&self.with);
        if let Some(&[nodes, kernels, replicas]) = self.cluster.as_deref() {
            let mut shape = Shape::new(nodes.into(), kernels, replicas as usize);
            shape.limits.direct_packets = self.direct_packets;
            let in_sites = |ms| shape.clone().in_sites(3, Duration::from_millis(ms));
            simulator.shape = Some(self.site_rtt_ms.map(in_sites).unwrap_or(shape));
        }
        simulator.tracing = match self.trace {
            0 if self.digest => Tracing::Digest,
            0 => Tracing::Off,
            1 => Tracing::Story,
            _ => Tracing::Everything,
        };
        simulator
    }

    fn print(&self, Report { seed, shape, faults, failure, digest, .. }: &Report) {
        if self.seed.is_some() {
            println!("{shape:?}\nfaults: {}", list(faults));
        }
        if self.digest {
            println!("seed {seed}: {digest}");
        }
        if let Some(failure) = failure {
            let mut again = format!("cargo xtask sim --seed {seed} --trace");
            if self.sagas {
                again += if self.cancels { " --sagas --cancels" } else { " --sagas" };
            }
            if self.programs {
                again += " --programs";
            }
            if self.transfers {
                again += " --transfers";
            }
            if let Some(only) = &self.only {
                again += &format!(" --only {}", list(only));
            }
            if !self.with.is_empty() {
                again += &format!(" --with {}", list(&self.with));
            }
            if !self.without.is_empty() {
                again += &format!(" --without {}", list(&self.without));
            }
            if let Some([nodes, kernels, replicas]) = self.cluster.as_deref() {
                again += &format!(" --cluster {nodes} {kernels} {replicas}");
                again += &format!(" --direct-packets {}", self.direct_packets);
            }
            println!("seed {seed} ({shape}) failed {failure}\n    {again}");
        }
    }
}

fn fault(name: &str) -> Result<Fault, String> {
    name.parse().map_err(|_| format!("the faults are {}", list(&Fault::all())))
}

fn list<'a>(faults: impl IntoIterator<Item = &'a Fault>) -> String {
    faults.into_iter().map(Fault::to_string).collect::<Vec<_>>().join(",")
}
