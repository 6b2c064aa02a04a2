//! `cargo xtask planted`: a test of the simulator.
//!
//! Each patch in `crates/sim/planted` puts one bug into a scratch copy of the repository. The simulator
//! is built there, and must find it. A bug that needs a rare coincidence names the faults that bring it about,
//! in a line such as `Faults: majority-wipe,rollback` above the diff. Every seed then has those and no others.
//! One that only the sagas can show has the line `App: sagas`, or `App: sagas, cancels`. One with the line `App: oracle` is in
//! the protocol of transactions, and the oracle must find it on bare kernels: in its seeds, or in the one case that a line such as
//! `Case: phantom` names.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result, ensure};

use crate::shell::{cargo, command, read, root};

/// The search for a bug ends once this many seeds have met it, which gives a rough rate.
const FAILURES: &str = "20";

#[derive(clap::Args)]
pub struct Options {
    /// The bugs to plant, by the names of their patches. By default, all
    bugs: Vec<String>,
    /// The most seeds to run against each
    #[arg(long, default_value_t = 5_000)]
    seeds: u64,
}

impl Options {
    pub fn run(self) -> Result<()> {
        let patches = root().join("crates/sim/planted");
        let mut bugs = self.bugs;
        if bugs.is_empty() {
            let stem = |file: fs::DirEntry| Some(file.path().file_stem()?.to_str()?.to_owned());
            bugs.extend(fs::read_dir(&patches)?.flatten().filter_map(stem));
            bugs.sort();
        }
        let scratch = root().join("target/planted");
        let mut survivors = Vec::new();
        for bug in bugs {
            copy_repository(&scratch)?;
            let mut apply = command("git", &["apply"]);
            // Inside a repository, git would apply the patch to that one.
            apply.env("GIT_CEILING_DIRECTORIES", root().join("target")).current_dir(&scratch);
            let patch = patches.join(format!("{bug}.patch"));
            read(apply.arg(&patch))
                .with_context(|| format!("the code has moved on: plant {bug} in it anew"))?;
            println!("{bug}");
            let patch = fs::read_to_string(patch)?;
            let search = if patch.contains("\nApp: oracle\n") { ask_oracle } else { simulate };
            if !search(&scratch, self.seeds, &patch)? {
                survivors.push(bug);
            }
        }
        ensure!(survivors.is_empty(), "the simulator does not find {}", survivors.join(", "));
        Ok(())
    }
}

/// Writes only the files that differ, so that cargo rebuilds no more than it must.
fn copy_repository(scratch: &Path) -> Result<()> {
    let files =
        read(&mut command("git", &["ls-files", "--cached", "--others", "--exclude-standard"]))?;
    for file in files.lines() {
        let (Ok(content), copy) = (fs::read(root().join(file)), scratch.join(file)) else {
            continue;
        };
        if !fs::read(&copy).is_ok_and(|copied| copied == content) {
            fs::create_dir_all(copy.parent().expect("a file is in a folder"))?;
            fs::write(copy, content)?;
        }
    }
    Ok(())
}

/// Prints how the search went, and says whether any seed failed.
fn simulate(scratch: &Path, seeds: u64, patch: &str) -> Result<bool> {
    let build = ["build", "--release", "--package", "crank-sim", "--target-dir", "target"];
    read(cargo(&build).current_dir(scratch))?;
    let simulator = scratch.join("target/release/simulate");
    let arguments = ["--from", "0", "--seeds", &seeds.to_string(), "--failures", FAILURES];
    let faults = patch.lines().find_map(|line| line.strip_prefix("Faults: "));
    let app = patch.lines().filter_map(|line| line.strip_prefix("App: "));
    let app = app.flat_map(|flags| flags.split(", ")).map(|flag| format!("--{flag}"));
    let only = faults.into_iter().flat_map(|faults| ["--only", faults]);
    let output = command(simulator, &arguments).args(only).args(app).output()?;
    let printed = String::from_utf8(output.stdout)?;

    let seed = |line: &str| line.strip_prefix("seed ")?.split(' ').next()?.parse::<u64>().ok();
    let first = printed.lines().filter_map(|line| Some((seed(line)?, line))).min();
    let total = printed.lines().find(|line| line.contains(" seeds from "));
    println!(
        "    {}",
        total.with_context(|| String::from_utf8_lossy(&output.stderr).into_owned())?
    );
    first.inspect(|(_, line)| println!("    {line:.220}"));
    Ok(first.is_some())
}

/// The same on bare kernels.
fn ask_oracle(scratch: &Path, seeds: u64, patch: &str) -> Result<bool> {
    let build = ["build", "--release", "--package", "crank-oracle", "--target-dir", "target"];
    read(cargo(&build).current_dir(scratch))?;
    let oracle = scratch.join("target/release/oracle");
    let arguments = match patch.lines().find_map(|line| line.strip_prefix("Case: ")) {
        Some(case) => format!("crates/oracle/tests/cases/{case}.story --explore"),
        None => format!("--seeds {seeds} --show 0"),
    };
    let output = command(oracle, &[]).args(arguments.split(' ')).current_dir(scratch).output()?;
    let printed = String::from_utf8(output.stdout)?;
    ensure!(!printed.is_empty(), "{}", String::from_utf8_lossy(&output.stderr));
    let verdict = printed.lines().filter(|line| !line.contains(" k"));
    verdict.for_each(|line| println!("    {line}"));
    Ok(!output.status.success())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Planting them all takes too long for every change, so a stale patch would go unnoticed.
    #[test]
    fn every_planted_bug_still_applies() {
        let mut stale = Vec::new();
        for folder in ["crates/sim/planted", "crates/chaos/planted"] {
            for file in fs::read_dir(root().join(folder)).unwrap() {
                let mut check = command("git", &["apply", "--check"]);
                stale.extend(read(check.arg(file.unwrap().path())).err().map(|it| it.to_string()));
            }
        }
        assert!(stale.is_empty(), "plant these bugs anew:\n{}", stale.concat());
    }
}
