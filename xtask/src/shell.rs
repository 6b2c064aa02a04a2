//! Running programs from the repository's root.

use std::ffi::OsStr;
use std::path::Path;
use std::process::Command;
use std::time::{Instant, SystemTime};

use anyhow::{Context, Result, ensure};

/// The repository's root.
pub fn root() -> &'static Path {
    Path::new(env!("CARGO_MANIFEST_DIR")).parent().expect("xtask lies in the repository")
}

/// A program, to be run from the root.
pub fn command(program: impl AsRef<OsStr>, arguments: &[&str]) -> Command {
    let mut command = Command::new(program);
    command.args(arguments).current_dir(root());
    // `cargo run` describes this package in the environment. Some build scripts watch those
    // variables, and would rebuild whenever xtask and a bare `cargo` took turns.
    for (name, _) in std::env::vars_os() {
        let text = name.to_string_lossy();
        if text.starts_with("CARGO_PKG_") || text.starts_with("CARGO_MANIFEST_") {
            command.env_remove(&name);
        }
    }
    command
}

/// `cargo`, to be run from the root.
pub fn cargo(arguments: &[&str]) -> Command {
    command("cargo", arguments)
}

/// Runs a command in the open, and says how long it took.
pub fn run(command: &mut Command) -> Result<()> {
    let line = spell(command);
    eprintln!("==> {line}");
    let start = Instant::now();
    let status = command.status().with_context(|| format!("cannot start `{line}`"))?;
    ensure!(status.success(), "`{line}` failed ({status})");
    eprintln!("==> done in {:.1?}", start.elapsed());
    Ok(())
}

/// Runs a command out of sight, and returns what it printed.
pub fn read(command: &mut Command) -> Result<String> {
    let line = spell(command);
    let output = command.output().with_context(|| format!("cannot start `{line}`"))?;
    ensure!(output.status.success(), "`{line}`: {}", String::from_utf8_lossy(&output.stderr));
    Ok(String::from_utf8(output.stdout)?)
}

/// When a file, or anything inside a folder, last changed. None if it is absent.
pub fn last_change(path: &Path) -> Option<SystemTime> {
    let path = root().join(path);
    let inside = path.read_dir().into_iter().flatten().flatten().map(|it| last_change(&it.path()));
    inside.chain([path.metadata().and_then(|it| it.modified()).ok()]).max().flatten()
}

fn spell(command: &Command) -> String {
    let words = std::iter::once(command.get_program()).chain(command.get_args());
    words.map(|word| word.to_string_lossy()).collect::<Vec<_>>().join(" ")
}

/// Installs packages for the whole machine, which takes root.
pub fn install_from_debian(packages: &[&str]) -> Result<()> {
    run(&mut command("apt-get", &["update"]))?;
    let mut install = command("apt-get", &["install", "--yes", "--no-install-recommends"]);
    run(install.args(packages).env("DEBIAN_FRONTEND", "noninteractive"))
}
