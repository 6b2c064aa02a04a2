//! What a node logs, and in which form.

use std::io::IsTerminal;

use crank_server::Stderr;
use tracing_subscriber::filter::Targets;
use tracing_subscriber::prelude::*;

#[derive(clap::Args)]
pub struct Logging {
    // `spans=info` gains a line for each sampled request; no gain was measured. Off because most
    // tracing libraries sample everything, which would log each settlement. Turn it on to follow
    // clients' traces into a node. See journal/metrics.md.
    /// What to log, such as `debug` or `info,crank_server::peer=debug`. `spans=info` adds a line for
    /// each request that has a sampled traceparent
    #[arg(long, env = "CRANK_LOG", value_name = "FILTER", default_value = "warn,crank=info")]
    log: Targets,
    // `json` gains lines that a program can parse. Turn it on where a collector reads the log, as
    // the files in deploy/ do. No gain was measured, no reason for the default is recorded, and
    // there is no journal entry.
    /// How to write each line
    #[arg(long, env = "CRANK_LOG_FORMAT", value_name = "FORMAT", default_value = "text")]
    log_format: Format,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Format {
    Text,
    Json,
}

impl Logging {
    /// Sends the process's log to standard error, without ever waiting for its reader.
    pub fn start(&self) -> std::io::Result<()> {
        let lines = tracing_subscriber::fmt::layer().log_internal_errors(false);
        let lines = lines.with_writer(|| Stderr);
        let lines = match self.log_format {
            Format::Text => {
                lines.with_ansi(std::io::stderr().is_terminal()).with_target(false).boxed()
            }
            Format::Json => lines.json().flatten_event(true).boxed(),
        };
        tracing_subscriber::registry().with(lines).with(self.log.clone()).init();
        Stderr::start_queue()
    }
}
