//! `crank replay`: runs an exported history again, offline, and checks every hash.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, bail};
use crank_audit::{Export, ObjectStore, Replayed, Verdict};
use crank_kernel::{BatchIndex, KernelId, Optimize, Sandbox};

use crate::export::folder;
use crate::progress::showing_progress;
use crate::report::{CheckFailed, Report};

#[derive(clap::Args)]
pub struct Options {
    /// What `crank history export` wrote
    #[arg(value_parser = folder)]
    source: PathBuf,
    /// Only this kernel
    #[arg(long, value_name = "K")]
    kernel: Option<u32>,
    /// Stop after this batch
    #[arg(long, value_name = "BATCH")]
    until: Option<u64>,
    /// Run every batch, instead of beginning at the newest checkpoint
    #[arg(long)]
    from_start: bool,
}

impl Options {
    pub fn run(self, report: Report) -> Result<()> {
        let open = || anyhow::Ok(Export::open(Arc::new(ObjectStore::open(&self.source)?))?);
        let export = open().with_context(|| format!("cannot replay {}", self.source.display()))?;
        let sandbox = Sandbox::new(Optimize::Speed)?;
        let (kernel, until) = (self.kernel.map(KernelId), self.until.map(BatchIndex));
        let options = crank_audit::Options { kernel, until, from_start: self.from_start };
        let verdict =
            showing_progress("replaying", |progress| export.replay(&options, &sandbox, progress));
        report.result(&verdict, table(&verdict));
        if !verdict.ok {
            let findings: String = verdict.errors.iter().map(|it| format!("\n  {it}")).collect();
            bail!(CheckFailed(format!("the history does not replay:{findings}")));
        }
        Ok(())
    }
}

fn table(verdict: &Verdict) -> String {
    let mut table = "kernel  from        batch       deliveries    hash\n".to_owned();
    for Replayed { kernel, batch, hash, deliveries, from } in &verdict.kernels {
        table += &format!("{kernel:<6}  {from:<10}  {batch:<10}  {deliveries:<12}  {hash}\n");
    }
    if verdict.ok {
        table += "\nEvery hash is the one that the cluster recorded.";
    }
    table
}
