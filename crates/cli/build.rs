//! Finds the commit that `crank --version` names.
//!
//! No crate depends on this one, so a new commit rebuilds nothing else.

use std::path::Path;
use std::process::Command;

const REPOSITORY: &str = "../../.git";
/// `git archive` replaces the placeholder in this file by the commit.
const ARCHIVED: &str = include_str!("archived-commit.txt");

fn main() {
    println!("cargo::rerun-if-changed=archived-commit.txt");
    let commit = match ARCHIVED.starts_with('$') {
        true => checked_out().unwrap_or_else(|| "unknown".to_owned()),
        false => ARCHIVED.to_owned(),
    };
    println!("cargo::rustc-env=SOURCE_COMMIT={commit:.12}");
}

fn checked_out() -> Option<String> {
    let commit = rev_parse(&["--verify", "HEAD"])?;
    let branch = rev_parse(&["--symbolic-full-name", "HEAD"])?;
    let [head, branch, table] =
        ["HEAD", &branch, "reftable"].map(|name| rev_parse(&["--git-path", name]));
    let (head, branch, table) = (head?, branch?, table?);
    // A packed branch has no file until its next commit, so its folder is watched meanwhile.
    let branch = Path::new(&branch).ancestors().find(|path| path.exists())?;
    // Cargo would take a missing file for one that has always just changed.
    for path in [Path::new(&head), branch, Path::new(&table)].into_iter().filter(|it| it.exists()) {
        println!("cargo::rerun-if-changed={}", path.display());
    }
    Some(commit)
}

fn rev_parse(arguments: &[&str]) -> Option<String> {
    // Naming the repository keeps Git from finding another one above a copy of the source.
    let mut git = Command::new("git");
    let output = git.args(["--git-dir", REPOSITORY, "rev-parse"]).args(arguments).output().ok()?;
    output.status.success().then(|| String::from_utf8_lossy(&output.stdout).trim().to_owned())
}
