//! The `crank` of the earlier format, which does all work in that format.

use std::ffi::OsString;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use anyhow::{Context, Result, bail};
use crank_storage::format7::FORMAT;
use serde_json::Value;

use crate::report::Usage;

/// Its name in an installed release, where it lies beside `crank`.
const INSTALLED_AS: &str = "crank-format-7";

#[derive(Clone, clap::Args)]
pub struct OldFlag {
    /// The `crank` of format 7 [default: crank-format-7, which a release installs beside this program]
    #[arg(long, value_name = "PROGRAM")]
    old: Option<PathBuf>,
}

/// A program that the user has named or installed. No history or data folder has a say in that.
pub struct OldProgram(PathBuf);

impl OldFlag {
    pub fn find(&self) -> Result<OldProgram> {
        let installed = std::env::current_exe()?.with_file_name(INSTALLED_AS);
        let Some(path) = self.old.clone().or(installed.exists().then_some(installed)) else {
            bail!(Usage(format!(
                "this needs the `crank` of format {FORMAT}, and no {INSTALLED_AS} is installed \
                 beside this program; name it with --old PROGRAM. It is the program that your old \
                 cluster ran"
            )));
        };
        let (name, program) = (path.display().to_string(), OldProgram(path));
        let version = program.command().arg("--version").output();
        let version = version.with_context(|| format!("cannot run {name}"))?.stdout;
        let version = String::from_utf8_lossy(&version);
        if !version.starts_with("crank ") || !version.contains(&format!("format {FORMAT})")) {
            bail!(Usage(format!(
                "{name} is not a `crank` of format {FORMAT}: its version is {:?}",
                version.lines().next().unwrap_or_default()
            )));
        }
        Ok(program)
    }
}

impl OldProgram {
    /// The files of a snapshot's folder that do not follow from an export in its format.
    pub fn check_snapshot(
        &self,
        folder: &Path,
        export: &Path,
        flags: &[OsString],
    ) -> Result<Vec<PathBuf>> {
        let mut command = self.command();
        command.args(["snapshot", "--check", "--json"]).arg(folder).arg("--history").arg(export);
        let output = command.args(flags).output().context("cannot run the old program")?;
        let mut report: Value = serde_json::from_slice(&output.stdout).unwrap_or_default();
        match serde_json::from_value::<Vec<PathBuf>>(report["differing"].take()) {
            Ok(differing) if differing.is_empty() == output.status.success() => Ok(differing),
            _ => bail!(
                "{}",
                String::from_utf8_lossy(&output.stderr).trim().trim_start_matches("error: ")
            ),
        }
    }

    /// A command that takes none of its flags from the environment.
    pub fn command(&self) -> Command {
        let mut command = Command::new(&self.0);
        for (name, _) in std::env::vars_os() {
            if name.as_encoded_bytes().starts_with(b"CRANK_") {
                command.env_remove(name);
            }
        }
        command.stdin(Stdio::null());
        command
    }
}
