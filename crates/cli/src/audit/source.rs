//! The argument and the flags that all commands on a history share.

use std::num::NonZeroUsize;

use anyhow::{Context, Result, bail};
use crank_audit::{AuditError, Auditor, Budget, Export, History, Live, Period};
use crank_client::{Config, CredentialFlags};
use crank_kernel::{BatchIndex, KernelId, Optimize};
use crank_server::lower_limit;
use rustix::process::{Resource, nice};
use tokio::runtime::{Builder, Runtime};

use super::earlier::Earlier;
use crate::export::{Nodes, location};
use crate::old_program::OldFlag;
use crate::progress::showing_progress;
use crate::remote::Remote;
use crate::report::{Report, Usage};

#[derive(clap::Args)]
pub struct Source {
    /// What `crank history export` wrote, in a folder or at s3://BUCKET/PREFIX; or a node's URL
    #[arg(value_parser = place)]
    source: Place,
    #[command(flatten)]
    pub machine: Machine,
    #[command(flatten)]
    old: OldFlag,
    #[command(flatten)]
    credentials: CredentialFlags,
}

#[derive(Clone)]
enum Place {
    Export(String),
    Cluster(Config),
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
    // Leaves the CPU and memory to other programs. Off because it can fail a command for lack of
    // memory. Turn it on beside a node, as a node does for its own child. No gain was measured. See
    // journal/explaining.md.
    /// Yield to other programs as `nice` would, and fail rather than use more than --memory-mib
    #[arg(long, value_name = "NICENESS", num_args = 0..=1, require_equals = true)]
    #[arg(default_missing_value = "19", display_order = 92)]
    gently: Option<u8>,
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
        self.ask_about(KernelId(0), doing, question)
    }

    /// The same for a question that begins with the given kernel.
    pub fn ask_about<T>(
        &self,
        first: KernelId,
        doing: &str,
        question: impl FnOnce(Auditor<'_>) -> T,
    ) -> Result<T> {
        let Place::Cluster(url) = &self.source else {
            return self.machine.ask(&self.open()?, doing, question);
        };
        self.machine.yield_if_asked()?;
        let (remote, runtime) = (Remote::at(url.clone(), self.credentials.clone()), runtime()?);
        let nodes = Nodes::reachable(&remote, &runtime)?;
        self.machine.ask(&Live::open_at(&nodes, first)?, doing, question)
    }

    /// The cluster, if the history is a live one's.
    pub fn remote(&self) -> Option<Remote> {
        let Place::Cluster(url) = &self.source else { return None };
        Some(Remote::at(url.clone(), self.credentials.clone()))
    }

    /// The part of an auditor's history from before an upgrade.
    pub fn earlier(&self, auditor: Auditor<'_>) -> Result<Earlier> {
        if self.machine.gently.is_some() {
            let words = "that is from before an upgrade, and takes a copy of the history until \
                then; ask with the `crank` command, and without --gently";
            bail!(AuditError::Absent(words.into()));
        }
        Earlier::unpack(self.old.find()?, auditor)
    }

    /// Like [`ask`](Self::ask). But if only the old program can answer, prints what it says to the given
    /// subcommand and arguments, and gives nothing.
    pub fn ask_or_relay<T>(
        &self,
        (subcommand, arguments): (&str, &[String]),
        report: Report,
        question: impl FnOnce(Auditor<'_>) -> Result<T, AuditError>,
    ) -> Result<Option<T>> {
        let answer = self.ask("replaying", |auditor| match question(auditor) {
            Err(AuditError::Earlier(..)) => self.earlier(auditor).map(Err),
            answer => Ok(Ok(answer?)),
        })??;
        answer.map(Some).or_else(|it| it.relay(subcommand, arguments, report).map(|()| None))
    }

    /// For what needs every kernel cut at one instant.
    pub fn open(&self) -> Result<Export> {
        let Place::Export(location) = &self.source else {
            bail!(Usage("this needs an export: run `crank history export` first".into()));
        };
        self.machine.yield_if_asked()?;
        Export::at(location).with_context(|| format!("cannot read {location}"))
    }
}

/// Says so if a command is about to leave out the history from before an upgrade.
pub fn warn_of_earlier(auditor: Auditor<'_>) {
    if auditor.history.outline(KernelId(0)).is_ok_and(|it| it.seam > BatchIndex(0)) {
        eprintln!(
            "This covers the history since `crank upgrade`. For what came before, run \
             `crank history earlier`, and give its export to the old program."
        );
    }
}

fn place(text: &str) -> Result<Place> {
    Ok(match text.split_once("://") {
        Some(("http" | "https", _)) => Place::Cluster(Config::new(text)?),
        _ => Place::Export(location(text)?),
    })
}

/// Drives the connections to a cluster, while other threads wait for files.
pub fn runtime() -> std::io::Result<Runtime> {
    Builder::new_multi_thread().worker_threads(1).enable_all().build()
}

impl Machine {
    /// Call this before any thread starts: only those that come later inherit a priority.
    pub fn yield_if_asked(&self) -> Result<()> {
        if let Some(niceness) = self.gently {
            nice(niceness.into())?;
            lower_limit(Resource::Data, self.memory_mib.saturating_mul(1 << 20))?;
            lower_limit(Resource::Core, 0)?;
            // Where the system must kill something for memory, let it be this. Only Linux listens.
            let _ = std::fs::write("/proc/self/oom_score_adj", "1000");
        }
        Ok(())
    }

    pub fn budget(&self) -> Budget {
        let jobs = self.jobs.unwrap_or(Budget::default().jobs);
        Budget { jobs, memory_bytes: self.memory_mib.saturating_mul(1 << 20) }
    }

    pub fn ask<T>(
        &self,
        history: &dyn History,
        doing: &str,
        question: impl FnOnce(Auditor<'_>) -> T,
    ) -> Result<T> {
        let (sandbox, budget) = (&crank_code_cache::sandbox(Optimize::Speed)?, self.budget());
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
