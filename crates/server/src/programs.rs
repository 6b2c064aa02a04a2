//! Copies of the builds that a node has run.
//!
//! A restart runs the batches since the last checkpoint again, and only the build that first ran them is sure to
//! give the answers that clients were told. So a node keeps a copy of its program before it runs any batch, and
//! until its logs no longer name that build.

use std::collections::BTreeSet;
use std::fs::{self, DirBuilder, File};
use std::io;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use crank_node::Build;

/// It leads to the running program even if that has been deleted or replaced since.
const OWN: &str = "/proc/self/exe";

/// A folder of programs, each named for its build.
pub struct Programs(PathBuf);

impl Programs {
    /// The folder need not exist.
    pub fn at(folder: PathBuf) -> Self {
        Self(folder)
    }

    /// Keeps this program at no cost, unless it lies on another disk. A link would not outlast a program that is
    /// overwritten in place, so this is only for local clusters.
    pub fn link_own(&self) -> io::Result<()> {
        let (own, build) = (std::env::current_exe()?, Build(crank_code_cache::program_hash()?));
        self.create()?;
        fs::hard_link(own, self.path(build)).or_else(|_| self.copy_own(build))
    }

    /// Sees that this program is there, and on the disk.
    pub(crate) fn copy_own(&self, build: Build) -> io::Result<()> {
        if self.path(build).exists() {
            return Ok(());
        }
        self.create()?;
        let own = if Path::new(OWN).exists() { OWN.into() } else { std::env::current_exe()? };
        let draft = self.0.join(format!("draft-{:016x}", rand::random::<u64>()));
        let copied = fs::copy(own, &draft).and_then(|_| File::open(&draft)?.sync_all());
        let named = copied.and_then(|()| fs::rename(&draft, self.path(build)));
        named.inspect_err(|_| drop(fs::remove_file(&draft)))?;
        File::open(&self.0)?.sync_all()
    }

    /// Deletes all other files. One that stays is tried again at the next start.
    pub(crate) fn keep_only(&self, builds: impl Iterator<Item = Build>) {
        let kept = BTreeSet::from_iter(builds.map(|build| self.path(build)));
        let files = fs::read_dir(&self.0).into_iter().flatten().flatten().map(|it| it.path());
        files.filter(|it| !kept.contains(it)).for_each(|it| drop(fs::remove_file(it)));
    }

    fn create(&self) -> io::Result<()> {
        DirBuilder::new().recursive(true).mode(0o700).create(&self.0)
    }

    fn path(&self, build: Build) -> PathBuf {
        self.0.join(build.to_string())
    }
}
