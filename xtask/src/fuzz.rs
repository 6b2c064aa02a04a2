//! `cargo xtask fuzz`: the targets of `crates/fuzzing` under libFuzzer.

use std::fs;
use std::num::NonZeroUsize;
use std::path::Path;
use std::process::Command;
use std::sync::Mutex;

use anyhow::{Context, Result, ensure};

use crate::shell::{cargo, command, read, root, run};

/// The names in `crank_fuzzing::TARGETS`. To import them, xtask would have to build the whole system.
const TARGETS: [&str; 10] = [
    "frames",
    "peers",
    "log",
    "archive",
    "export",
    "batches",
    "transfers",
    "records",
    "modules",
    "module-bytes",
];

#[derive(clap::Args)]
pub struct Options {
    /// Which to run [default: all]
    #[arg(value_parser = TARGETS)]
    targets: Vec<String>,
    /// How long each runs
    #[arg(long, default_value_t = 120)]
    seconds: u64,
    /// How many run at once, each on one core
    #[arg(long, default_value = "4")]
    jobs: NonZeroUsize,
}

impl Options {
    pub fn run(self) -> Result<()> {
        if read(&mut cargo(&["fuzz", "--version"])).is_err() {
            run(&mut cargo(&["install", "--locked", "cargo-fuzz"]))?;
        }
        // The same versions as the workspace has. libFuzzer's own are added to them.
        fs::copy(root().join("Cargo.lock"), root().join("fuzz/Cargo.lock"))?;
        let mut build = cargo(&["fuzz", "build", "--sanitizer", "none", "--codegen-units", "16"]);
        run(build.args(["--target-dir", "target/fuzz"]))
            .context("libFuzzer needs a C++ compiler")?;
        crank_forge::build_app("tidewater", true)?;
        crank_forge::build_app("shops", true)?;
        let host = read(&mut command("rustc", &["--print", "host-tuple"]))?;
        let program = root().join("target/fuzz").join(host.trim()).join("release/fuzz");

        let chosen =
            |name: &&str| self.targets.is_empty() || self.targets.iter().any(|it| it == name);
        let waiting = Mutex::new(TARGETS.into_iter().filter(chosen));
        let next = || waiting.lock().expect("nothing panics with it").next();
        let work = || std::iter::from_fn(next).filter(|name| !self.passes(&program, name)).count();
        let failed: usize = std::thread::scope(|scope| {
            let workers: Vec<_> = (0..self.jobs.get()).map(|_| scope.spawn(work)).collect();
            workers.into_iter().map(|worker| worker.join().expect("it does not panic")).sum()
        });
        ensure!(
            failed == 0,
            "{failed} targets failed. Copy each input to crates/fuzzing/findings/TARGET.what-it-broke, \
             and `cargo test -p crank-fuzzing` runs it"
        );
        Ok(())
    }

    fn passes(&self, program: &Path, name: &str) -> bool {
        let passed = self.fuzz(program, name);
        passed.inspect_err(|error| eprintln!("{name}: {error:#}")).is_ok()
    }

    fn fuzz(&self, program: &Path, name: &str) -> Result<()> {
        let folder = root().join("target/fuzz/runs").join(name);
        fs::create_dir_all(folder.join("corpus"))?;
        let log = folder.join("log");
        let mut fuzzer = Command::new(program);
        fuzzer.current_dir(&folder).env("CRANK_FUZZ_TARGET", name).stderr(fs::File::create(&log)?);
        fuzzer.args(["corpus", "-len_control=0", "-max_len=1024", "-timeout=120"]);
        let status = fuzzer.arg(format!("-max_total_time={}", self.seconds)).status()?;
        ensure!(status.success(), "found something: the input is beside {}", log.display());
        let log = fs::read_to_string(log)?;
        eprintln!("{name}: {}", log.lines().rfind(|line| line.contains("DONE")).unwrap_or("done"));
        Ok(())
    }
}
