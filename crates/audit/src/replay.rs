//! Runs an exported history again, and compares.
//!
//! Every file of a kernel is checked against the index, whether or not the replay needs it. Memory is the
//! kernel's state and one segment, for each kernel that is being replayed.

use std::sync::Arc;

use bytes::Bytes;
use crank_kernel::{BatchIndex, Hash, Kernel, KernelId, RootSum, Sandbox, Settings};
use crank_node::archive::Checkpoint;
use crank_storage::checkpoint::{CheckpointError, MANIFEST, Manifest, PieceId};
use crank_storage::segment::{Segment, Span};
use crank_storage::{Store, StoreError};
use rayon::prelude::*;

use crate::index::{INDEX, Index, Listing};
use crate::{Finding, IndexError, Progress, Replayed, Verdict};

/// An exported history.
pub struct Export {
    store: Arc<dyn Store>,
    index: Index,
}

/// What to replay.
#[derive(Debug, Clone, Copy, Default)]
pub struct Options {
    /// Only this kernel.
    pub kernel: Option<KernelId>,
    /// Up to and including this batch, or to a kernel's end if that comes first.
    pub until: Option<BatchIndex>,
    /// Run every batch, instead of beginning at the checkpoint.
    pub from_start: bool,
}

impl Export {
    /// Reads the index.
    pub fn open(store: Arc<dyn Store>) -> Result<Self, IndexError> {
        Ok(Self { index: Index::read(&*store)?, store })
    }

    /// What its kernels were born with.
    pub fn settings(&self) -> &Settings {
        &self.index.settings
    }

    /// Replays the kernels side by side.
    pub fn replay(&self, options: &Options, sandbox: &Sandbox, progress: &Progress) -> Verdict {
        self.replay_with(options, sandbox, progress, |_, _| {})
    }

    /// [`replay`](Self::replay), showing each kernel that passed to `inspect` before it is dropped.
    pub fn replay_with(
        &self,
        options: &Options,
        sandbox: &Sandbox,
        progress: &Progress,
        inspect: impl Fn(KernelId, &Kernel) + Sync,
    ) -> Verdict {
        let ids = match options.kernel {
            Some(kernel) => vec![kernel],
            None => self.index.kernels.iter().map(|listing| listing.kernel).collect(),
        };
        let replays: Vec<_> = ids.iter().map(|&id| self.plan(id, options, progress)).collect();
        let results = replays.into_par_iter().with_max_len(1).map(|replay| {
            let replay = replay?;
            let kernel = replay.run(sandbox)?;
            inspect(replay.listing.kernel, &kernel);
            Ok(Replayed {
                kernel: replay.listing.kernel,
                batch: kernel.batch(),
                hash: kernel.hash(),
                deliveries: kernel.deliveries(),
                from: replay.from,
            })
        });
        let (kernels, errors): (_, Vec<_>) = results.partition_map(|result| match result {
            Ok(replayed) => rayon::iter::Either::Left(replayed),
            Err(finding) => rayon::iter::Either::Right(finding),
        });
        Verdict { ok: errors.is_empty(), kernels, errors }
    }

    /// Replays one kernel, whatever `options.kernel` says, and returns it to be queried.
    pub fn replay_kernel(
        &self,
        kernel: KernelId,
        options: &Options,
        sandbox: &Sandbox,
        progress: &Progress,
    ) -> Result<Kernel, Finding> {
        self.plan(kernel, options, progress)?.run(sandbox)
    }

    fn plan<'a>(
        &'a self,
        kernel: KernelId,
        options: &Options,
        progress: &'a Progress,
    ) -> Result<Replay<'a>, Finding> {
        let listing = self.index.kernels.get(kernel.0 as usize).ok_or_else(|| Finding {
            kernel,
            batch: BatchIndex(0),
            file: INDEX.into(),
            error: format!("the export has only {} kernels", self.index.kernels.len()),
        })?;
        let until = options.until.map_or(listing.batch, |until| until.min(listing.batch));
        let checkpoint = listing.checkpoint.filter(|&batch| batch <= until && !options.from_start);
        let from = checkpoint.unwrap_or_default();
        progress.expect(until.0 - from.0);
        Ok(Replay { export: self, listing, from, until, progress })
    }
}

/// One kernel's replay.
struct Replay<'a> {
    export: &'a Export,
    listing: &'a Listing,
    from: BatchIndex,
    until: BatchIndex,
    progress: &'a Progress,
}

