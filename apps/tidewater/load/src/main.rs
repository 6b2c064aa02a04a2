//! The `tidewater` command.

use std::fmt::Display;
use std::process::ExitCode;

use clap::{Parser, Subcommand};
use serde::Serialize;
use tidewater::{Load, Relay, Storm};

/// With thousands of requests in flight, the system's allocator took a quarter of the time.
#[global_allocator]
static ALLOCATOR: crank_allocator::Allocator = crank_allocator::Allocator;

/// Puts Tidewater Exchange's traffic on a Crankworks cluster, and checks what comes back.
#[derive(Parser)]
#[command(version)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
    /// Print the result as one line of JSON.
    #[arg(long, global = true)]
    json: bool,
}

#[derive(Subcommand)]
enum Command {
    /// Open a market, trade in it, and check every answer and the final books.
    Load(Box<Load>),
    /// Time one client's calls through a chain of kernels, replied hop by hop and forwarded.
    Relay(Relay),
    /// Repeat keys and poll for outcomes without backing off, and check that nothing happens twice.
    Storm(Storm),
}

fn main() -> ExitCode {
    let Arguments { command, json } = Arguments::parse();
    let ok = match command {
        Command::Load(load) => {
            if let Err(mistake) = load.validate() {
                clap::Error::raw(clap::error::ErrorKind::ValueValidation, format!("{mistake}\n"))
                    .exit();
            }
            load.run().map(|report| print(&report, json, report.ok))
        }
        Command::Storm(storm) => storm.run().map(|report| print(&report, json, report.ok)),
        Command::Relay(relay) => relay.run().map(|report| print(&report, json, report.ok)),
    };
    let ok = ok.unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        if json {
            println!("{}", serde_json::json!({"ok": false, "error": format!("{error:#}")}));
        }
        false
    });
    if ok { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn print(report: &(impl Serialize + Display), json: bool, ok: bool) -> bool {
    if json {
        println!("{}", serde_json::to_string(report).expect("a report is plain data"));
    } else {
        println!("{report}");
    }
    ok
}
