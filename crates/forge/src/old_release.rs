//! The last build of format 5, made from this repository's history. Releases carry its `crank`, and tests upgrade its data.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use crate::error::{At, Error};
use crate::process::{cache_folder, lock_folder, run};
use crate::repository::workspace;

const COMMIT: &str = "c45a34cd0fdafd0acbdcc654ec1c8507da3aa562";

/// The apps that tests run on it, with their folders in that commit.
const APPS: [(&str, &str); 2] =
    [("tidewater", "apps/tidewater/actors"), ("probe", "crates/kernel/tests/probe")];

/// Its products, in the user's cache folder.
pub struct OldRelease(PathBuf);

impl OldRelease {
    /// Builds it, unless that has been done on this machine. The build takes minutes, at a low priority.
    pub fn find_or_build() -> Result<Self, Error> {
        let release = Self::in_cache();
        let _turn = lock_folder(&release.0)?;
        if !release.crank().exists() {
            Self::check_available()?;
            let source = release.0.join("source");
            release.build(&source)?;
            fs::remove_dir_all(&source).at(&source)?;
        }
        Ok(release)
    }

    /// Fails if it is neither built nor in this checkout's history, as in a shallow clone or an archive of the source.
    pub fn check_available() -> Result<(), Error> {
        let has_commit = || run(git().args(["cat-file", "-e", COMMIT])).is_ok();
        let is_available = Self::in_cache().crank().exists() || has_commit();
        if is_available { Ok(()) } else { Err(Error::NoHistory(COMMIT)) }
    }

    /// Its `crank`, without the console.
    pub fn crank(&self) -> PathBuf {
        self.0.join("crank")
    }

    /// The module of `tidewater` or `probe`, as it built them.
    pub fn app(&self, name: &str) -> PathBuf {
        self.0.join(name).with_extension("wasm")
    }

    fn in_cache() -> Self {
        Self(cache_folder().join("releases").join(COMMIT))
    }

    /// The program is moved into place last, since it stands for all.
    fn build(&self, source: &Path) -> Result<(), Error> {
        fs::create_dir_all(source).at(source)?;
        let (archive, target) = (source.join("source.tar"), source.join("target"));
        run(git().args(["archive", COMMIT, "--output"]).arg(&archive))?;
        let in_source = |command: &mut Command| {
            run(command.current_dir(source).env("CARGO_TARGET_DIR", &target))
        };
        in_source(Command::new("tar").arg("-xf").arg(&archive))?;
        let build = "-n 10 cargo build --release --locked --package crank";
        in_source(Command::new("nice").args(build.split(' ')))?;
        let crank = target.join("release/crank");
        for (name, folder) in APPS {
            in_source(Command::new(&crank).args(["build", folder]))?;
            let module = target.join("apps").join(name).with_extension("wasm");
            fs::rename(&module, self.app(name)).at(&module)?;
        }
        fs::rename(&crank, self.crank()).at(&crank)
    }
}

fn git() -> Command {
    let mut git = Command::new("git");
    git.current_dir(workspace());
    git
}
