//! Running other programs, and taking turns with other copies of this one.

use std::env;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use crate::error::{At, Error};

/// Runs a command to its end and returns what it printed.
pub fn run(command: &mut Command) -> Result<String, Error> {
    let reason = match command.stdin(Stdio::null()).output() {
        Ok(output) if output.status.success() => {
            return Ok(String::from_utf8_lossy(&output.stdout).trim().to_owned());
        }
        Ok(output) => format!("{}\n{}", output.status, String::from_utf8_lossy(&output.stderr)),
        Err(error) => error.to_string(),
    };
    let words = std::iter::once(command.get_program()).chain(command.get_args().take(1));
    let words: Vec<_> = words.map(|word| word.to_string_lossy()).collect();
    Err(Error::Command { command: words.join(" "), reason: reason.trim_end().to_owned() })
}

/// Makes a folder if need be, and waits for the sole use of it.
///
/// The turn ends when the file is dropped or the process dies, so a crash leaves no stale lock.
pub fn lock_folder(folder: &Path) -> Result<File, Error> {
    fs::create_dir_all(folder).at(folder)?;
    let path = folder.join(".forge-lock");
    let file = File::create(&path).at(&path)?;
    file.lock().at(&path)?;
    Ok(file)
}

/// The user's own folder, or a stand-in if there is none.
pub fn home() -> PathBuf {
    env::home_dir().unwrap_or_else(env::temp_dir)
}

/// Where tools that we install are kept, for all of the user's projects.
pub fn cache_folder() -> PathBuf {
    let cache = env::var_os("XDG_CACHE_HOME").map(PathBuf::from).filter(|path| path.is_absolute());
    cache.unwrap_or_else(|| home().join(".cache")).join("crankworks")
}
