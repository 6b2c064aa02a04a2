//! The Raft logs of all of a node's replicas, in one set of files with one sync.
//!
//! raft-engine does the framing, the recycling of files and the moving of idle replicas' entries out of
//! old ones. It is not trusted to notice loss: every write ends with a [stamp] that sums up all
//! the logs, and [recovery] holds whatever the engine finds against it.

mod dry_run;
mod engine;
mod guarded;
mod layout;
mod ledger;
mod purger;
mod recovery;
mod stamp;
mod zeroing;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use crank_kernel::{Batch, BatchIndex, KernelId};
use crank_node::{Entry, Write};

pub use engine::{LogSizes, catches_panics};
pub(crate) use recovery::{LOG, create, open};
pub(crate) use stamp::Salt;

use crate::Damage;
use crate::space::Reserve;
use guarded::{Engine, Guarded, TornTails};
use ledger::{Change, Ledger};
use purger::Purger;
use stamp::Stamp;

/// The open log.
pub struct Log {
    engine: Arc<Engine>,
    purger: Purger,
    reserve: Reserve,
    salt: Salt,
    /// That of the last stamp that was synced.
    serial: u64,
    /// The logs as they will be once `unwritten` is written.
    ledger: Ledger,
    /// Empty between calls, unless the disk is full.
    unwritten: Vec<Change>,
    /// How many of the caller's writes are in `unwritten`. Their ids say nothing: each shard of a node
    /// numbers its own.
    writes_taken: usize,
    checks_batches: bool,
    failure: Option<String>,
}

/// What to do with a log that has lost something that it had synced.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum OnDamage {
    /// Keep it as evidence, begin a new one and report every replica's log as `damaged`.
    SetAside,
    /// Fail and change nothing: there are no peers to rebuild it from.
    Refuse,
}

/// Why the log could not be opened or written.
#[derive(Debug, thiserror::Error)]
pub enum LogError {
    /// There is no room. Nothing was lost: write the same again, with any later writes after it.
    #[error("the disk is full")]
    Full,
    /// The log has lost something that it had synced.
    #[error("the log in {0} is damaged ({1}); it was left as it is")]
    Damaged(PathBuf, Damage),
    /// A sync failed, or the like. What is on disk is unknown, so the node must stop.
    #[error("the log failed: {0}")]
    Failed(String),
}

impl Log {
    fn start(
        folder: &Path,
        files: &Path,
        sizes: LogSizes,
        salt: Salt,
        serial: u64,
        ledger: Ledger,
        torn_tails: TornTails,
    ) -> Result<Self, LogError> {
        let open =
            || Engine::open_with_file_system(sizes.config(files), Guarded(torn_tails).into());
        let engine = Arc::new(engine::guard(open)??);
        let stamp = engine::stamp(&engine).and_then(|it| Stamp::find_all(&it, &salt).next());
        if stamp.map_or(0, |stamp| stamp.serial) != serial {
            return Err(LogError::Failed("its last write read differently the second time".into()));
        }
        Ok(Self {
            purger: Purger::start(engine.clone(), sizes.file_bytes)?,
            engine,
            reserve: Reserve::of(folder),
            salt,
            serial,
            ledger,
            unwritten: Vec::new(),
            writes_taken: 0,
            checks_batches: false,
            failure: None,
        })
    }

    /// From now on, a write fails if one of its batches no longer matches its checksum.
    ///
    /// On the disk, such a batch would look like one that was confirmed and damaged afterwards. Its group would wait for an
    /// intact copy, and there may be none.
    pub fn checking_batches(self) -> Self {
        Self { checks_batches: true, ..self }
    }

    /// Writes all of these or none, and syncs once.
    ///
    /// # Panics
    /// If a write would leave a gap between entries, or one that found no room is not given again.
    pub fn write(&mut self, writes: &[Write]) -> Result<(), LogError> {
        let fresh = &writes[std::mem::replace(&mut self.writes_taken, writes.len())..];
        self.unwritten.extend(fresh.iter().map(|write| self.ledger.apply(write)));
        if self.unwritten.is_empty() { Ok(()) } else { self.flush() }
    }

    /// Reads one entry back, if it has been written and can be read.
    pub fn read(&self, kernel: KernelId, index: BatchIndex) -> Option<Entry> {
        engine::guard(|| engine::entry(&self.engine, kernel, index.0)).ok()?.ok()
    }

