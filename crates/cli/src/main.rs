//! `crank`: runs, uses and audits Crankworks clusters. `docs/operations/running.md` is its guide.

mod actors;
mod address;
mod audit;
mod authority;
mod cancel;
mod config_file;
mod deploy;
mod dev;
mod events;
mod export;
mod files;
mod init;
mod intervene;
mod lists;
mod logging;
mod node;
mod old_program;
mod operate;
mod paths;
mod progress;
mod project;
mod recover;
mod remote;
mod report;
mod scratch;
mod security;
mod sink;
mod snapshot;
mod sql;
mod status;
mod stored_history;
mod test;
mod token;
mod tuning;
mod upgrade;

use std::process::ExitCode;

use anyhow::Result;
use clap::{CommandFactory, FromArgMatches, Parser, Subcommand};
use crank_server::Trial;

use crate::report::Report;

/// Requests are allocated on one thread and freed on another, which the system's allocator does slowly.
#[global_allocator]
static ALLOCATOR: crank_allocator::Allocator = crank_allocator::Allocator;

/// Runs, uses and audits Crankworks clusters.
#[derive(Parser)]
#[command(
    version = version(),
    after_help = "Exit status: 0 good, 1 the operation or check failed, 2 bad usage."
)]
struct Crank {
    #[command(subcommand)]
    command: Command,
    /// Report as JSON, failures included
    #[arg(long, global = true, display_order = 100)]
    json: bool,
}

#[derive(Subcommand)]
#[allow(clippy::large_enum_variant, reason = "a process has one")]
enum Command {
    /// Start an app, in a new folder
    New(project::New),
    /// Compile the app in this folder to one .wasm file
    Build(project::Build),
    /// Run the tests of the app in this folder, in the simulator
    Test(test::Options),
    /// Run a local cluster, one process a node, until interrupted. In an app's folder, deploy the
    /// app, and again whenever it is saved
    Dev(dev::Options),
    /// Run one node. It exits with status 2 if starting it again as it is would not help
    Node(Box<node::Options>),
    /// Found a new cluster on nodes that wait for one. It changes nothing where one exists
    Init(remote::Remote),
    /// Convert a stopped cluster, or an export, from the earlier format. (`deploy` upgrades an app)
    Upgrade(upgrade::Options),
    /// Make the keys of a secure cluster
    #[command(subcommand)]
    Authority(authority::Command),
    /// Make, show and revoke tokens
    #[command(subcommand)]
    Token(token::Command),
    /// Install or upgrade an app
    Deploy(deploy::Options),
    /// Call an actor's method
    Call(actors::Call),
    /// Cancel a running request, and undo what it has done
    Cancel(cancel::Options),
    /// Read an actor's view
    Read(actors::Read),
    /// Show the events that actors have emitted, except those with recipients, which `feed` shows
    Events(events::Options),
    /// List the actors of a type
    Actors(lists::Actors),
    /// List the handlers that wait, with what for and since when
    Tasks(lists::Tasks),
    /// Show what actors have logged lately
    Logs(lists::Logs),
    /// Take a signed snapshot across all kernels or close the day, and write it as Parquet
    Snapshot(snapshot::Options),
    /// Answer a query over actors, balances, rows and events, at a consistent cut
    Sql(sql::Options),
    /// List the snapshots
    Snapshots(remote::Remote),
    /// Show the events for one actor or for many, from all kernels and with one cursor
    Feed(events::Feed),
    /// Copy a feed into Postgres exactly once, or into Kafka at least once
    Sink(sink::Options),
    /// Show what became of the call that had a key, however long ago
    Lookup(actors::Lookup),
    /// Show the nodes, kernels and replicas
    Status(status::Options),
    #[command(flatten)]
    Operate(operate::Command),
    /// Work with a cluster's history
    #[command(subcommand)]
    History(History),
    #[command(flatten)]
    Audit(audit::Audit),
    /// Rebuild a halted replica from its peers
    Repair(intervene::Replica),
    /// Go on from what survives, after a kernel has lost most of its disks
    Recover(recover::Options),
    /// Inject a fault, on nodes that run with --allow-faults
    #[command(subcommand)]
    Fault(Fault),
    /// Print a script that completes these commands, such as `source <(crank completions bash)`
    Completions { shell: clap_complete::Shell },
    /// What an app's test runs for its simulator
    #[command(hide = true)]
    Simulate,
    /// What a node runs to read a snapshot
    #[command(name = crank_server::PAST_READS_SUBCOMMAND, hide = true)]
    ReadPast(audit::Machine),
    /// What a node runs to try a module before it is deployed
    #[command(name = Trial::SUBCOMMAND, hide = true)]
    Trial {
        memory_bytes: u64,
        cpu_seconds: u64,
        #[arg(long)]
        emit: bool,
    },
}

