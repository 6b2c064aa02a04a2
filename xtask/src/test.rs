//! `cargo xtask test`: everything that CI runs, cheapest first.
//!
//! All of it uses the `dev` profile and the whole workspace's features, so that each dependency is
//! compiled once.

use std::thread::{self, available_parallelism};

use anyhow::{Context, Result};

use crate::shell::{cargo, command, read, run};

/// What a test that starts a cluster is counted as. `.config/nextest.toml` says the same.
const CORES_PER_CLUSTER: usize = 4;

const EVERYTHING: [&str; 2] = ["--workspace", "--locked"];

#[derive(clap::Args)]
pub struct Options {
    // Gains a shorter run. Off because it runs no test. Turn it on for a quick look before the full
    // run. No gain was measured, and there is no journal entry.
    /// Check the format and the lints, and run no test
    #[arg(long)]
    lints_only: bool,
}

impl Options {
    pub fn run(self) -> Result<()> {
        install("fmt", "rustfmt")?;
        install("clippy", "clippy")?;
        if self.lints_only {
            return lint();
        }
        // The apps are built one by one, each on one core, so the rest is made ready meanwhile.
        thread::scope(|scope| {
            let apps = scope.spawn(build_apps);
            let rest = lint().and_then(|()| prepare_tests());
            rest.and(apps.join().expect("building an app does not panic"))
        })?;
        run_tests()?;
        let bench_tests = ["-B", "-m", "unittest", "discover", "tests"];
        run(command("python3", &bench_tests).current_dir(crate::shell::root().join("bench")))?;
        check_promises()?;
        crate::console::test()
    }
}

fn lint() -> Result<()> {
    run(&mut cargo(&["fmt", "--all", "--check"]))?;
    crate::scripts::lint()?;
    crate::console::lint()?;
    crate::console::build()?;
    let mut clippy = cargo(&["clippy", "--all-targets", "--keep-going"]);
    run(clippy.args(EVERYTHING).args(["--", "-D", "warnings"]))
}

fn has(subcommand: &str) -> bool {
    read(&mut cargo(&[subcommand, "--version"])).is_ok()
}

fn install(subcommand: &str, component: &str) -> Result<()> {
    if has(subcommand) {
        return Ok(());
    }
    run(&mut command("rustup", &["component", "add", component]))
        .with_context(|| format!("`cargo {subcommand}` is missing: install {component}"))
}

/// Tests would build these themselves, but against their time limits.
fn build_apps() -> Result<()> {
    let packages = read(cargo(&["tree", "--depth", "0", "--prefix", "none"]).args(EVERYTHING))?;
    let names = packages.lines().filter_map(|line| line.split(' ').next());
    for app in names.filter_map(|package| package.strip_suffix("-actors")) {
        eprintln!("==> app {app}");
        crank_forge::build_app(app, true)?;
    }
    Ok(())
}

fn prepare_tests() -> Result<()> {
    // Advisories come and go with no change here, and CI may have no way to their database.
    crate::dependencies::Options { offline: true }.run()?;
    crank_forge::pypi_programs(crank_forge::MOTO)?;
    crank_forge::pypi_programs(crank_forge::DUCKDB)?;
    crank_forge::pypi_programs(crank_forge::PYTHON_CLIENT_TOOLS)?;
    crank_forge::pypi_programs(crank_forge::DEPLOY_CHECKERS)?;
    crank_forge::debian_programs("prometheus")?;
    run(cargo(&["build", "--bins", "--tests"]).args(EVERYTHING))
}

fn run_tests() -> Result<()> {
    if has("nextest") {
        run(cargo(&["test", "--doc"]).args(EVERYTHING))?;
        return run(cargo(&["nextest", "run"]).args(EVERYTHING));
    }
    // Cargo's own runner cannot tell a cluster from a unit test, so it takes each for a cluster.
    let at_once = available_parallelism()?.get().div_ceil(CORES_PER_CLUSTER).to_string();
    run(cargo(&["test", "--no-fail-fast"]).args(EVERYTHING).env("RUST_TEST_THREADS", at_once))
}

/// The independent check, on the programs that the tests have just built.
fn check_promises() -> Result<()> {
    run(cargo(&["build", "--bins", "--tests", "--target-dir", "target"]).args(EVERYTHING))?;
    let programs = ["--crank", "target/debug/crank", "--tidewater", "target/debug/tidewater"];
    let mut check = command("python3", &["-B", "checks/promises/run", "--quick"]);
    run(check.args(programs))
}
