//! Earlier builds, made from this repository's history. Tests upgrade their data, and releases carry their programs.

use std::fs;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::process::Command;

use crate::error::{At, Error};
use crate::process::{cache_folder, lock_folder, run};
use crate::repository::workspace;

/// The last commit of each of the [earlier formats](OldRelease::FORMATS).
const COMMITS: [&str; 3] = [
    "c45a34cd0fdafd0acbdcc654ec1c8507da3aa562",
    "66738c8564568a8e1c0969fa5a08434f60af7a4c",
    "627c58c1c0186cc7eefb0389a4bc3f2da93afda5",
];

/// The apps that tests run on them, with their folders in those commits. Only the last format is tested with the last app.
const APPS: [(&str, &str); 3] = [
    ("tidewater", "apps/tidewater/actors"),
    ("probe", "crates/kernel/tests/probe"),
    ("bank", "crates/kernel/tests/bank"),
];

/// Its products, in the user's cache folder.
pub struct OldRelease(PathBuf);

impl OldRelease {
    /// The earlier formats. The program of each needs that of the one before, for history that began there.
    pub const FORMATS: RangeInclusive<u8> = 5..=7;

    /// The last build of the format before this one.
    pub fn find_or_build() -> Result<Self, Error> {
        Self::of_format(*Self::FORMATS.end())
    }

    /// The last build of one of [those](Self::FORMATS). The first call on a machine builds it, which takes minutes, at a low priority.
    pub fn of_format(format: u8) -> Result<Self, Error> {
        let commit = COMMITS[usize::from(format - Self::FORMATS.start())];
        let apps = if format == *Self::FORMATS.end() { &APPS[..] } else { &APPS[..2] };
        let release = Self(cache_folder().join("releases").join(commit));
        let _turn = lock_folder(&release.0)?;
        let missing = Vec::from_iter(apps.iter().copied().filter(|it| !release.app(it.0).exists()));
        if !release.crank().exists() || !missing.is_empty() {
            find_or_fetch(workspace(), commit)?;
            let source = release.0.join("source");
            release.build(commit, &source, &missing)?;
            fs::remove_dir_all(&source).at(&source)?;
        }
        Ok(release)
    }

    /// Its `crank`, without the console.
    pub fn crank(&self) -> PathBuf {
        self.0.join("crank")
    }

    /// The module of one of those apps, as it built that.
    pub fn app(&self, name: &str) -> PathBuf {
        self.0.join(name).with_extension("wasm")
    }

    /// Builds the program unless that is there, and these apps.
    fn build(&self, commit: &str, source: &Path, apps: &[(&str, &str)]) -> Result<(), Error> {
        fs::create_dir_all(source).at(source)?;
        let (archive, target) = (source.join("source.tar"), source.join("target"));
        run(git(workspace()).args(["archive", commit, "--output"]).arg(&archive))?;
        let in_source = |command: &mut Command| {
            run(command.current_dir(source).env("CARGO_TARGET_DIR", &target))
        };
        in_source(Command::new("tar").arg("-xf").arg(&archive))?;
        if !self.crank().exists() {
            let build = "-n 10 cargo build --release --locked --package crank";
            in_source(Command::new("nice").args(build.split(' ')))?;
            let crank = target.join("release/crank");
            fs::rename(&crank, self.crank()).at(&crank)?;
        }
        for (name, folder) in apps {
            in_source(Command::new(self.crank()).args(["build", folder]))?;
            let module = target.join("apps").join(name).with_extension("wasm");
            fs::rename(&module, self.app(name)).at(&module)?;
        }
        Ok(())
    }
}

/// Deepens a shallow clone that lacks a commit, from the clone's own remote.
fn find_or_fetch(clone: &Path, commit: &str) -> Result<(), Error> {
    let find = || run(git(clone).args(["cat-file", "-t", commit]));
    let deepen = || run(git(clone).args(["fetch", "--unshallow"]).env("GIT_TERMINAL_PROMPT", "0"));
    let found = find().or_else(|_| deepen().and_then(|_| find()));
    found.map(drop).map_err(|cause| Error::NoHistory(commit.to_owned(), cause.to_string()))
}

fn git(clone: &Path) -> Command {
    let mut git = Command::new("git");
    git.current_dir(clone);
    git
}

#[test]
fn a_shallow_clone_is_deepened_from_its_remote_or_says_why_not() {
    let folder = tempfile::tempdir().unwrap();
    let [origin, away, clone] = ["origin", "away", "clone"].map(|name| folder.path().join(name));
    let git = |place: &Path, words: &[&str]| run(git(place).args(words)).unwrap();
    let author = ["-c", "user.name=test", "-c", "user.email=test@test.invalid"];
    let commit =
        [&author[..], &["commit", "--no-gpg-sign", "--allow-empty", "-m", "A commit"]].concat();
    git(folder.path(), &["init", "origin"]);
    git(&origin, &commit);
    let first = git(&origin, &["rev-parse", "HEAD"]);
    git(&origin, &commit);
    git(folder.path(), &["clone", "--no-local", "--depth=1", "origin", "clone"]);

    fs::rename(&origin, &away).unwrap();
    let words = find_or_fetch(&clone, &first).unwrap_err().to_string();
    assert!(words.contains("use a full clone") && words.contains("git fetch"), "{words}");
    fs::rename(&away, &origin).unwrap();
    find_or_fetch(&clone, &first).unwrap();
}
