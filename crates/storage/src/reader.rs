//! Looking into an archive from another thread, while it works.
//!
//! This needs no lock, because files appear whole and segments never change. A piece may be gone by the
//! time that it is asked for.

use std::sync::Arc;

use bytes::Bytes;
use crank_kernel::{BatchIndex, Hash, KernelId, Settings};
use crank_node::archive::Recorded;
use serde::{Deserialize, Serialize};

use crate::checkpoint::{MANIFEST, Manifest, PieceId};
use crate::envelope::{self, Kind};
use crate::segment::{self, Segment, Span};
use crate::{Damage, Store, StoreError};

const KIND: Kind = *b"CWIN";

/// Reads one kernel's archive.
#[derive(Clone)]
pub struct Reader {
    kernel: KernelId,
    settings: Settings,
    store: Arc<dyn Store>,
}

/// All that one replica can give to an export.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Inventory {
    /// What its kernel was born with.
    pub settings: Settings,
    /// Its newest kept checkpoint.
    pub manifest: Option<Manifest>,
    /// Its segments. There may be gaps.
    pub spans: Vec<Span>,
    /// The file of a segment that is not in the archive: the batches since that checkpoint.
    pub tail: Option<Bytes>,
}

/// Why something could not be read.
#[derive(Debug, thiserror::Error)]
pub enum ReadError {
    /// The file is damaged.
    #[error("{0} is damaged: {1}")]
    Damaged(String, Damage),
    /// The store failed.
    #[error(transparent)]
    Store(#[from] StoreError),
}

impl Reader {
    /// A reader of the store that a kernel's archive writes.
    pub fn new(kernel: KernelId, settings: Settings, store: Arc<dyn Store>) -> Self {
        Self { kernel, settings, store }
    }

    /// A batch's chain hash, if the history here holds it.
    pub fn hash(&self, batch: BatchIndex) -> Result<Option<Hash>, ReadError> {
        let spans = spans(&*self.store)?;
        let Some(&span) = spans.iter().find(|span| span.contains(batch)) else { return Ok(None) };
        let Some(file) = self.store.get(&span.name())? else { return Ok(None) };
        Segment::decode_as(self.kernel, span, &file)
            .and_then(|segment| segment.hash(batch))
            .map_err(|damage| ReadError::Damaged(span.name(), damage))
    }

    /// An encoded [`Inventory`]. Take the node's tail first: then the history reaches at least to its start.
    pub fn inventory(&self, tail: Vec<Recorded>) -> Result<Bytes, ReadError> {
        let manifest = self.store.get(MANIFEST)?;
        let inventory = Inventory {
            settings: self.settings.clone(),
            manifest: manifest.and_then(|file| Manifest::decode(self.kernel, &file).ok()),
            spans: spans(&*self.store)?,
            tail: Segment::new(self.kernel, &tail, None).map(|segment| segment.encode()),
        };
        Ok(envelope::wrap(KIND, &inventory))
    }

    /// A segment or piece, unchecked. The name may come from anyone.
    pub fn file(&self, name: &str) -> Result<Option<Bytes>, ReadError> {
        if Span::parse(name).is_none()
            && PieceId::parse(name).is_none()
            && name != crate::evidence::FILE
        {
            return Ok(None);
        }
        Ok(self.store.get(name)?)
    }
}

impl Inventory {
    /// Decodes what [`Reader::inventory`] gave.
    pub fn decode(bytes: &[u8]) -> Result<Self, Damage> {
        envelope::unwrap(KIND, bytes)
    }
}

/// The segments in a store, going by their names.
pub(crate) fn spans(store: &dyn Store) -> Result<Vec<Span>, StoreError> {
    Ok(store.list(segment::FOLDER)?.iter().filter_map(|name| Span::parse(name)).collect())
}
