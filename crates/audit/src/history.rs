//! Reading an export. Nothing comes out of one that is not what its index says.

use std::sync::Arc;

use bytes::Bytes;
use crank_kernel::{BatchIndex, Hash, KernelId, Settings};
use crank_storage::checkpoint::{Manifest, PieceId, landmark};
use crank_storage::segment::{Segment, Span};
use crank_storage::{ObjectStore, Store, StoreError};

use crate::files::FetchedFiles;
use crate::index::{Index, Listing};
use crate::{End, Finding, IndexError};

/// An exported history. Any number of threads may read it.
///
/// Methods that take a kernel panic if it is not one of [`kernels`](Self::kernels).
pub struct Export {
    pub(crate) store: Arc<dyn Store>,
    pub(crate) index: Index,
}

impl Export {
    /// The export in a folder, or at an `s3://` URL.
    pub fn at(location: &str) -> Result<Self, IndexError> {
        Self::open(Arc::new(ObjectStore::open(location)?))
    }

    /// Reads the index, and checks that it lists every batch.
    pub fn open(store: Arc<dyn Store>) -> Result<Self, IndexError> {
        Ok(Self { index: Index::read(&*store)?, store })
    }

    /// What its kernels were born with.
    pub fn settings(&self) -> &Settings {
        &self.index.settings
    }

    /// Its kernels.
    pub fn kernels(&self) -> impl Iterator<Item = KernelId> + use<> {
        (0..self.settings().kernels).map(KernelId)
    }

    /// Where a kernel's history ends.
    pub fn end(&self, kernel: KernelId) -> End {
        self.listing(kernel).end()
    }

    /// A kernel's last batch from before an upgrade, or 0. It is 0 too if there is no such kernel.
    pub fn seam(&self, kernel: KernelId) -> BatchIndex {
        self.index.kernels.get(kernel.0 as usize).map(|listing| listing.seam).unwrap_or_default()
    }

    /// Whether a majority has signed a kernel's end. Only [`check_signatures`](Self::check_signatures) proves that.
    pub fn is_signed(&self, kernel: KernelId) -> bool {
        let last = self.spans(kernel).pop();
        let end = last.and_then(|span| self.segment(kernel, span).ok()?.summary(span.last).ok());
        end.is_some_and(|end| self.listing(kernel).is_signed_by(&end.members))
    }

    /// Whether it was made with every batch up to its end.
    pub fn is_whole(&self) -> bool {
        self.index.kernels.iter().all(|listing| !listing.has_gaps)
    }

    /// A kernel's segments: in order, and with no gap. Batches that are lost count as one that cannot be read.
    pub fn spans(&self, kernel: KernelId) -> Vec<Span> {
        let listing = self.listing(kernel);
        let mut spans = if listing.has_gaps { listing.gaps() } else { Vec::new() };
        spans.extend(listing.spans());
        spans.sort();
        spans
    }

    /// The batches at which a replay of a kernel can begin, in order. Each ends a segment.
    pub fn checkpoints(&self, kernel: KernelId) -> Vec<BatchIndex> {
        self.listing(kernel).checkpoints().collect()
    }

    /// One of [`spans`](Self::spans).
    pub fn segment(&self, kernel: KernelId, span: Span) -> Result<Segment, Finding> {
        let (listing, name) = (self.listing(kernel), span.name());
        let segment = Segment::decode_as(kernel, span, &self.read(listing, &name, span.first)?)
            .map_err(|damage| listing.finding(span.first, &name, damage))?;
        if span.last == listing.batch && segment.hash(span.last) != Ok(Some(listing.hash.0)) {
            return Err(listing.finding(span.last, &name, "the index has another hash"));
        }
        Ok(segment)
    }

    /// What one of [`checkpoints`](Self::checkpoints) is made of.
    pub fn manifest(&self, kernel: KernelId, batch: BatchIndex) -> Result<Manifest, Finding> {
        let (listing, name) = (self.listing(kernel), landmark::name(batch));
        match Manifest::decode(kernel, &self.read(listing, &name, batch)?) {
            Ok(manifest) if manifest.checkpoint.batch == batch => Ok(manifest),
            Ok(_) => Err(listing.finding(batch, &name, "it is of another batch")),
            Err(damage) => Err(listing.finding(batch, &name, damage)),
        }
    }

    pub(crate) fn piece(&self, kernel: KernelId, id: PieceId) -> Result<Option<Bytes>, StoreError> {
        self.store.get(&self.listing(kernel).path(&id.name()))
    }

    pub(crate) fn fetched_files(&self, kernel: KernelId) -> FetchedFiles {
        let (store, listing) = (Arc::clone(&self.store), self.listing(kernel));
        let pieces = listing.files.keys().filter_map(|name| PieceId::parse(name));
        let folder = listing.path("");
        FetchedFiles::new(pieces.collect(), move |id| {
            store.get(&format!("{folder}{}", id.name())).ok()?
        })
    }

    pub(crate) fn listing(&self, kernel: KernelId) -> &Listing {
        let control = self.index.control.as_ref().filter(|_| kernel == self.settings().control());
        control.unwrap_or_else(|| &self.index.kernels[kernel.0 as usize])
    }

    /// A file, once it is found to be what the index says. A failure is laid at the given batch.
    fn read(&self, listing: &Listing, name: &str, batch: BatchIndex) -> Result<Bytes, Finding> {
        let finding = |error: &str| listing.finding(batch, name, error);
        if listing.has_gaps && !listing.files.contains_key(name) {
            return Err(finding("the export was made without these batches"));
        }
        let file = self.store.get(&listing.path(name)).map_err(|it| finding(&it.to_string()))?;
        let file = file.ok_or_else(|| finding("the file is missing"))?;
        if listing.files.get(name).is_none_or(|hash| hash.0 != Hash::of(&file)) {
            return Err(finding("the file was changed: its hash is not the index's"));
        }
        Ok(file)
    }
}
