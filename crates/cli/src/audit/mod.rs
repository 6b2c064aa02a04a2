//! The commands that replay and explain a history. `docs/operations/auditing.md` is their guide.

mod actor;
mod console;
mod divergence;
mod earlier;
mod earlier_key;
mod earlier_trace;
mod proof;
mod receipts_file;
mod replay;
mod source;
mod tables;
mod trace;
mod what_if;
mod words;

use anyhow::Result;

pub use self::earlier::{Earlier, Unpack};
pub use self::tables::Parquet;
use crate::report::Report;
pub use proof::{Against, Keys, Verify};
pub use source::{Machine, runtime, warn_of_earlier};

#[derive(clap::Subcommand)]
pub enum Audit {
    /// Run an exported history again, offline, and check every hash, root and stream
    Replay(replay::Options),
    /// Show every delivery that one request caused, across kernels
    Trace(trace::Options),
    /// Show an actor's state as of any batch
    State(actor::State),
    /// List the deliveries that changed an actor
    Changes(actor::Changes),
    /// List a kernel's deliveries
    Deliveries(actor::Deliveries),
    /// Try another module on a history, and show where it would have done something else
    WhatIf(what_if::Options),
    /// Show the first crank in which an outvoted replica differs from the majority, and how
    Divergence(divergence::Options),
    /// Browse an export's requests and actors in the web console. A cluster's is at any node's URL
    Console(console::Options),
}

impl Audit {
    pub fn run(self, report: Report) -> Result<()> {
        match self {
            Self::Replay(options) => options.run(report),
            Self::Trace(options) => options.run(report),
            Self::State(state) => state.run(report),
            Self::Changes(changes) => changes.run(report),
            Self::Deliveries(deliveries) => deliveries.run(report),
            Self::Divergence(options) => options.run(report),
            Self::Console(options) => options.run(report),
            Self::WhatIf(options) => options.run(report),
        }
    }
}
