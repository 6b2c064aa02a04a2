//! The real file system, except that a recovery may cut off only what its [dry run](super::dry_run) cut off.
//!
//! raft-engine reads the files again when it opens them in earnest, and takes any read that fails or goes wrong
//! for a torn tail. It would then cut off writes that were synced, and that the dry run has just found intact.

use std::collections::BTreeMap;
use std::io::{Error, Result};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use raft_engine::env::{DefaultFileSystem, FileSystem, Handle, Permission};

use super::zeroing::Zeroing;

/// The engine of an open log.
pub(super) type Engine = raft_engine::Engine<Guarded>;

/// Where each file that has a torn tail is to end.
pub(super) type TornTails = BTreeMap<PathBuf, usize>;

pub(super) struct Guarded(pub TornTails);

pub(super) struct GuardedFile {
    file: Arc<<DefaultFileSystem as FileSystem>::Handle>,
    torn_at: Option<usize>,
}

impl FileSystem for Guarded {
    type Handle = GuardedFile;
    type Reader = <DefaultFileSystem as FileSystem>::Reader;
    type Writer = Zeroing<<DefaultFileSystem as FileSystem>::Writer>;

    fn create<P: AsRef<Path>>(&self, path: P) -> Result<GuardedFile> {
        Ok(GuardedFile { file: Arc::new(DefaultFileSystem.create(path)?), torn_at: None })
    }

    fn open<P: AsRef<Path>>(&self, path: P, permission: Permission) -> Result<GuardedFile> {
        let torn_at = self.0.get(path.as_ref()).copied();
        Ok(GuardedFile { file: Arc::new(DefaultFileSystem.open(path, permission)?), torn_at })
    }

    fn delete<P: AsRef<Path>>(&self, path: P) -> Result<()> {
        DefaultFileSystem.delete(path)
    }

    fn rename<P: AsRef<Path>>(&self, from: P, to: P) -> Result<()> {
        DefaultFileSystem.rename(from, to)
    }

    fn new_reader(&self, handle: Arc<GuardedFile>) -> Result<Self::Reader> {
        DefaultFileSystem.new_reader(Arc::clone(&handle.file))
    }

    fn new_writer(&self, handle: Arc<GuardedFile>) -> Result<Self::Writer> {
        DefaultFileSystem.new_writer(Arc::clone(&handle.file)).map(Zeroing::new)
    }
}

impl Handle for GuardedFile {
    /// Only a recovery calls this. A writer has its own.
    fn truncate(&self, length: usize) -> Result<()> {
        match self.torn_at == Some(length) {
            true => self.file.truncate(length),
            false => Err(Error::other("one of its files read differently the second time")),
        }
    }

    fn file_size(&self) -> Result<usize> {
        self.file.file_size()
    }

    fn sync(&self) -> Result<()> {
        self.file.sync()
    }
}
