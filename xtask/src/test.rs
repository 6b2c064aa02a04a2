//! `cargo xtask test`: everything that CI runs.
//!
//! It first lints and builds, and then tests. No step keeps many cores busy for long, so the steps of
//! each half run side by side. All use the `dev` profile and the whole workspace's features, so that
//! each dependency is compiled once.

use std::process::Command;
use std::thread::{self, ScopedJoinHandle, available_parallelism};

use anyhow::{Context, Result, ensure};
use crank_forge::{APPS_ARE_BUILT, OldRelease, Toolchain};

use crate::shell::{cargo, command, install_from_debian, read, root, run};

/// What a test that starts a cluster is counted as. `.config/nextest.toml` says the same.
const CORES_PER_CLUSTER: usize = 4;

/// With fewer cores, the suites run one after another, so that no cluster is starved.
const CORES_FOR_ALL_SUITES: usize = 24;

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
        // The server embeds the console, so that comes before anything that compiles the server.
        if self.lints_only {
            side_by_side([check_format, crate::console::build])?;
            return side_by_side([lint_rust, lint_scripts]);
        }
        thread::scope(|scope| {
            let steps = [
                build_apps,
                build_old_releases,
                check_format,
                check_dependencies,
                install_programs,
            ];
            let others = scope.spawn(move || side_by_side(steps));
            crate::console::build()?;
            // It has the lowest priority, so it ends last, and no test needs it.
            let clippy = scope.spawn(lint_rust);
            let built = all([side_by_side([build_tests, lint_scripts]), result_of(others)]);
            all([built.and_then(|()| test()), result_of(clippy)])
        })
    }
}

/// Runs every step to its end, each on its own thread, and reports all that failed.
fn side_by_side(steps: impl IntoIterator<Item: FnOnce() -> Result<()> + Send>) -> Result<()> {
    thread::scope(|scope| {
        let threads: Vec<_> = steps.into_iter().map(|step| scope.spawn(step)).collect();
        all(threads.into_iter().map(result_of))
    })
}

fn result_of(step: ScopedJoinHandle<'_, Result<()>>) -> Result<()> {
    step.join().expect("a step does not panic")
}

