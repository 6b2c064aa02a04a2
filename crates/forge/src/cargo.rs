//! Running Cargo so that what it builds does not depend on where anything lies.

use std::env;
use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use crate::error::{At, Error};
use crate::lay;
use crate::process::home;

/// A `cargo` that builds for WebAssembly with this compiler and these flags, and no others.
///
/// `remaps` are folders, with the names that stand for them in panic messages.
pub(crate) fn cargo(rustc: &Path, flags: &[&str], remaps: &[(&Path, &str)]) -> Command {
    let cargo_home = cargo_home();
    // Where several prefixes match, the last one wins.
    let remaps = (remaps.iter().copied())
        .chain([(cargo_home.as_path(), "/cargo")])
        .map(|(folder, name)| format!("--remap-path-prefix={}={name}", folder.display()));
    let flags: Vec<_> = flags.iter().map(ToString::to_string).chain(remaps).collect();

    let mut cargo = Command::new("cargo");
    cargo.env("RUSTC", rustc).env("CARGO_ENCODED_RUSTFLAGS", flags.join("\x1f"));
    cargo.env("CARGO_INCREMENTAL", "0").env_remove("RUSTC_WORKSPACE_WRAPPER");
    cargo
}

/// Has it run the compiler through a script in `scratch`, which hides where each package lies.
pub(crate) fn hide_folders(cargo: &mut Command, scratch: &Path) -> Result<(), Error> {
    let script = scratch.join("rustc.sh");
    lay::file(&script, include_bytes!("rustc.sh"))?;
    fs::set_permissions(&script, Permissions::from_mode(0o755)).at(&script)?;
    cargo.env("RUSTC_WRAPPER", script).env("CRANK_FETCHED_PACKAGES", cargo_home());
    Ok(())
}

/// Where Cargo keeps the packages that it has fetched.
pub(crate) fn cargo_home() -> PathBuf {
    env::var_os("CARGO_HOME").map_or_else(|| home().join(".cargo"), PathBuf::from)
}
