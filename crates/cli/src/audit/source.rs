//! The argument and the flags that all commands on a history share.

use std::num::NonZeroUsize;

use anyhow::{Context, Result};
use crank_audit::{Auditor, Budget, Export, History, Period};
use crank_kernel::{BatchIndex, Optimize, Sandbox};

use crate::export::location;
use crate::progress::showing_progress;

#[derive(clap::Args)]
pub struct Source {
    /// What `crank history export` wrote: a folder, or s3://BUCKET/PREFIX
    #[arg(value_parser = location)]
    source: String,
    #[command(flatten)]
    pub machine: Machine,
}

#[derive(clap::Args)]
pub struct Machine {
    /// How many threads to use [default: one for each core]
    #[arg(long, env = "CRANK_JOBS", value_name = "N", display_order = 90)]
    jobs: Option<NonZeroUsize>,
    /// Use fewer threads if the kernels that they hold would take more memory than this
    #[arg(long, env = "CRANK_MEMORY_MIB", value_name = "MIB", display_order = 91)]
    #[arg(default_value_t = Budget::default().memory_bytes >> 20)]
    memory_mib: u64,
}

#[derive(clap::Args)]
pub struct Batches {
    /// Only batches after this one
    #[arg(long, value_name = "BATCH", default_value_t = 0)]
    after: u64,
    /// Only batches up to and including this one
    #[arg(long, value_name = "BATCH")]
    until: Option<u64>,
}

impl Source {
    /// Opens the history and puts a question to it, showing progress meanwhile.
    pub fn ask<T>(&self, doing: &str, question: impl FnOnce(Auditor<'_>) -> T) -> Result<T> {
        self.machine.ask(&self.open()?, doing, question)
    }

    pub fn open(&self) -> Result<Export> {
        Export::at(&self.source).with_context(|| format!("cannot read {}", self.source))
    }
}

impl Machine {
    pub fn ask<T>(
        &self,
        history: &dyn History,
        doing: &str,
        question: impl FnOnce(Auditor<'_>) -> T,
    ) -> Result<T> {
        let sandbox = &Sandbox::new(Optimize::Speed)?;
        let jobs = self.jobs.unwrap_or(Budget::default().jobs);
        let budget = Budget { jobs, memory_bytes: self.memory_mib.saturating_mul(1 << 20) };
        Ok(showing_progress(doing, |progress| {
            question(Auditor { history, sandbox, progress, budget })
        }))
    }
}

impl Batches {
    pub fn period(&self) -> Period {
        Period { after: BatchIndex(self.after), until: self.until.map(BatchIndex) }
    }
}
