//! The repository's own commands. Each has a file, with its `Options`.

mod build;
mod console;
mod demo;
mod dependencies;
mod fuzz;
mod npm;
mod old_program;
mod package;
mod planted;
mod profile;
mod scripts;
mod shell;
mod test;
mod tools;

use std::process::ExitCode;

use clap::Parser;

/// Builds and checks Crankworks. Each command installs what it lacks.
#[derive(Parser)]
#[command(bin_name = "cargo xtask")]
enum Task {
    /// Build target/release/crank, target/release/tidewater, and Tidewater's modules in target/apps
    Build(build::Options),
    /// Hurt a real cluster under load, and judge what its clients saw against every promise
    Chaos(tools::Options),
    /// Start a real cluster, settle trades, kill a leader, and audit the history
    Demo(demo::Options),
    /// Check every dependency's licence, source and advisories
    Dependencies(dependencies::Options),
    /// Fuzz the peer protocol, the files on disk, the kernel's inputs and the sandbox
    Fuzz(fuzz::Options),
    /// Lint and type-check the Python, JavaScript and TypeScript
    LintScripts(scripts::Options),
    /// Build the last crank of an earlier format from this repository's history, and print its path
    OldProgram(old_program::Options),
    /// Write a release's archive, Python wheel and npm package to target/package
    Package(package::Options),
    /// Plant known bugs in a scratch copy, and see how many seeds the simulator needs to find each
    Planted(planted::Options),
    /// Count where crank spends its work under a mix of loads, for `build` to optimise by
    Profile(profile::Options),
    /// Run whole clusters from seeds, through storms of faults, and check every promise
    Sim(tools::Options),
    /// Run everything that CI runs: format, lints and all tests
    Test(test::Options),
}

fn main() -> ExitCode {
    let result = match Task::parse() {
        Task::Build(options) => options.run(),
        Task::Chaos(options) => options.chaos(),
        Task::Demo(options) => options.run(),
        Task::Dependencies(options) => options.run(),
        Task::Fuzz(options) => options.run(),
        Task::LintScripts(options) => options.run(),
        Task::OldProgram(options) => options.run(),
        Task::Package(options) => options.run(),
        Task::Planted(options) => options.run(),
        Task::Profile(options) => options.run(),
        Task::Sim(options) => options.simulate(),
        Task::Test(options) => options.run(),
    };
    // Not returned, since a backtrace of xtask would bury the message of the step that failed.
    let Err(error) = result else { return ExitCode::SUCCESS };
    eprintln!("error: {error:#}");
    ExitCode::FAILURE
}
