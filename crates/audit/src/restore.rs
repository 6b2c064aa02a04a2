//! Turns an export back into archives, for a new cluster to go on from.
//!
//! An export's cut is consistent, so the kernels at its end are as after a power cut: messages are on their way and
//! tasks wait for them. Each replica runs the last stretch itself, and then the [`Sequel`], and so has a checkpoint
//! at the very end. The history goes straight to the shared store if there is one, since it may not fit on a disk.

use std::sync::Arc;

use crank_kernel::{Batch, BatchIndex, Hash, Kernel, KernelId, Sandbox};
use crank_node::archive::{Order, Recorded, Report};
use crank_storage::checkpoint::{MANIFEST, Manifest};
use crank_storage::segment::Segment;
use crank_storage::{Archive, ArchiveError, Moment, Store, StoreError, Summary, first_checkpoint};

use crate::index::INDEX;
use crate::replay::{check_belongs, foreign};
use crate::{Export, Finding, Sequel};

/// A kernel at the end of an export, and the archive that keeps it.
pub struct Restored {
    id: KernelId,
    kernel: Box<Kernel>,
    archive: Archive,
}

/// How far the shared store has taken the history. Once it has failed, the rest stays on the disk.
#[derive(Default)]
struct Deposits {
    through: BatchIndex,
}

