//! Reads an export. Each file is checked against the index before it is used.

use std::sync::Arc;

use bytes::Bytes;
use crank_kernel::{BatchIndex, Hash, KernelId, Settings};
use crank_storage::checkpoint::{MANIFEST, Manifest, PieceId};
use crank_storage::segment::{Segment, Span};
use crank_storage::{Store, StoreError};

use crate::index::{Index, Listing};
use crate::{Finding, IndexError};

/// An exported history.
pub struct Export {
    store: Arc<dyn Store>,
    index: Index,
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

    pub(crate) fn spans(&self, kernel: KernelId) -> Result<Vec<Span>, Finding> {
        let (listing, mut covered) = (self.listing(kernel), BatchIndex(0));
        for span in listing.spans() {
            if span.first != covered.next() {
                return Err(Finding::in_index(
                    kernel,
                    covered.next(),
                    "no segment holds this batch",
                ));
            }
            covered = span.last;
        }
        if covered != listing.batch || listing.checkpoint > Some(covered) {
            return Err(Finding::in_index(
                kernel,
                covered.next(),
                "the history does not end where it says",
            ));
        }
        Ok(listing.spans().collect())
    }

    pub(crate) fn checkpoints(&self, kernel: KernelId) -> Vec<BatchIndex> {
        self.listing(kernel).checkpoint.into_iter().collect()
    }

    pub(crate) fn segment(&self, kernel: KernelId, span: Span) -> Result<Segment, Finding> {
        let (name, Listing { batch, hash, .. }) = (span.name(), self.listing(kernel));
        let segment = Segment::decode_as(kernel, span, &self.read(kernel, &name, span.first)?)
            .map_err(|damage| Finding::in_file(kernel, span.first, &name, damage))?;
        if span.contains(*batch) && segment.hash(*batch) != Ok(Some(hash.0)) {
            return Err(Finding::in_file(kernel, *batch, &name, "the index has another hash"));
        }
        Ok(segment)
    }

    pub(crate) fn manifest(
        &self,
        kernel: KernelId,
        batch: BatchIndex,
    ) -> Result<Manifest, Finding> {
        let manifest = Manifest::decode(kernel, &self.read(kernel, MANIFEST, batch)?)
            .map_err(|damage| Finding::in_checkpoint(kernel, batch, damage))?;
        if manifest.checkpoint.batch != batch {
            return Err(Finding::in_checkpoint(kernel, batch, "it is of another batch"));
        }
        Ok(manifest)
    }

    pub(crate) fn piece(&self, kernel: KernelId, id: PieceId) -> Result<Option<Bytes>, StoreError> {
        self.store.get(&self.listing(kernel).path(&id.name()))
    }

    fn listing(&self, kernel: KernelId) -> &Listing {
        &self.index.kernels[kernel.0 as usize]
    }

    /// A file, once it is found to be what the index says.
    fn read(&self, kernel: KernelId, name: &str, batch: BatchIndex) -> Result<Bytes, Finding> {
        let listing = self.listing(kernel);
        let finding = |error: &str| Finding::in_file(kernel, batch, name, error);
        let file = self.store.get(&listing.path(name)).map_err(|it| finding(&it.to_string()))?;
        let file = file.ok_or_else(|| finding("the file is missing"))?;
        if listing.files.get(name).is_none_or(|hash| hash.0 != Hash::of(&file)) {
            return Err(finding("the file was changed: its hash is not the index's"));
        }
        Ok(file)
    }
}
