//! Running Cargo so that what it builds does not depend on where anything lies.

use std::env;
use std::path::{Path, PathBuf};
use std::process::Command;

use crate::process::home;

/// A `cargo` that builds for WebAssembly with this compiler and these flags, and no others.
///
/// `remaps` are folders, with the names that stand for them in panic messages.
pub(crate) fn cargo(rustc: &Path, flags: &[&str], remaps: &[(&Path, &str)]) -> Command {
    let cargo_home = cargo_home();
    // A registry's folder is named after its address, which differs from mirror to mirror.
    let registries = cargo_home.join("registry/src").read_dir().into_iter().flatten().flatten();
    let mut registries: Vec<_> = registries.map(|entry| entry.path()).collect();
    registries.sort();

    // Where several prefixes match, the last one wins.
    let remaps = (remaps.iter().copied())
        .chain([(cargo_home.as_path(), "/cargo")])
        .chain(registries.iter().map(|registry| (registry.as_path(), "/crates")))
        .map(|(folder, name)| format!("--remap-path-prefix={}={name}", folder.display()));
    let flags: Vec<_> = flags.iter().map(ToString::to_string).chain(remaps).collect();

    let mut cargo = Command::new("cargo");
    cargo.env("RUSTC", rustc).env("CARGO_ENCODED_RUSTFLAGS", flags.join("\x1f"));
    cargo.env("CARGO_INCREMENTAL", "0").env_remove("RUSTC_WORKSPACE_WRAPPER");
    cargo
}

/// Where Cargo keeps the packages that it has fetched.
pub(crate) fn cargo_home() -> PathBuf {
    env::var_os("CARGO_HOME").map_or_else(|| home().join(".cargo"), PathBuf::from)
}
