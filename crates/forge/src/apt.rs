//! Programs from Debian that this repository's tests run.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use crate::debian::unpack;
use crate::error::{At, Error};
use crate::process::{lock_folder, run};

/// The folder of the programs of a package that needs no other, such as `prometheus`. The first call
/// unpacks it under `target/debian`: nothing is installed on the system, and no service is started.
pub fn debian_programs(package: &str) -> Result<PathBuf, Error> {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../target/debian").join(package);
    let _turn = lock_folder(&folder)?;
    let done = folder.join("unpacked");
    if !done.exists() {
        unpack(&folder, |downloads| {
            run(Command::new("apt-get").args(["download", package]).current_dir(downloads))
                .map(drop)
        })?;
        fs::write(&done, "").at(&done)?;
    }
    Ok(folder.join("usr/bin"))
}