#[derive(Subcommand)]
enum History {
    /// Copy every kernel's history up to now
    Export(export::Options),
    /// Write a history's deliveries, writes and events as Parquet
    Parquet(audit::Parquet),
    /// Collect the nodes' public keys, for an auditor
    Keys(audit::Keys),
    /// Check an export against keys and receipts, offline, without running it all
    Verify(audit::Verify),
    /// Write the history from before `crank upgrade` as an export that the old program reads
    Earlier(audit::Unpack),
}

#[derive(Subcommand)]
enum Fault {
    /// Silently alter a replica's next state write
    Diverge(intervene::Replica),
    /// Make a replica's kernel panic in its next run
    Panic(intervene::Replica),
}

fn main() -> ExitCode {
    let parser = paths::expanding_home(Crank::command());
    let parser = match config_file::apply(parser, std::env::args_os()) {
        Ok(parser) => parser,
        Err(error) => return Report { json: false }.failure(&error),
    };
    let crank = Crank::from_arg_matches(&parser.get_matches()).unwrap_or_else(|error| error.exit());
    let report = Report { json: crank.json };
    let ended = crank.command.run(report).and_then(|()| report.check_output());
    let status = ended.map_or_else(|error| report.failure(&error), |()| ExitCode::SUCCESS);
    crank_server::Stderr::drain();
    status
}

impl Command {
    fn run(self, report: Report) -> Result<()> {
        match self {
            Self::New(new) => new.run(report),
            Self::Build(build) => build.run(report),
            Self::Test(options) => options.run(report),
            Self::Simulate => test::simulate(),
            Self::Dev(options) => block_on(options.run(report)),
            Self::Node(options) => options.run(),
            Self::Init(remote) => block_on(init::run(remote, report)),
            Self::Upgrade(options) => options.run(report),
            Self::Authority(command) => command.run(report),
            Self::Token(command) => block_on(command.run(report)),
            Self::Deploy(options) => block_on(options.run(report)),
            Self::Call(call) => block_on(call.run(report)),
            Self::Cancel(options) => block_on(options.run(report)),
            Self::Read(read) => block_on(read.run(report)),
            Self::Events(options) => block_on(options.run(report)),
            Self::Actors(options) => block_on(options.run(report)),
            Self::Tasks(options) => block_on(options.run(report)),
            Self::Logs(options) => block_on(options.run(report)),
            Self::Snapshot(options) => options.run(report),
            Self::Sql(options) => options.run(report),
            Self::Snapshots(remote) => block_on(snapshot::list(remote, report)),
            Self::ReadPast(machine) => {
                machine.yield_if_asked()?;
                let sandbox = crank_code_cache::sandbox(crank_kernel::Optimize::Speed)?;
                Ok(crank_server::serve_past_reads(sandbox, machine.budget().memory_bytes)?)
            }
            Self::Feed(feed) => block_on(feed.run(report)),
            Self::Sink(options) => options.run(report),
            Self::Lookup(lookup) => block_on(lookup.run(report)),
            Self::Status(options) => block_on(options.run(report)),
            Self::Operate(command) => block_on(command.run(report)),
            Self::Recover(options) => options.run(report),
            Self::History(History::Export(options)) => options.run(report),
            Self::History(History::Parquet(parquet)) => parquet.run(report),
            Self::History(History::Keys(keys)) => block_on(keys.run(report)),
            Self::History(History::Verify(verify)) => verify.run(report),
            Self::History(History::Earlier(unpack)) => unpack.run(report),
            Self::Audit(audit) => audit.run(report),
            Self::Repair(replica) => block_on(replica.repair(report)),
            Self::Completions { shell } => {
                let mut script = Vec::new();
                clap_complete::generate(shell, &mut Crank::command(), "crank", &mut script);
                let script = String::from_utf8(script)?;
                report.result(&serde_json::json!({"script": script}), &script);
                Ok(())
            }
            Self::Trial { memory_bytes, cpu_seconds, emit } => {
                Ok(Trial { memory_bytes, cpu_seconds }.compile(emit)?)
            }
            Self::Fault(Fault::Diverge(replica)) => block_on(replica.diverge(report)),
            Self::Fault(Fault::Panic(replica)) => block_on(replica.panic(report)),
        }
    }
}

fn version() -> String {
    let (release, commit) = (env!("CARGO_PKG_VERSION"), env!("SOURCE_COMMIT"));
    format!("{release} (commit {commit}, format {})", crank_kernel::FORMAT)
}

fn block_on(command: impl Future<Output = Result<()>>) -> Result<()> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(command)
}

#[test]
fn the_commands_are_well_formed() {
    Crank::command().debug_assert();
}
