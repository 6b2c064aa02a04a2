//! Embeds the console.
//!
//! `cargo xtask` builds it into `console/dist`. If that is empty, as under `cargo install`, this script
//! builds it. Everything else works without the console, so a failure here is only a warning.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::{env, fs, io};

const CONSOLE: &str = "../../console";
const SOURCES: [&str; 6] =
    ["src", "index.html", "package.json", "package-lock.json", "tsconfig.json", "vite.config.ts"];

fn main() -> io::Result<()> {
    let out = PathBuf::from(env::var_os("OUT_DIR").expect("cargo sets it"));
    let scratch = out.join("console");
    fs::create_dir_all(&scratch)?;

    let mut built = watch("dist");
    if !built.join("index.html").exists() {
        match build_in(&scratch) {
            Ok(()) => built = scratch.join("dist"),
            Err(error) => {
                let warning = format!("no web console: it needs Node.js 20.19 and npm: {error}");
                warning.lines().for_each(|line| println!("cargo::warning={line}"));
            }
        }
    }
    for name in ["index.html", "console.js", "console.css"] {
        fs::write(out.join(name), fs::read(built.join(name)).unwrap_or_default())?;
    }
    fs::remove_dir_all(scratch)
}

/// Returns a path in the console's folder, and has cargo run this script again when it changes.
fn watch(name: &str) -> PathBuf {
    println!("cargo::rerun-if-changed={CONSOLE}/{name}");
    Path::new(CONSOLE).join(name)
}

/// Builds a copy, because a build script must not write to the source tree.
fn build_in(scratch: &Path) -> io::Result<()> {
    run(Command::new("cp").arg("-R").args(SOURCES.map(watch)).arg(scratch))?;
    // With retries, a machine that is offline would wait for minutes.
    let install = "ci --include=dev --ignore-scripts --no-audit --prefer-offline --fetch-retries=0";
    run(Command::new("npm").args(install.split(' ')).current_dir(scratch))?;
    run(Command::new("npm").args(["run", "build"]).current_dir(scratch))
}

fn run(command: &mut Command) -> io::Result<()> {
    let output = command.output()?;
    if output.status.success() {
        return Ok(());
    }
    Err(io::Error::other(String::from_utf8_lossy(&[output.stdout, output.stderr].concat())))
}
