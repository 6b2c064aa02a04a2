//! `crank test`, and the simulator that the tests then start.
//!
//! ```text
//! crank test ──▶ cargo test, or node --test ──▶ the author's test ◀── lines of JSON ──▶ crank simulate
//! ```

mod apps;
mod line;
mod session;
mod story;

use std::env::{self, VarError};
use std::io;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use crank_project::Project;
use serde_json::json;

use crate::report::{CheckFailed, Report};
use apps::Apps;
use session::Seeds;

/// How `crank test` reaches the simulators that its tests start. The kits read only the first.
const PROGRAM: &str = "CRANK_PROGRAM";
const MODULE: &str = "CRANK_TEST_MODULE";
const SEED: &str = "CRANK_SEED";
const SEEDS: &str = "CRANK_SEEDS";

#[derive(clap::Args)]
pub struct Options {
    /// Run only the tests whose names contain this
    filter: Option<String>,
    /// Run this one seed, and tell the whole of its story if it fails
    #[arg(long, conflicts_with = "seeds")]
    seed: Option<u64>,
    /// Run so many seeds of each test, instead of its own number
    #[arg(long, value_parser = clap::value_parser!(u64).range(1..))]
    seeds: Option<u64>,
}

impl Options {
    pub fn run(self, report: Report) -> Result<()> {
        let project = Project::find(Path::new("."))?;
        let built = project.build(!report.json)?;
        built.warnings.iter().for_each(|warning| eprintln!("warning: {warning}"));

        let mut tests = project.tests(self.filter.as_deref())?;
        tests.env(PROGRAM, env::current_exe()?).env(MODULE, built.module);
        if self.seeds.is_some() {
            tests.env_remove(SEED);
        }
        for (name, number) in [(SEED, self.seed), (SEEDS, self.seeds)] {
            tests.envs(number.map(|number| (name, number.to_string())));
        }
        if report.json {
            tests.stdout(io::stderr());
        }
        let ok = tests.status().context("cannot run the tests")?.success();
        if let Some(filter) = self.filter.filter(|it| ok && project.passes_unmatched(it)) {
            anyhow::bail!("no test has `{filter}` in its name");
        }
        if report.json {
            report.result(&json!({"ok": ok}), "");
        }
        if ok { Ok(()) } else { Err(CheckFailed("a test has failed".into()).into()) }
    }
}

/// Simulates the app of the current folder, for the test that is on standard input and output.
pub fn simulate() -> Result<()> {
    let seeds = match (number(SEED)?, number(SEEDS)?) {
        (Some(seed), _) => Seeds::Only(seed),
        (None, count) => Seeds::First(count),
    };
    session::serve(Apps::new(env::var_os(MODULE).map(PathBuf::from))?, seeds)
}

fn number(variable: &str) -> Result<Option<u64>> {
    match env::var(variable) {
        Err(VarError::NotPresent) => Ok(None),
        text => Ok(Some(text?.parse().with_context(|| format!("{variable} is not a number"))?)),
    }
}