/// Why an archive could not be restored. It may be tried again on the same store.
#[derive(Debug, thiserror::Error)]
pub enum RestoreError {
    /// The export is damaged.
    #[error(transparent)]
    Export(#[from] Finding),
    /// The disk failed, or is full.
    #[error(transparent)]
    Store(#[from] StoreError),
    /// The archive failed.
    #[error(transparent)]
    Archive(#[from] ArchiveError),
}

impl Export {
    /// Tells this export from any other, even a later one of the same history.
    pub fn fingerprint(&self) -> Hash {
        self.index.hash_of_cut()
    }

    /// The summary of what lies before a kernel's first segment here.
    pub fn before_first_segment(&self, id: KernelId) -> Result<Summary, Finding> {
        let first = self.listing(id).spans().next().map(|span| self.segment(id, span));
        Ok(first.transpose()?.map(|it| it.before().clone()).unwrap_or_default())
    }

    /// Has a fresh archive on a kernel's store keep the whole history, and a checkpoint at the end.
    pub fn restore_into(
        &self,
        id: KernelId,
        store: &Arc<dyn Store>,
        archive: Archive,
        sandbox: &Sandbox,
    ) -> Result<Restored, RestoreError> {
        let newest = self.checkpoints(id).last().copied().unwrap_or_default();
        // This build cannot run what came before an upgrade, so there it converts again, as a replay does.
        let from = newest.max(self.seam(id));
        let (copied, run): (Vec<_>, Vec<_>) =
            self.listing(id).spans().partition(|it| it.last <= from);
        let (mut summary, mut deposits) = (Summary::default(), Deposits::default());
        let read = |span, summary: &mut Summary| {
            let segment = self.segment(id, span)?;
            let false_one = |damage| Finding::in_file(id, span.last, &span.name(), damage);
            segment.follow(summary).map_err(false_one).map(|()| segment)
        };
        // No replay, and so no index, could get past a gap without this checkpoint.
        let gap = self.listing(id).gaps().pop();
        let entry = gap.and_then(|gap| self.checkpoints(id).into_iter().find(|&it| it > gap.last));
        store.delete(MANIFEST)?;
        for span in copied {
            if span.first > summary.batch.next() {
                let last =
                    std::mem::replace(&mut summary, self.segment(id, span)?.before().clone());
                if self.listing(id).has_gaps {
                    deposits.pass_gap(&archive, last.batch, summary.batch);
                }
            }
            let segment = read(span, &mut summary)?;
            if deposits.add(&archive, &segment) {
                // An earlier try may have left it.
                store.delete(&span.name())?;
            } else {
                store.put(&span.name(), segment.encode())?;
            }
            if span.last == from && from > newest {
                let holding = |batch| self.listing(id).spans().find(|it| it.contains(batch));
                let earlier = |batch| self.segment(id, holding(batch)?).ok();
                let converted = (segment.convert_again(self.settings(), sandbox, earlier))
                    .map_err(|damage| Finding::in_file(id, from, &span.name(), damage))?;
                let (manifest, pieces) = first_checkpoint(id, &converted, summary.clone());
                check_belongs(id, &manifest, &segment, &summary)?;
                pieces.into_iter().try_for_each(|(piece, file)| store.put(&piece.name(), file))?;
                store.put(MANIFEST, manifest.encode())?;
            } else if span.last == from {
                let manifest = self.manifest(id, from)?;
                check_belongs(id, &manifest, &segment, &summary)?;
                self.copy_checkpoint(id, &manifest, &**store)?;
            }
            if Some(span.last) == entry
                && let Ok(manifest) = self.manifest(id, span.last)
                && check_belongs(id, &manifest, &segment, &summary).is_ok()
            {
                let piece = |piece| self.piece(id, piece).ok()?;
                archive.adopt_landmark(&manifest, piece, deposits.through == span.last)?;
            }
        }
        // The checkpoint ends a gap, so only the segment after it shows that it belongs here.
        if let Some(&next) = run.first().filter(|_| summary.batch < from) {
            let manifest = self.manifest(id, from)?;
            deposits.pass_gap(&archive, summary.batch, from);
            summary = self.segment(id, next)?.before().clone();
            if manifest.summary != summary {
                return Err(foreign(id, from).into());
            }
            let piece = |piece| self.piece(id, piece).ok()?;
            archive.adopt_landmark(&manifest, piece, deposits.through == from)?;
            self.copy_checkpoint(id, &manifest, &**store)?;
        }

        let mut restored = Restored::load(id, archive, from)?.leaving_to_store(deposits.through)?;
        for span in run {
            let segment = read(span, &mut summary)?;
            restored.run(&segment)?;
            if deposits.add(&restored.archive, &segment) {
                restored.archive.leave_to_store(span)?;
            } else if segment.root().is_some() {
                // The old cluster's signatures are worth more than this one replica's.
                store.put(&span.name(), segment.encode())?;
            }
        }
        if summary.digest != self.listing(id).digest.0 {
            let error = "the history has another digest";
            return Err(self.listing(id).finding(summary.batch, INDEX, error).into());
        }
        Ok(restored)
    }

    fn copy_checkpoint(
        &self,
        id: KernelId,
        manifest: &Manifest,
        store: &dyn Store,
    ) -> Result<(), RestoreError> {
        for piece in manifest.pieces() {
            let file = self.piece(id, piece)?.filter(|file| piece.names(file));
            let absent = || Finding::in_piece(id, manifest.checkpoint.batch, piece);
            store.put(&piece.name(), file.ok_or_else(absent)?)?;
        }
        Ok(store.put(MANIFEST, manifest.encode())?)
    }
}

impl Restored {
    /// A kernel that has no history, in a fresh archive on its store.
    pub fn newborn(
        id: KernelId,
        store: &Arc<dyn Store>,
        archive: Archive,
    ) -> Result<Self, RestoreError> {
        store.delete(MANIFEST)?;
        Self::load(id, archive, BatchIndex(0))
    }

    fn load(id: KernelId, mut archive: Archive, batch: BatchIndex) -> Result<Self, RestoreError> {
        let reports = archive.handle(Order::Load { at_least: batch })?.reports;
        let loaded = reports.into_iter().find_map(|report| match report {
            Report::Loaded { kernel, .. } => Some(kernel),
            _ => None,
        });
        let unloadable = || Finding::in_checkpoint(id, batch, "it cannot be loaded");
        let kernel = loaded.filter(|kernel| kernel.batch() == batch).ok_or_else(unloadable)?;
        Ok(Self { id, kernel, archive })
    }

    /// The kernel's last batch, and its hash.
    pub fn end(&self) -> (BatchIndex, Hash) {
        (self.kernel.batch(), self.kernel.hash())
    }

    /// Has its archive count the batches up to one as the shared store's.
    pub fn leaving_to_store(mut self, through: BatchIndex) -> Result<Self, RestoreError> {
        self.archive.handle(Order::Stored { through, compared: Vec::new() })?;
        Ok(self)
    }

    /// Runs and keeps the new cluster's first batch. Says where the kernel then stands.
    pub fn begin(mut self, sequel: &Sequel) -> Result<Moment, RestoreError> {
        let (batch, index) = (sequel.batch_for(&self.kernel), self.kernel.batch().next());
        let outputs = self.kernel.run(&batch).map_err(ArchiveError::Machine)?;
        self.keep(vec![Recorded { index, batch: batch.encode(), hash: outputs.hash }])?;
        Ok((outputs.pressure.era, index))
    }

    fn run(&mut self, segment: &Segment) -> Result<(), RestoreError> {
        let (id, span) = (self.id, segment.span());
        let finding = |batch, error: String| Finding::in_file(id, batch, &span.name(), error);
        let batches = segment.batches().map_err(|damage| finding(span.first, damage.0))?;
        for Recorded { index, batch, hash } in &batches {
            let outputs = Batch::decode(batch).and_then(|batch| self.kernel.run(&batch));
            if outputs.map_err(|fault| finding(*index, fault.to_string()))?.hash != *hash {
                return Err(finding(*index, "running it gives another hash".into()).into());
            }
        }
        self.keep(batches)
    }

    fn keep(&mut self, batches: Vec<Recorded>) -> Result<(), RestoreError> {
        self.archive.handle(Order::Seal { delta: self.kernel.checkpoint(), batches })?;
        let reports = self.archive.handle(Order::Keep(self.kernel.batch()))?.reports;
        let is_kept = reports.iter().any(|report| matches!(report, Report::Kept(_)));
        if is_kept { Ok(()) } else { Err(StoreError::Full.into()) }
    }
}

impl Deposits {
    /// The batches between these count as lost by the store, so that no uploader waits for them.
    fn pass_gap(&mut self, archive: &Archive, before: BatchIndex, last: BatchIndex) {
        if archive.is_sharing() && self.through == before {
            self.through = last;
        }
    }

    /// Says whether the store now has this segment, and all before it.
    fn add(&mut self, archive: &Archive, segment: &Segment) -> bool {
        let span = segment.span();
        if span.first == self.through.next() && archive.deposit(segment) {
            self.through = span.last;
        }
        self.through == span.last
    }
}
