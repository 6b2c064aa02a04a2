//! The list of what an export holds. Without it, a history that lacked its end would look complete.

use std::collections::BTreeMap;

use crank_kernel::{BatchIndex, Hash, KernelId, Settings};
use crank_storage::segment::Span;
use crank_storage::{Damage, Store, StoreError, envelope};
use serde::{Deserialize, Serialize};

pub(crate) const INDEX: &str = "index.json";

/// Written last, so an export is whole or not there.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Index {
    pub format: u16,
    pub settings: Settings,
    /// Every kernel, in order.
    pub kernels: Vec<Listing>,
}

/// One kernel's part of the index.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Listing {
    pub kernel: KernelId,
    /// The last batch.
    pub batch: BatchIndex,
    /// Its chain hash, unless it is batch 0.
    pub hash: Hex,
    /// The batch of the checkpoint, if one is included.
    pub checkpoint: Option<BatchIndex>,
    /// The hash of each file, by its name in the kernel's folder.
    pub files: BTreeMap<String, Hex>,
}

/// A hash that people can read, and check with `b3sum`.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub(crate) struct Hex(pub Hash);

/// Why a folder cannot be read as an export.
#[derive(Debug, thiserror::Error)]
pub enum IndexError {
    /// It has no index.
    #[error("there is no {INDEX}: this is not an exported history, or the export did not finish")]
    Absent,
    /// Its index was changed.
    #[error("{INDEX} is damaged: {0}")]
    Damaged(#[from] Damage),
    /// Another build wrote it.
    #[error("the export is in format {0}, and this build reads {VERSION}", VERSION = envelope::VERSION)]
    Format(u16),
    /// The store failed.
    #[error(transparent)]
    Store(#[from] StoreError),
}

impl Index {
    pub fn read(store: &dyn Store) -> Result<Self, IndexError> {
        let index: Self = envelope::unwrap_json(&store.get(INDEX)?.ok_or(IndexError::Absent)?)?;
        if index.format != envelope::VERSION {
            return Err(IndexError::Format(index.format));
        }
        if !index.kernels.iter().map(|listing| listing.kernel.0).eq(0..index.settings.kernels) {
            return Err(Damage::new("it does not list every kernel once").into());
        }
        Ok(index)
    }
}

impl Listing {
    pub fn new(kernel: KernelId) -> Self {
        let (batch, hash) = Default::default();
        Self { kernel, batch, hash, checkpoint: None, files: BTreeMap::new() }
    }

    pub fn folder(&self) -> String {
        format!("kernels/{}", self.kernel)
    }

    /// The name in the export of one of the kernel's files.
    pub fn path(&self, name: &str) -> String {
        format!("{}/{name}", self.folder())
    }

    /// Its segments, in order.
    pub fn spans(&self) -> impl Iterator<Item = Span> {
        self.files.keys().filter_map(|name| Span::parse(name))
    }
}

impl From<Hex> for String {
    fn from(hex: Hex) -> Self {
        hex.0.to_string()
    }
}

impl TryFrom<String> for Hex {
    type Error = <Hash as std::str::FromStr>::Err;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        text.parse().map(Self)
    }
}
