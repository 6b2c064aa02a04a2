//! How the logs are laid out in raft-engine: a region for each kernel, and one for the stamp.

use std::cell::Cell;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::Path;

use crank_kernel::{BatchIndex, KernelId};
use crank_node::{Entry, Position};
use raft::eraftpb;
use raft_engine::env::FileSystem;
use raft_engine::{Command, Config, Engine, LogBatch, MessageExt, ReadableSize, RecoveryMode};

use super::LogError;
use super::ledger::{Change, Head};

const STAMP_REGION: u64 = 1 << 32;
const STAMP: &[u8] = b"stamp";
const HEAD: &[u8] = b"head";

/// How much disk the log uses.
#[derive(Debug, Clone, Copy)]
pub struct LogSizes {
    /// The size of one file.
    pub file_bytes: u64,
    /// No file is recycled until all together are this large.
    pub total_bytes: u64,
}

impl LogSizes {
    /// The engine keeps half as much again for recycling, which is about what busy replicas use before the
    /// [purger](super::purger) wants any back.
    pub fn for_replicas(replicas: usize) -> Self {
        Self { file_bytes: 16 << 20, total_bytes: (48 + 24 * replicas as u64) << 20 }
    }

    pub(super) fn config(self, files: &Path) -> Config {
        Config {
            dir: files.to_string_lossy().into_owned(),
            // The dry run and the stamps judge what is missing, not the engine.
            recovery_mode: RecoveryMode::TolerateAnyCorruption,
            recovery_threads: 1,
            // No compression: it would be paid for in every request's wait.
            batch_compression_threshold: ReadableSize(0),
            target_file_size: ReadableSize(self.file_bytes),
            purge_threshold: ReadableSize(self.total_bytes),
            enable_log_recycle: true,
            ..Config::default()
        }
    }
}

struct Entries;

impl MessageExt for Entries {
    type Entry = eraftpb::Entry;

    fn index(entry: &eraftpb::Entry) -> u64 {
        entry.index
    }
}

/// One atomic write.
pub(super) fn batch(changes: &[Change], stamp: Vec<u8>) -> raft_engine::Result<LogBatch> {
    let mut batch = LogBatch::default();
    for change in changes {
        let region = change.kernel.0.into();
        if change.clean {
            batch.add_command(region, Command::Clean);
        }
        if let Some(index) = change.compact_to {
            batch.add_command(region, Command::Compact { index });
        }
        let entries = change.entries.iter().map(|entry| eraftpb::Entry {
            term: entry.position.term,
            index: entry.position.index.0,
            data: entry.batch.clone(),
            ..Default::default()
        });
        batch.add_entries::<Entries>(region, &entries.collect::<Vec<_>>())?;
        batch.put(region, HEAD.to_vec(), change.head.clone())?;
    }
    batch.put(STAMP_REGION, STAMP.to_vec(), stamp)?;
    Ok(batch)
}

pub(super) fn stamp(engine: &Engine<impl FileSystem>) -> Option<Vec<u8>> {
    engine.get(STAMP_REGION, STAMP)
}

pub(super) fn heads(engine: &Engine<impl FileSystem>) -> Vec<(KernelId, Head)> {
    let head = |region| {
        let kernel = KernelId(u32::try_from(region).ok()?);
        Some((kernel, postcard::from_bytes(&engine.get(region, HEAD)?).ok()?))
    };
    engine.raft_groups().into_iter().filter_map(head).collect()
}

pub(super) fn entries(
    engine: &Engine<impl FileSystem>,
    kernel: KernelId,
    head: &Head,
) -> raft_engine::Result<Vec<Entry>> {
    (head.first..head.first + head.count).map(|index| entry(engine, kernel, index)).collect()
}

pub(super) fn entry(
    engine: &Engine<impl FileSystem>,
    kernel: KernelId,
    index: u64,
) -> raft_engine::Result<Entry> {
    let entry = engine.get_entry::<Entries>(kernel.0.into(), index)?;
    let entry = entry.ok_or(raft_engine::Error::EntryNotFound)?;
    Ok(Entry {
        position: Position { term: entry.term, index: BatchIndex(index) },
        batch: entry.data,
    })
}

thread_local! {
    static GUARDED: Cell<bool> = const { Cell::new(false) };
}

/// Whether a panic on this thread, now, would come back as a [`LogError`]. A panic hook that ends the
/// process should let it, so that the operator is told of a disk and not of a bug.
pub fn catches_panics() -> bool {
    GUARDED.get()
}

/// The engine panics when a sync fails, and on some damage. This makes that an error.
pub(super) fn guard<T>(work: impl FnOnce() -> T) -> Result<T, LogError> {
    GUARDED.set(true);
    let result = catch_unwind(AssertUnwindSafe(work));
    GUARDED.set(false);
    result.map_err(|panic| {
        let formatted = panic.downcast_ref::<String>().map(String::as_str);
        let reason = formatted.or(panic.downcast_ref::<&str>().copied());
        LogError::Failed(reason.unwrap_or("raft-engine panicked").to_owned())
    })
}
