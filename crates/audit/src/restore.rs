//! Turns an export back into archives, for a new cluster to go on from.
//!
//! An export's cut is consistent, so the kernels at its end are a state that the cluster could have been
//! in: as after a power cut, messages are on their way and tasks wait for them. Nothing needs mending.
//! Each replica runs the last stretch itself, and so has a checkpoint at the very end.

use std::sync::Arc;

use crank_kernel::{Batch, BatchIndex, Hash, KernelId};
use crank_node::archive::{Order, Report};
use crank_storage::checkpoint::MANIFEST;
use crank_storage::{Archive, ArchiveError, Moment, Store, StoreError};

use crate::{Export, Finding};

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

    /// Fills a kernel's store with its whole history, and has a fresh archive on that store keep a
    /// checkpoint at the end. Says where that is.
    pub fn restore_into(
        &self,
        id: KernelId,
        store: &Arc<dyn Store>,
        mut archive: Archive,
    ) -> Result<Moment, RestoreError> {
        let from = self.checkpoints(id).last().copied().unwrap_or_default();
        let (copied, run): (Vec<_>, Vec<_>) =
            self.spans(id).into_iter().partition(|it| it.last <= from);
        for span in copied {
            store.put(&span.name(), self.segment(id, span)?.encode())?;
        }
        let mut moment = Moment::default();
        store.delete(MANIFEST)?;
        if from > BatchIndex(0) {
            let manifest = self.manifest(id, from)?;
            for piece in manifest.pieces() {
                let file = self.piece(id, piece)?.filter(|file| piece.names(file));
                store
                    .put(&piece.name(), file.ok_or_else(|| Finding::in_piece(id, from, piece))?)?;
            }
            store.put(MANIFEST, manifest.encode())?;
            moment = manifest.summary.moment();
        }

        let reports = archive.handle(Order::Load { at_least: from })?.reports;
        let loaded = reports.into_iter().find_map(|report| match report {
            Report::Loaded { kernel, .. } => Some(kernel),
            _ => None,
        });
        let unloadable = || Finding::in_checkpoint(id, from, "it cannot be loaded");
        let mut kernel = loaded.filter(|kernel| kernel.batch() == from).ok_or_else(unloadable)?;
        for span in run {
            let segment = self.segment(id, span)?;
            let finding = |batch, error: String| Finding::in_file(id, batch, &span.name(), error);
            let batches = segment.batches().map_err(|damage| finding(span.first, damage.0))?;
            for recorded in &batches {
                let outputs = Batch::decode(&recorded.batch).and_then(|batch| kernel.run(&batch));
                let outputs =
                    outputs.map_err(|fault| finding(recorded.index, fault.to_string()))?;
                if outputs.hash != recorded.hash {
                    return Err(
                        finding(recorded.index, "running it gives another hash".into()).into()
                    );
                }
                moment = (outputs.pressure.era, outputs.batch);
            }
            archive.handle(Order::Seal { delta: kernel.checkpoint(), batches })?;
            let reports = archive.handle(Order::Keep(span.last))?.reports;
            if !reports.iter().any(|report| matches!(report, Report::Kept(_))) {
                return Err(StoreError::Full.into());
            }
            // The old cluster's signatures are worth more than this one replica's.
            if segment.root().is_some() {
                store.put(&span.name(), segment.encode())?;
            }
        }
        Ok(moment)
    }
}