/// Reports every failure among these.
fn all(results: impl IntoIterator<Item = Result<()>>) -> Result<()> {
    let errors = results.into_iter().filter_map(Result::err);
    let failures: Vec<_> = errors.map(|error| format!("{error:#}")).collect();
    ensure!(failures.is_empty(), "{}", failures.join("\n"));
    Ok(())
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

fn check_format() -> Result<()> {
    run(&mut cargo(&["fmt", "--all", "--check"]))
}

/// Clippy has a folder of its own, since Cargo lets one command at a time use a folder.
fn lint_rust() -> Result<()> {
    let mut clippy = cargo_on_spare_cores();
    clippy.args(["clippy", "--all-targets", "--keep-going"]);
    run(clippy.args(EVERYTHING).args(["--target-dir", "target/clippy", "--", "-D", "warnings"]))
}

fn lint_scripts() -> Result<()> {
    crate::scripts::lint()?;
    crate::console::lint()
}

/// Advisories come and go with no change here, and CI may have no way to their database.
fn check_dependencies() -> Result<()> {
    crate::dependencies::Options { offline: true }.run()
}

/// It gives way to the apps, which can use only a core each and so take longest.
fn build_tests() -> Result<()> {
    let mut build = command("nice", &["-n", "10", "cargo", "build", "--bins", "--tests"]);
    run(build.args(["--target-dir", "target"]).args(EVERYTHING))
}

/// Tests would build these themselves, but against their time limits.
fn build_apps() -> Result<()> {
    let packages = read(cargo(&["tree", "--depth", "0", "--prefix", "none"]).args(EVERYTHING))?;
    let names = packages.lines().filter_map(|line| line.split(' ').next());
    let apps = names.filter_map(|package| package.strip_suffix("-actors"));
    Toolchain::find_or_install()?;
    side_by_side(apps.map(|app| {
        move || {
            crank_forge::build_app(app, false).with_context(|| format!("app {app}"))?;
            eprintln!("==> built app {app}");
            Ok(())
        }
    }))
}

fn build_old_releases() -> Result<()> {
    side_by_side(OldRelease::FORMATS.map(|format| {
        move || {
            OldRelease::of_format(format)?;
            eprintln!("==> built the program of format {format}");
            Ok(())
        }
    }))
}

fn install_programs() -> Result<()> {
    crank_forge::pypi_programs(crank_forge::MOTO)?;
    crank_forge::duckdb_programs()?;
    crank_forge::pypi_programs(crank_forge::PYTHON_CLIENT_TOOLS)?;
    crank_forge::pypi_programs(crank_forge::DEPLOY_CHECKERS)?;
    crank_forge::pypi_programs(crank_forge::OPENAPI_GENERATOR)?;
    crank_forge::pypi_programs(crank_forge::OTLP_CLASSES)?;
    // Only one program at a time can use apt, and the toolchain may come from there too.
    Toolchain::find_or_install()?;
    crate::console::install_browser()?;
    if read(&mut command("valgrind", &["--version"])).is_err() {
        install_from_debian(&["valgrind"]).context("a test needs Valgrind: install it")?;
    }
    if read(&mut command("javac", &["-version"])).is_err() {
        install_from_debian(&["default-jdk-headless"]).context("tests need a JDK: install one")?;
    }
    if crank_forge::postgres_programs().is_none() {
        install_from_debian(&["postgresql"]).context("tests need PostgreSQL: install it")?;
    }
    if read(&mut command("kcat", &["-V"])).is_err() {
        install_from_debian(&["kcat"]).context("tests need kcat and librdkafka: install them")?;
    }
    crank_forge::debian_programs("prometheus")?;
    crank_forge::go_programs()?;
    crank_forge::java_libraries()?;
    Ok(())
}

fn test() -> Result<()> {
    if !has("nextest") {
        return test_with_cargo().and_then(|()| test_from_outside());
    }
    let suites = [test_documentation, test_in_process, test_clusters, test_from_outside];
    if available_parallelism()?.get() < CORES_FOR_ALL_SUITES {
        return suites.into_iter().try_for_each(|suite| suite());
    }
    side_by_side(suites)
}

/// Cargo's own runner cannot tell a cluster from a unit test, so it takes each for a cluster.
fn test_with_cargo() -> Result<()> {
    let at_once = available_parallelism()?.get().div_ceil(CORES_PER_CLUSTER).to_string();
    run_suite(cargo(&["test", "--no-fail-fast"]).env("RUST_TEST_THREADS", at_once))
}

fn test_documentation() -> Result<()> {
    run_suite(cargo_on_spare_cores().args(["test", "--doc"]))
}

fn test_in_process() -> Result<()> {
    let cores = available_parallelism()?.get();
    let at_once = if cores < CORES_FOR_ALL_SUITES { cores } else { cores / 2 };
    let mut nextest = cargo_on_spare_cores();
    nextest.args(["nextest", "run", "--profile", "in-process"]);
    run_suite(nextest.arg(format!("--test-threads={at_once}")))
}

fn test_clusters() -> Result<()> {
    run_suite(&mut cargo(&["nextest", "run", "--profile", "clusters"]))
}

/// Real nodes mostly wait, but hold elections if they get no core when they want one. Work that has no
/// clock runs at the lowest priority, and takes what they leave.
fn cargo_on_spare_cores() -> Command {
    command("nice", &["-n", "19", "cargo"])
}

fn run_suite(cargo: &mut Command) -> Result<()> {
    cargo.args(EVERYTHING).args(["--target-dir", "target"]).env(APPS_ARE_BUILT, "true");
    run(cargo)
}

/// The benchmarks' scripts, the independent check and the console, on the programs in `target/debug`.
fn test_from_outside() -> Result<()> {
    let bench_tests = ["-B", "-m", "unittest", "discover", "tests"];
    run(command("python3", &bench_tests).current_dir(root().join("bench")))?;
    let programs = ["--crank", "target/debug/crank", "--tidewater", "target/debug/tidewater"];
    let mut check = command("python3", &["-B", "checks/promises/run", "--quick"]);
    run(check.args(programs)).and(crate::console::test())
}
