//! Puts questions about the history from before an upgrade to the program of its format.

use std::ffi::OsStr;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use anyhow::{Context, Result, bail, ensure};
use crank_audit::{Auditor, Finding, ObjectStore, Receipt, Replayed, Streams};
use crank_storage::Store;
use serde::Deserialize;
use serde_json::{Value, json};
use tempfile::TempDir;

use super::source::Source;
use crate::export::{create_privately, location};
use crate::old_program::OldProgram;
use crate::report::Report;

/// `crank history earlier`.
#[derive(clap::Args)]
pub struct Unpack {
    #[command(flatten)]
    source: Source,
    /// An empty folder or s3://BUCKET/PREFIX
    #[arg(value_name = "DEST", value_parser = location)]
    destination: String,
}

/// That history as a temporary export, and the program that can read it.
pub struct Earlier {
    program: OldProgram,
    folder: TempDir,
    /// How much of the machine it may use.
    budget: [String; 2],
}

/// What the old program's `replay` or `history verify` found.
#[derive(Default, Deserialize)]
#[serde(default)]
pub struct EarlierVerdict {
    ok: bool,
    pub kernels: Vec<Replayed>,
    pub streams: Option<Streams>,
    pub errors: Vec<Finding>,
    /// How many were borne out.
    pub receipts: usize,
}

impl Unpack {
    pub fn run(self, report: Report) -> Result<()> {
        let (store, destination) = (create_privately(&self.destination)?, &self.destination);
        ensure!(store.list("")?.is_empty(), "{destination} is not empty");
        self.source.ask("unpacking", |it| it.unpack_earlier(&store))??;
        let words = format!("{destination} is an export for the `crank` from before the upgrade");
        report.result(&json!({"ok": true}), words);
        Ok(())
    }
}

impl Earlier {
    pub fn unpack(program: OldProgram, auditor: Auditor<'_>) -> Result<Self> {
        let folder = crate::scratch::folder()?;
        let budget = [
            format!("--jobs={}", auditor.budget.jobs),
            format!("--memory-mib={}", auditor.budget.memory_bytes >> 20),
        ];
        let earlier = Self { program, folder, budget };
        let store: ObjectStore = create_privately(&earlier.export().display().to_string())?;
        auditor.unpack_earlier(&store)?;
        Ok(earlier)
    }

    /// Runs `replay` or `history verify`, with these receipts.
    pub fn check(
        &self,
        subcommand: &[&str],
        flags: &[String],
        receipts: &[Receipt],
    ) -> Result<EarlierVerdict> {
        let mut command = self.command(subcommand, flags);
        if !receipts.is_empty() {
            let lines = receipts.iter().map(|it| Ok(serde_json::to_string(it)? + "\n"));
            let file = self.export().join("receipts.ndjson");
            std::fs::write(&file, lines.collect::<Result<String>>()?)?;
            command.arg("--receipts").arg(file);
        }
        let output = command.arg("--json").output().context("cannot run the old program")?;
        let verdict: EarlierVerdict = serde_json::from_slice(&output.stdout).unwrap_or_default();
        let has_passed =
            output.status.success() && verdict.ok && verdict.receipts == receipts.len();
        if !has_passed && verdict.errors.is_empty() {
            let said = String::from_utf8_lossy(&output.stderr);
            bail!("the old program could not check its part ({}): {}", output.status, said.trim());
        }
        Ok(verdict)
    }

    /// The files of a snapshot's folder that do not follow from it.
    pub fn check_snapshot(&self, folder: &Path) -> Result<Vec<PathBuf>> {
        self.program.check_snapshot(folder, &self.export(), &self.budget.clone().map(Into::into))
    }

    /// What a command prints.
    pub fn words(&self, subcommand: &str, arguments: &[impl AsRef<OsStr>]) -> Result<String> {
        let output = self.command(&[subcommand], arguments).output();
        let output = output.context("cannot run the old program")?;
        let said = String::from_utf8_lossy(&output.stderr);
        ensure!(output.status.success(), "{}", said.trim().trim_start_matches("error: "));
        Ok(String::from_utf8(output.stdout)?)
    }

    /// What it prints with `--json`.
    pub fn json(&self, subcommand: &str, arguments: &[String]) -> Result<String> {
        self.words(subcommand, &[&["--json".to_owned()], arguments].concat())
    }

    /// Prints a command's answer as this program's own.
    pub fn relay(&self, subcommand: &str, arguments: &[String], report: Report) -> Result<()> {
        match report.json {
            true => {
                let json = self.json(subcommand, arguments)?;
                report.result(&serde_json::value::RawValue::from_string(json)?, "");
            }
            false => report.result(&Value::Null, self.words(subcommand, arguments)?),
        }
        Ok(())
    }

    fn command(&self, subcommand: &[&str], arguments: &[impl AsRef<OsStr>]) -> Command {
        let mut command = self.program.command();
        command.args(subcommand).args(&self.budget).arg(self.export()).args(arguments);
        command.stderr(Stdio::piped());
        command
    }

    fn export(&self) -> PathBuf {
        self.folder.path().join("export")
    }
}
