//! Running npm in one of the repository's folders.

use std::path::Path;
use std::process::Command;

use anyhow::Result;

use crate::shell::{command, last_change, root, run};

pub fn npm(folder: impl AsRef<Path>, arguments: &[&str]) -> Command {
    let mut npm = command("npm", arguments);
    npm.current_dir(root().join(folder));
    npm
}

/// Installs a folder's locked packages, unless they are up to date.
pub fn install(folder: &str) -> Result<()> {
    let changed = |file| last_change(&Path::new(folder).join(file));
    // npm writes this file last.
    if changed("node_modules/.package-lock.json") < changed("package-lock.json") {
        run(&mut npm(folder, &["ci", "--ignore-scripts", "--no-audit", "--no-fund"]))?;
    }
    Ok(())
}
