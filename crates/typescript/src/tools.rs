//! The compiler, the bundler and the engine, installed once for all of a user's projects.

use std::path::{Path, PathBuf};
use std::process::Command;

use crank_forge::{cache_folder, lay, lock_folder, run};

use crate::Error;

const PACKAGE: &[u8] = include_bytes!("../tools/package.json");
/// It has each package's hash, so whatever mirror they come from, they are the same bytes.
const LOCK: &[u8] = include_bytes!("../tools/package-lock.json");

/// Returns the tools' `node_modules`. Of any number of processes, one installs and the others wait.
pub fn find_or_install() -> Result<PathBuf, Error> {
    let folder = cache_folder().join(format!("typescript-{:.16}", blake3::hash(LOCK).to_hex()));
    let _turn = lock_folder(&folder)?;
    // Written last, so an installation that was interrupted is begun again.
    let complete = folder.join("complete");
    if !complete.exists() {
        eprintln!("Installing the TypeScript tools in {}, once", folder.display());
        lay::file(&folder.join("package.json"), PACKAGE)?;
        lay::file(&folder.join("package-lock.json"), LOCK)?;
        npm(&folder, "ci")?;
        lay::file(&complete, b"")?;
    }
    Ok(folder.join("node_modules"))
}

/// Installs packages. None runs a script of its own: an actor could not use what that builds.
pub fn npm(folder: &Path, verb: &str) -> Result<(), Error> {
    run(Command::new("npm").arg("--version")).map_err(|_| Error::NoNode)?;
    let quietly =
        ["--ignore-scripts", "--no-audit", "--no-fund", "--omit-lockfile-registry-resolved"];
    run(Command::new("npm").arg(verb).args(quietly).current_dir(folder))?;
    Ok(())
}

#[test]
fn the_lock_file_names_no_host() {
    assert!(!String::from_utf8_lossy(LOCK).contains("://"));
}
