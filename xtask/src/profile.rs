//! `cargo xtask profile`: counts where `crank` spends its work, for the compiler to optimise by.
//!
//! The counts are committed, so that a build needs no tool but the compiler. A function that has
//! changed since is compiled as if there were none.

use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result};

use crate::build::{Optimised, quick};
use crate::shell::{command, read, root, run};

/// The counts, in LLVM's indexed format.
const COUNTS: &str = "crates/cli/crank.profdata";

#[derive(clap::Args)]
pub struct Options {}

impl Options {
    pub fn run(self) -> Result<()> {
        let merger = merger()?;
        for app in ["tidewater", "tidewater-five", "tidewater-nine", "savina"] {
            crank_forge::build_app(app, true)?;
        }
        quick(&["tidewater"])?;
        let counting = Optimised { target_dir: "target/counting", flags: &["-Cprofile-generate"] };
        let crank = counting.build(&["crank"])?.join("crank");

        let raw = root().join("target/counting/raw");
        if raw.exists() {
            fs::remove_dir_all(&raw)?;
        }
        // With `%m`, each process adds its counts to one file as it exits.
        let mut train = command("bench/train", &[]);
        run(train.arg(crank).env("LLVM_PROFILE_FILE", raw.join("%m.profraw")))?;

        // Functions that never ran are left out. Counts of zero would have them made small and slow.
        run(command(&merger, &["merge", "--sparse", "--output", COUNTS]).arg(raw))?;
        eprintln!("==> {COUNTS} is new: run `cargo xtask build`, and commit it");
        Ok(())
    }
}

/// The flags that have the compiler optimise by the counts.
pub fn flags() -> [String; 2] {
    let counts = format!("-Cprofile-use={}", root().join(COUNTS).display());
    // A function that has changed since it was counted only loses speed.
    [counts, "-Cllvm-args=-no-pgo-warn-mismatch".to_owned()]
}

/// Finds an `llvm-profdata` of the compiler's own version of LLVM, since the formats change.
fn merger() -> Result<String> {
    let rustc = read(&mut command("rustc", &["--version", "--verbose"]))?;
    let llvm = rustc.lines().find_map(|line| line.strip_prefix("LLVM version: "));
    let major = llvm.and_then(|it| it.split('.').next()).context("rustc names no LLVM")?;
    let libraries = read(&mut command("rustc", &["--print", "target-libdir"]))?;
    let rustups = PathBuf::from(libraries.trim()).with_file_name("bin/llvm-profdata");
    let debians = format!("llvm-profdata-{major}");
    let runs = |program: &String| read(&mut command(program, &["merge", "--help"])).is_ok();
    if let Some(found) = [rustups.display().to_string(), debians.clone()].into_iter().find(runs) {
        return Ok(found);
    }
    let install = ["install", "--yes", "--no-install-recommends", &format!("llvm-{major}")];
    run(&mut command("apt-get", &["update"]))
        .and_then(|()| run(command("apt-get", &install).env("DEBIAN_FRONTEND", "noninteractive")))
        .context("this needs llvm-profdata: run `rustup component add llvm-tools`")?;
    Ok(debians)
}

/// Damaged counts crash the compiler. If it cannot read their header, it only warns and ignores them.
#[test]
fn the_compiler_can_use_the_committed_counts() {
    // It reads only the entries that it looks up, so it is given many names.
    let functions = (0..5_000).map(|n| format!("pub fn f{n}() {{}}\n"));
    let folder = tempfile::tempdir().unwrap();
    let source = folder.path().join("functions.rs");
    fs::write(&source, functions.collect::<String>()).unwrap();
    let mut rustc = command("rustc", &["--crate-type=lib", "--emit=llvm-bc", "--out-dir"]);
    let output = rustc.arg(folder.path()).args(flags()).arg(source).output().unwrap();
    let said = String::from_utf8_lossy(&output.stderr);
    let advice = "restore it from Git, or run `cargo xtask profile`";
    assert!(output.status.success() && said.is_empty(), "{COUNTS} is unusable: {advice}\n{said}");
}