impl Replay<'_> {
    fn run(&self, sandbox: &Sandbox) -> Result<Kernel, Finding> {
        // The checkpoint is restored even if it is not the starting point: it too must be sound.
        let restored = self.restore(sandbox)?;
        let checkpoint =
            restored.as_ref().map(|(checkpoint, kernel, _)| (*checkpoint, kernel.hash()));
        let (mut kernel, mut sum) = match restored.filter(|_| self.from > BatchIndex(0)) {
            Some((_, kernel, sum)) => (kernel, sum),
            None => {
                let settings = self.export.settings().clone();
                (Kernel::new(self.listing.kernel, settings, sandbox.clone()), RootSum::default())
            }
        };

        let mut covered = BatchIndex(0);
        for span in self.listing.spans() {
            if !span.contains(covered.next()) {
                return Err(self.in_index(covered.next(), "no segment holds this batch"));
            }
            covered = span.last;
            let segment = self.segment(span, checkpoint)?;
            let before = kernel.batch();
            if before < span.last.min(self.until) {
                segment.replay(&mut kernel, &mut sum, self.until).map_err(|mismatch| {
                    self.finding(mismatch.batch, &span.name(), mismatch.reason)
                })?;
                self.progress.advance(kernel.batch().0 - before.0);
                if let Some((Checkpoint { batch, root }, _)) = checkpoint
                    && batch == kernel.batch()
                    && root != sum.root()
                {
                    return Err(self.finding(batch, MANIFEST, "replay gives another root"));
                }
            }
        }
        if covered != self.listing.batch || self.listing.checkpoint > Some(covered) {
            return Err(self.in_index(covered.next(), "the history does not end where it says"));
        }
        Ok(kernel)
    }

    /// A segment, once it is found to agree with the index and with the checkpoint and its chain hash.
    fn segment(
        &self,
        span: Span,
        checkpoint: Option<(Checkpoint, Hash)>,
    ) -> Result<Segment, Finding> {
        let name = span.name();
        let segment = Segment::decode_as(self.listing.kernel, span, &self.read(&name, span.first)?)
            .map_err(|damage| self.finding(span.first, &name, damage))?;
        let holds = |batch, hash| !span.contains(batch) || segment.hash(batch) == Ok(Some(hash));
        if !holds(self.listing.batch, self.listing.hash.0) {
            return Err(self.finding(self.listing.batch, &name, "the index has another hash"));
        }
        if let Some((Checkpoint { batch, root }, hash)) = checkpoint
            && (!holds(batch, hash)
                || (span.last == batch && segment.root().is_some_and(|theirs| theirs != root)))
        {
            return Err(self.finding(batch, MANIFEST, "it does not belong to this history"));
        }
        Ok(segment)
    }

    fn restore(&self, sandbox: &Sandbox) -> Result<Option<(Checkpoint, Kernel, RootSum)>, Finding> {
        let Some(batch) = self.listing.checkpoint else { return Ok(None) };
        let manifest = Manifest::decode(self.listing.kernel, &self.read(MANIFEST, batch)?)
            .map_err(|damage| self.finding(batch, MANIFEST, damage))?;
        if manifest.checkpoint.batch != batch {
            return Err(self.finding(batch, MANIFEST, "it is of another batch"));
        }
        let pieces = |id: PieceId| self.get(&id.name());
        match manifest.restore(self.export.settings(), sandbox, &pieces) {
            Ok((kernel, sum)) => Ok(Some((manifest.checkpoint, kernel, sum))),
            Err(CheckpointError::Piece(id)) => {
                Err(self.finding(batch, &id.name(), "the file is missing or was changed"))
            }
            Err(error) => Err(self.finding(batch, MANIFEST, error)),
        }
    }

    /// A file, once it is found to be what the index says.
    fn read(&self, name: &str, batch: BatchIndex) -> Result<Bytes, Finding> {
        let file = self.get(name).map_err(|error| self.finding(batch, name, error))?;
        let file = file.ok_or_else(|| self.finding(batch, name, "the file is missing"))?;
        if self.listing.files.get(name).is_none_or(|hash| hash.0 != Hash::of(&file)) {
            return Err(self.finding(
                batch,
                name,
                "the file was changed: its hash is not the index's",
            ));
        }
        Ok(file)
    }

    fn get(&self, name: &str) -> Result<Option<Bytes>, StoreError> {
        self.export.store.get(&self.listing.path(name))
    }

    fn finding(&self, batch: BatchIndex, name: &str, error: impl ToString) -> Finding {
        let (kernel, file) = (self.listing.kernel, self.listing.path(name));
        Finding { kernel, batch, file, error: error.to_string() }
    }

    fn in_index(&self, batch: BatchIndex, error: &str) -> Finding {
        Finding { file: INDEX.into(), ..self.finding(batch, "", error) }
    }
}
