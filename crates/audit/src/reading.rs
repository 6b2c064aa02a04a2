//! What an auditor needs of a history, wherever it lies.

use std::sync::Arc;

use bytes::Bytes;
use crank_kernel::{BatchIndex, Files, Kernel, KernelId, Restorer, RootSum, Sandbox, Settings};
use crank_storage::StoreError;
use crank_storage::checkpoint::{CheckpointError, Manifest, PieceId};
use crank_storage::segment::{Segment, Span};

use crate::{Export, Finding};

/// Every kernel's batches from the first, and checkpoints to begin at. An [`Export`] is
/// one, and so is a [`Live`](crate::Live) cluster. It does not grow while it is read.
pub trait History: Sync {
    /// What its kernels were born with.
    fn settings(&self) -> &Settings;

    /// What there is of a kernel.
    fn outline(&self, kernel: KernelId) -> Result<Outline, Finding>;

    /// Fails if a kernel that has been read may have batches beyond its outline.
    fn check_is_current(&self) -> Result<(), Finding> {
        Ok(())
    }

    /// A segment of the outline, intact.
    fn segment(&self, kernel: KernelId, span: Span) -> Result<Segment, Finding>;

    /// The manifest of a checkpoint of the outline.
    fn manifest(&self, kernel: KernelId, batch: BatchIndex) -> Result<Manifest, Finding>;

    /// A piece that one of its manifests names, unchecked.
    fn piece(&self, kernel: KernelId, id: PieceId) -> Result<Option<Bytes>, StoreError>;

    /// The kernel before the first batch that this build can run: a new one, or the one that an upgrade made.
    fn first_state(
        &self,
        kernel: KernelId,
        sandbox: &Sandbox,
    ) -> Result<(Kernel, RootSum), Finding> {
        let (outline, settings) = (self.outline(kernel)?, self.settings());
        if outline.seam == BatchIndex(0) {
            let restorer = self.files(kernel).map(Restorer::with_files).unwrap_or_default();
            let newborn = restorer.finish(kernel, settings, sandbox.clone());
            return Ok((newborn.expect("no records, no damage"), RootSum::default()));
        }
        let span = outline.span(outline.seam).filter(|span| span.last == outline.seam);
        let stray = || Finding::in_index(kernel, outline.seam, "no segment ends at the upgrade");
        let span = span.ok_or_else(stray)?;
        let earlier = |batch| self.segment(kernel, outline.span(batch)?).ok();
        let converted = self.segment(kernel, span)?.convert_again(settings, sandbox, earlier);
        let false_one = |damage| Finding::in_file(kernel, span.last, &span.name(), damage);
        converted.map(|it| (it.kernel, it.sum)).map_err(false_one)
    }

    /// Where a kernel can read its files as it runs. Without that it holds them all in memory.
    fn files(&self, _: KernelId) -> Option<Arc<dyn Files>> {
        None
    }

    /// The kernel at a checkpoint, once its records are found to match the manifest's root. So many
    /// other threads may help.
    fn restore(
        &self,
        kernel: KernelId,
        batch: BatchIndex,
        sandbox: &Sandbox,
        helpers: usize,
    ) -> Result<(Kernel, RootSum), Finding> {
        let manifest = self.manifest(kernel, batch)?;
        let pieces = |id| self.piece(kernel, id);
        let restored = manifest.restore_with_help(
            self.settings(),
            sandbox,
            &pieces,
            self.files(kernel),
            helpers,
        );
        restored.map_err(|error| match error {
            CheckpointError::Piece(id) => Finding::in_piece(kernel, batch, id),
            error => Finding::in_checkpoint(kernel, batch, error),
        })
    }
}

/// Where one kernel's history can be entered.
#[derive(Debug, Clone, Default)]
pub struct Outline {
    /// Its segments, in order from the first batch and with no gap.
    pub spans: Vec<Span>,
    /// The batches that have a checkpoint, in order. Each ends a segment.
    pub checkpoints: Vec<BatchIndex>,
    /// The last batch from before an upgrade, or 0. This build runs only those after it.
    pub seam: BatchIndex,
}

impl Outline {
    /// The last batch.
    pub fn end(&self) -> BatchIndex {
        self.spans.last().map(|span| span.last).unwrap_or_default()
    }

    /// The segment that holds a batch.
    pub fn span(&self, batch: BatchIndex) -> Option<Span> {
        let place = self.spans.partition_point(|span| span.last < batch);
        self.spans.get(place).copied().filter(|span| span.contains(batch))
    }

    /// The last checkpoint at or before a batch. The seam counts as one, and is also given for earlier batches.
    pub fn checkpoint_by(&self, batch: BatchIndex) -> BatchIndex {
        let count = self.checkpoints.partition_point(|&checkpoint| checkpoint <= batch);
        self.checkpoints[..count].last().copied().unwrap_or_default().max(self.seam)
    }

    /// The last checkpoint from which a batch is still to be run.
    pub fn checkpoint_before(&self, batch: BatchIndex) -> BatchIndex {
        self.checkpoint_by(BatchIndex(batch.0.saturating_sub(1)))
    }
}

impl History for Export {
    fn settings(&self) -> &Settings {
        self.settings()
    }

    fn outline(&self, kernel: KernelId) -> Result<Outline, Finding> {
        let kernels = self.settings().kernels;
        if kernel.0 >= kernels {
            return Err(Finding::in_index(
                kernel,
                BatchIndex(0),
                format!("there are only {kernels} kernels"),
            ));
        }
        let (spans, checkpoints) = (self.spans(kernel), self.checkpoints(kernel));
        Ok(Outline { spans, checkpoints, seam: self.seam(kernel) })
    }

    fn segment(&self, kernel: KernelId, span: Span) -> Result<Segment, Finding> {
        self.segment(kernel, span)
    }

    fn manifest(&self, kernel: KernelId, batch: BatchIndex) -> Result<Manifest, Finding> {
        self.manifest(kernel, batch)
    }

    fn piece(&self, kernel: KernelId, id: PieceId) -> Result<Option<Bytes>, StoreError> {
        self.piece(kernel, id)
    }

    fn files(&self, kernel: KernelId) -> Option<Arc<dyn Files>> {
        Some(Arc::new(self.fetched_files(kernel)))
    }
}
