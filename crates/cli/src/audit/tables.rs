//! `crank history parquet`: deliveries, writes and events as tables.

use std::path::PathBuf;

use anyhow::Result;
use crank_audit::Tabulated;
use crank_kernel::KernelId;

use super::source::{Source, warn_of_earlier};
use crate::report::Report;

#[derive(clap::Args)]
pub struct Parquet {
    #[command(flatten)]
    source: Source,
    /// A folder that holds no tables yet
    #[arg(value_name = "DEST")]
    destination: PathBuf,
    /// Only this kernel
    #[arg(long, value_name = "K")]
    kernel: Option<u32>,
}

impl Parquet {
    pub fn run(self, report: Report) -> Result<()> {
        let kernel = self.kernel.map(KernelId);
        let rows = self.source.ask("tabulating", |auditor| {
            warn_of_earlier(auditor);
            auditor.tabulate(kernel, &self.destination)
        })??;
        let (Tabulated { deliveries, writes, events }, folder) = (rows, self.destination.display());
        let words = format!(
            "wrote {deliveries} deliveries, {writes} writes and {events} events to {folder}"
        );
        report.result(&rows, words);
        Ok(())
    }
}