    /// Frees what files it can, in the background. This is for a node that takes no input for lack of room,
    /// and so writes nothing that would bring that on.
    pub fn free_files(&mut self) {
        self.purger.press();
    }

    /// If an entry has rotted and keeps the old files from being freed, writes its kernel's log anew.
    ///
    /// `in_memory` gives a kernel's entries as the node has them. Only those are used whose checksums are of
    /// what was written, so the log's contents never change.
    pub fn mend(&mut self, in_memory: impl Fn(KernelId) -> Vec<Entry>) -> Result<(), LogError> {
        if !self.unwritten.is_empty() || !self.purger.take_is_stuck() {
            return Ok(());
        }
        for (kernel, head) in engine::heads(&self.engine) {
            let indexes = (head.first..head.first + head.count).map(BatchIndex);
            if indexes.clone().all(|index| self.read(kernel, index).is_some()) {
                continue;
            }
            let by_index = |entry: Entry| (entry.position.index, entry);
            let mut spares: BTreeMap<_, _> = in_memory(kernel).into_iter().map(by_index).collect();
            let find = |index| self.read(kernel, index).or_else(|| spares.remove(&index));
            if let Some(change) =
                self.ledger.repeat(kernel, &head, indexes.filter_map(find).collect())
            {
                tracing::warn!(%kernel, "an entry of its log has rotted, so that log is written anew");
                self.unwritten.push(change);
                self.seal()?;
                // If there was no room, no other write is to wait behind it.
                self.unwritten.clear();
                self.purger.press();
                break;
            }
        }
        Ok(())
    }

    /// Closes the log, and seals it.
    pub fn close(mut self) -> Result<(), LogError> {
        self.seal()
    }

    /// Writes one more stamp if there is room, so that damage to the last write cannot pass for a torn tail.
    pub fn seal(&mut self) -> Result<(), LogError> {
        match self.flush() {
            Err(LogError::Full) => Ok(()),
            other => other,
        }
    }

    fn mark_damaged(&mut self, kernels: &[KernelId]) {
        self.unwritten.extend(kernels.iter().map(|&kernel| self.ledger.mark_damaged(kernel)));
    }

    fn flush(&mut self) -> Result<(), LogError> {
        if let Some(failure) = self.failure.clone().or_else(|| self.purger.failure()) {
            return Err(LogError::Failed(failure));
        }
        let mut result = self.append();
        if matches!(result, Err(LogError::Full)) && self.reserve.release() {
            tracing::warn!("the disk is full, so the log is using up its reserve");
            result = self.append();
        }
        match &result {
            Ok(()) => {
                self.serial += 1;
                self.unwritten.clear();
                self.writes_taken = 0;
            }
            Err(LogError::Failed(failure)) => {
                self.failure = Some(failure.clone());
                // Dropping the engine would sync again, and panic when that fails.
                std::mem::forget(self.engine.clone());
            }
            Err(_) => self.purger.press(),
        }
        result
    }

    fn append(&mut self) -> Result<(), LogError> {
        let stamp = Stamp { serial: self.serial + 1, digest: self.ledger.digest() };
        let mut batch = engine::batch(&self.unwritten, stamp.encode(self.salt))?;
        // The engine has its own copy by now, so a later flip cannot reach both the disk and the peers.
        let mut entries = self.unwritten.iter().flat_map(|change| &change.entries);
        if self.checks_batches && !entries.all(|entry| Batch::is_intact(&entry.batch)) {
            let words = "a batch was damaged before it was written; test this machine's memory";
            return Err(LogError::Failed(words.into()));
        }
        let pause = self.unwritten.iter().any(|change| change.rewinds).then(|| self.purger.pause());
        let bytes = engine::guard(|| self.engine.write(&mut batch, true))??;
        drop(pause);
        self.purger.count(bytes as u64, || self.ledger.live_bytes());
        Ok(())
    }
}

impl From<std::io::Error> for LogError {
    fn from(error: std::io::Error) -> Self {
        if crate::space::is_full(&error) { Self::Full } else { Self::Failed(error.to_string()) }
    }
}

impl From<raft_engine::Error> for LogError {
    fn from(error: raft_engine::Error) -> Self {
        match error {
            // The engine's word for a full disk. It has taken the partial write back.
            raft_engine::Error::TryAgain(_) => Self::Full,
            raft_engine::Error::Io(error) => error.into(),
            other => Self::Failed(other.to_string()),
        }
    }
}
