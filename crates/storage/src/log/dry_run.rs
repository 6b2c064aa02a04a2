//! A file system that reads the real files and only pretends to change them.
//!
//! raft-engine recovers by truncating whatever it cannot read. That would destroy the evidence, and with
//! one replica the only copy, before we had decided whether the log is sound.

use std::fs::{self, File};
use std::io::{self, Cursor, Read, Result, Seek, SeekFrom, Write};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, PoisonError};

use raft_engine::env::{FileSystem, Handle, Permission, WriteExt};

use super::guarded::TornTails;
use super::layout::{self, Layout, MAGIC};
use crate::Damage;

pub(super) struct DryRun {
    pub layout: Layout,
    pub torn_tails: Arc<Mutex<TornTails>>,
}

pub(super) struct Untouched {
    /// `None` for a file that was never made, or never used.
    path: Option<PathBuf>,
    is_finished: bool,
    torn_tails: Arc<Mutex<TornTails>>,
}

pub(super) struct Discard;

pub(super) trait ReadAndSeek: Read + Seek + Send {}

impl<T: Read + Seek + Send> ReadAndSeek for T {}

impl FileSystem for DryRun {
    type Handle = Untouched;
    type Reader = Box<dyn ReadAndSeek>;
    type Writer = Discard;

    fn create<P: AsRef<Path>>(&self, _: P) -> Result<Untouched> {
        Ok(Untouched { path: None, is_finished: false, torn_tails: Arc::default() })
    }

    fn open<P: AsRef<Path>>(&self, path: P, _: Permission) -> Result<Untouched> {
        let path = path.as_ref().to_owned();
        if self.layout.unused.contains(&path) {
            return self.create(path);
        }
        check_header(&path)?;
        let is_finished = self.layout.finished.contains(&path);
        Ok(Untouched { path: Some(path), is_finished, torn_tails: Arc::clone(&self.torn_tails) })
    }

    fn delete<P: AsRef<Path>>(&self, _: P) -> Result<()> {
        Ok(())
    }

    fn rename<P: AsRef<Path>>(&self, _: P, _: P) -> Result<()> {
        Ok(())
    }

    fn new_reader(&self, file: Arc<Untouched>) -> Result<Self::Reader> {
        Ok(match &file.path {
            Some(path) => Box::new(File::open(path)?),
            None => Box::new(Cursor::new([])),
        })
    }

    fn new_writer(&self, _: Arc<Untouched>) -> Result<Discard> {
        Ok(Discard)
    }
}

/// A file's header has no checksum, and ends with an alignment, which we never set. The engine would
/// allocate as much as that says, and a failed allocation cannot be caught.
fn check_header(path: &Path) -> Result<()> {
    let header = layout::header(path)?;
    let alignment = header.strip_prefix(MAGIC).and_then(|rest| rest.get(8..)).unwrap_or_default();
    if alignment.iter().all(|&byte| byte == 0) {
        return Ok(());
    }
    Err(io::Error::other(Damage(format!("the header of {} is damaged", path.display()))))
}

impl Handle for Untouched {
    /// The engine would skip the rest of a finished file, read on in the next, and panic at the gap.
    fn truncate(&self, length: usize) -> Result<()> {
        let Some(path) = &self.path else { return Ok(()) };
        if self.is_finished {
            let damage = Damage(format!("{} is unreadable from byte {length}", path.display()));
            return Err(io::Error::other(damage));
        }
        // The engine does not say whether it was a read that failed.
        io::copy(&mut File::open(path)?, &mut io::sink())?;
        self.torn_tails.lock().unwrap_or_else(PoisonError::into_inner).insert(path.clone(), length);
        Ok(())
    }

    fn file_size(&self) -> Result<usize> {
        self.path.as_ref().map_or(Ok(0), |path| Ok(fs::metadata(path)?.len() as usize))
    }

    fn sync(&self) -> Result<()> {
        Ok(())
    }
}

impl Write for Discard {
    fn write(&mut self, bytes: &[u8]) -> Result<usize> {
        Ok(bytes.len())
    }

    fn flush(&mut self) -> Result<()> {
        Ok(())
    }
}

impl Seek for Discard {
    fn seek(&mut self, _: SeekFrom) -> Result<u64> {
        Ok(0)
    }
}

impl WriteExt for Discard {
    fn truncate(&mut self, _: usize) -> Result<()> {
        Ok(())
    }

    fn allocate(&mut self, _: usize, _: usize) -> Result<()> {
        Ok(())
    }
}
