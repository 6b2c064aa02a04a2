//! Queries by which an app checks its own books at a snapshot. Each finds what is wrong, so it must give no row.

use std::path::PathBuf;

use anyhow::{Context, Result};
use crank_audit::{Export, SnapshotCut};
use serde::Serialize;
use serde_json::value::RawValue;

use super::Cut;
use super::duckdb::DuckDb;
use crate::audit::Machine;
use crate::report::printable;

/// A report shows so many rows of each.
const ROWS_SHOWN: usize = 10;

/// Each file, with its text.
pub struct Assertions(Option<(DuckDb, Vec<(PathBuf, String)>)>);

/// One that does not hold, or cannot be run.
#[derive(Serialize)]
pub struct Breach {
    file: PathBuf,
    count: usize,
    rows: Vec<Box<RawValue>>,
    error: Option<String>,
}

impl Assertions {
    /// Finds all that they need, so that a missing file fails before any trader is kept waiting.
    pub fn read(files: &[PathBuf]) -> Result<Self> {
        let read = |file: &PathBuf| {
            let text = crank_files::read_text(file);
            Ok((file.clone(), text.with_context(|| format!("cannot read {}", file.display()))?))
        };
        let queries = files.iter().map(read).collect::<Result<Vec<_>>>()?;
        let duckdb = (!queries.is_empty()).then(DuckDb::find).transpose()?;
        Ok(Self(duckdb.map(|duckdb| (duckdb, queries))))
    }

    pub fn check(
        &self,
        machine: &Machine,
        export: impl FnOnce() -> Result<Export>,
        snapshot: &SnapshotCut,
    ) -> Result<Vec<Breach>> {
        let Some((duckdb, queries)) = &self.0 else { return Ok(Vec::new()) };
        let texts = Vec::from_iter(queries.iter().map(|(_, query)| &**query));
        let cut = Cut::tabulate(machine, &export()?, Some(snapshot), &texts.join("\n"))?;
        let breach = |(file, query): &(PathBuf, String)| {
            let (rows, error) = match duckdb.rows(cut.tables(), query) {
                Ok(results) => (Vec::from_iter(results.into_iter().flatten()), None),
                Err(error) => (Vec::new(), Some(format!("{error:#}"))),
            };
            let (count, rows) = (rows.len(), rows.into_iter().take(ROWS_SHOWN).collect());
            (count > 0 || error.is_some()).then(|| Breach {
                file: file.clone(),
                count,
                rows,
                error,
            })
        };
        Ok(queries.iter().filter_map(breach).collect())
    }
}

impl std::fmt::Display for Breach {
    fn fmt(&self, out: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let (file, count) = (self.file.display(), self.count);
        match &self.error {
            Some(error) => write!(out, "{file} cannot be run: {error}"),
            None => write!(out, "{file} does not hold, and gives {count} rows:"),
        }?;
        self.rows.iter().try_for_each(|row| write!(out, "\n  {}", printable(row)))
    }
}
