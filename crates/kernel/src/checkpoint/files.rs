//! The part of a checkpoint that a kernel need not keep in memory.
//!
//! A *file* never changes, and is named by its hash. Some record holds that name, so the root covers the file through
//! that record. Among a checkpoint's records a file appears as one more, which the root leaves out. Whoever
//! keeps checkpoints may store it apart, and lend it to the kernel as [`Files`]. Otherwise it stays in memory.

use std::ops::Range;

use bytes::Bytes;

use super::Section;
use crate::Hash;

/// Where a kernel finds the files of its checkpoints.
///
/// The kernel checks all that it reads. So no result depends on this: it can only bring a [`Fault`](crate::Fault).
pub trait Files: Send + Sync {
    /// Whether a file is here, and will stay for as long as the kernel's state names it.
    fn has(&self, name: Hash) -> bool;

    /// Part of a file, unless that cannot be read.
    fn read(&self, name: Hash, range: Range<usize>) -> Option<Bytes>;

    /// Whether files are slow to get, so that a restore should read none ahead of need.
    fn are_remote(&self) -> bool {
        false
    }

    /// The kernel has found a file missing or damaged.
    fn distrust(&self, _name: Hash) {}
}

/// The key of the record that stands for a file.
pub fn file_key(name: Hash) -> Vec<u8> {
    [&[Section::Files as u8][..], &name.0].concat()
}

/// The name of the file that a record stands for, if it does.
pub fn file_name(key: &[u8]) -> Option<Hash> {
    key.strip_prefix(&[Section::Files as u8])?.try_into().ok().map(Hash)
}
