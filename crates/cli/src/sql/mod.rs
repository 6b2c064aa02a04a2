//! `crank sql`: this machine replays the kernels to a consistent cut, writes the tables that a query names, and runs DuckDB on them.

mod assertions;
mod duckdb;

use std::io::{ErrorKind, Write};

use anyhow::{Context, Result};
use crank_audit::{CUT_TABLES, Export, History, Live, SnapshotCut};
use crank_kernel::BatchIndex;
use serde::Serialize;
use serde_json::value::RawValue;
use tempfile::TempDir;

pub use self::assertions::{Assertions, Breach};
use self::duckdb::{DuckDb, Tables};
use crate::audit::{Machine, runtime, warn_of_earlier};
use crate::export::{Nodes, location};
use crate::remote::Remote;
use crate::report::{Report, Usage};
use crate::snapshot;

#[derive(clap::Args)]
pub struct Options {
    /// In DuckDB's SQL, over the tables actors, balances, events, in_flight and rows
    #[arg(allow_hyphen_values = true)]
    query: String,
    /// Ask about a snapshot [default: now, or the end of --from]
    #[arg(long, value_name = "ID", value_parser = snapshot::id)]
    snapshot: Option<String>,
    /// Ask no node: use an export, or a snapshot's folder
    #[arg(long, value_name = "PLACE", value_parser = location)]
    from: Option<String>,
    /// Print CSV
    #[arg(long, conflicts_with = "json")]
    csv: bool,
    #[command(flatten)]
    machine: Machine,
    #[command(flatten)]
    remote: Remote,
}

/// Tables of one cut, which are deleted with it.
struct Cut {
    folder: TempDir,
    names: Vec<&'static str>,
    batches: Vec<BatchIndex>,
}

#[derive(Serialize)]
struct Answer<'a> {
    rows: Vec<Box<RawValue>>,
    /// Each kernel's last.
    batches: &'a [BatchIndex],
}

impl Options {
    pub fn run(self, report: Report) -> Result<()> {
        if self.query.trim().is_empty() {
            return Err(Usage("the query is empty".into()).into());
        }
        self.machine.yield_if_asked()?;
        let duckdb = DuckDb::find()?;
        let cut = self.tabulate()?;
        let (tables, query) = (cut.tables(), &self.query);
        if report.json {
            let rows = duckdb.rows(tables, query)?.pop().unwrap_or_default();
            report.result(&Answer { rows, batches: &cut.batches }, "");
        } else if self.csv {
            // A report would escape some characters.
            match std::io::stdout().write_all(duckdb.csv(tables, query)?.as_bytes()) {
                Err(error) if error.kind() == ErrorKind::BrokenPipe => {}
                written => written?,
            }
        } else {
            report.result(&(), duckdb.boxed(tables, query)?);
        }
        Ok(())
    }

    fn tabulate(&self) -> Result<Cut> {
        let (Self { machine, remote, query, .. }, id) = (self, self.snapshot.as_deref());
        if let Some(place) = &self.from {
            let export = Export::at(place).with_context(|| format!("cannot read {place}"))?;
            let named = id.map(|id| snapshot::find_at(place, id));
            let snapshot = named.or_else(|| snapshot::described_in(place.as_ref())).transpose()?;
            return Cut::tabulate(machine, &export, snapshot.as_ref(), query);
        }
        let runtime = runtime()?;
        let snapshot = id.map(|id| runtime.block_on(snapshot::find(remote, id))).transpose()?;
        let nodes = Nodes::of(remote, &runtime)?;
        Cut::tabulate(machine, &Live::open(&nodes)?, snapshot.as_ref(), query)
    }
}

impl Cut {
    /// Writes each table whose name is a word of the query.
    fn tabulate(
        machine: &Machine,
        history: &dyn History,
        snapshot: Option<&SnapshotCut>,
        query: &str,
    ) -> Result<Self> {
        let words = || query.split(|it: char| !it.is_alphanumeric() && it != '_');
        let is_named = |table: &&str| words().any(|word| word.eq_ignore_ascii_case(table));
        let names = Vec::from_iter(CUT_TABLES.into_iter().filter(is_named));
        let folder = crate::scratch::folder()?;
        let batches = machine.ask(history, "tabulating", |auditor| {
            if names.contains(&"events") {
                warn_of_earlier(auditor);
            }
            auditor.tabulate_cut(snapshot, &names, folder.path())
        })??;
        Ok(Self { folder, names, batches })
    }

    fn tables(&self) -> Tables<'_> {
        Tables { folder: self.folder.path(), names: &self.names }
    }
}
