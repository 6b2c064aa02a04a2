//! `chaos`: the command line.

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::Result;
use clap::Parser;
use crank_chaos::judge::{Verdict, judge};
use crank_chaos::{Run, Session, Workload, record};
use crank_client::CredentialFlags;

/// Hurts a real cluster under load, and judges from outside what its clients saw.
#[derive(Parser)]
enum Command {
    /// Start a cluster on this machine, load it, hurt it, and judge the record
    Run(Run),
    /// Load a cluster that runs Tidewater while someone else hurts it, and judge the record
    Record {
        /// One or more nodes, with commas between them
        #[arg(long)]
        url: String,
        #[command(flatten)]
        credentials: CredentialFlags,
        /// The `crank` program, to export and replay the history with
        #[arg(long, default_value = "target/release/crank")]
        crank: PathBuf,
        /// A new folder, for the record and the export
        #[arg(long)]
        out: PathBuf,
        #[command(flatten)]
        workload: Workload,
    },
    /// Judge a record again
    Judge {
        /// The record, and any files with more entries, such as the outages that someone else made
        #[arg(required = true)]
        files: Vec<PathBuf>,
    },
}

fn main() -> Result<ExitCode> {
    let verdict = match Command::parse() {
        Command::Run(run) => run.run()?,
        Command::Record { url, credentials, crank, out, workload } => {
            std::fs::create_dir_all(&out)?;
            let record = out.join("record.ndjson");
            let mut session = Session::begin(&url, &credentials, &workload, &record)?;
            eprintln!("seed {}: under load for {} s", workload.seed, workload.seconds);
            std::thread::sleep(Duration::from_secs(workload.seconds.into()));
            let outcome = session.close(&crank, &out.join("export"));
            session.end(outcome)?;
            judge_files(&[record])?
        }
        Command::Judge { files } => judge_files(&files)?,
    };
    println!("{verdict}");
    Ok(if verdict.is_ok() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn judge_files(files: &[PathBuf]) -> Result<Verdict> {
    let mut entries = Vec::new();
    for file in files {
        entries.extend(record::read(file)?);
    }
    Ok(judge(&entries))
}
