//! A file system that reads the real files and only pretends to change them.
//!
//! raft-engine recovers by truncating whatever it cannot read. That would destroy the evidence, and with
//! one replica the only copy, before we had decided whether the log is sound.

use std::fs::{self, File};
use std::io::{Cursor, Read, Result, Seek, SeekFrom, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use raft_engine::env::{FileSystem, Handle, Permission, WriteExt};

pub(super) struct DryRun;

/// A real file, or one that was never made.
pub(super) struct Untouched(Option<PathBuf>);

pub(super) struct Discard;

pub(super) trait ReadAndSeek: Read + Seek + Send {}

impl<T: Read + Seek + Send> ReadAndSeek for T {}

impl FileSystem for DryRun {
    type Handle = Untouched;
    type Reader = Box<dyn ReadAndSeek>;
    type Writer = Discard;

    fn create<P: AsRef<Path>>(&self, _: P) -> Result<Untouched> {
        Ok(Untouched(None))
    }

    fn open<P: AsRef<Path>>(&self, path: P, _: Permission) -> Result<Untouched> {
        Ok(Untouched(Some(path.as_ref().to_owned())))
    }

    fn delete<P: AsRef<Path>>(&self, _: P) -> Result<()> {
        Ok(())
    }

    fn rename<P: AsRef<Path>>(&self, _: P, _: P) -> Result<()> {
        Ok(())
    }

    fn new_reader(&self, file: Arc<Untouched>) -> Result<Self::Reader> {
        Ok(match &file.0 {
            Some(path) => Box::new(File::open(path)?),
            None => Box::new(Cursor::new([])),
        })
    }

    fn new_writer(&self, _: Arc<Untouched>) -> Result<Discard> {
        Ok(Discard)
    }
}

impl Handle for Untouched {
    fn truncate(&self, _: usize) -> Result<()> {
        Ok(())
    }

    fn file_size(&self) -> Result<usize> {
        self.0.as_ref().map_or(Ok(0), |path| Ok(fs::metadata(path)?.len() as usize))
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
