//! The store to which all nodes of a cluster carry their history: a bucket, or a folder that they share.
//!
//! ```text
//! archive.json                    whose it is, and the kernels' settings
//! kernels/7/history/FIRST-LAST    segments, each written once
//! kernels/7/checkpoints/BATCH     landmarks,
//! kernels/7/pieces/HASH           and their records
//! kernels/7/tail                  the batches since the last segment, if that was a while ago
//! ```

use std::sync::Arc;

use crank_kernel::{KernelId, Settings};
use serde::{Deserialize, Serialize};

use crate::checkpoint::landmark;
use crate::store::Within;
use crate::{Inventory, Store, StoreError, envelope, reader};

/// The name of a kernel's tail: the one file that is ever replaced.
pub(crate) const TAIL: &str = "tail";

const OWNER: &str = "archive.json";

/// A cluster's shared store.
#[derive(Clone)]
pub struct SharedStore {
    store: Arc<dyn Store>,
    owner: Owner,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
struct Owner {
    cluster: String,
    settings: Settings,
}

impl SharedStore {
    /// The store that a cluster is to write. Nothing is asked of it yet, for it may be out of reach.
    pub fn new(store: Arc<dyn Store>, cluster: String, settings: Settings) -> Self {
        Self { store, owner: Owner { cluster, settings } }
    }

    /// The store that some cluster has written.
    pub fn open(store: Arc<dyn Store>) -> Result<Self, StoreError> {
        let absent =
            || StoreError::Failed(format!("there is no {OWNER}: no cluster archives here"));
        let owner = envelope::unwrap_json(&store.get(OWNER)?.ok_or_else(absent)?)
            .map_err(|damage| StoreError::Failed(format!("{OWNER} is damaged: {damage}")))?;
        Ok(Self { store, owner })
    }

    /// Whether some cluster archives in a store.
    pub fn is_in(store: &dyn Store) -> Result<bool, StoreError> {
        Ok(store.get(OWNER)?.is_some())
    }

    /// Makes it this cluster's, unless it is another's. Two histories in one store would ruin both.
    pub(crate) fn claim(&self) -> Result<(), StoreError> {
        if !Self::is_in(&*self.store)? {
            self.store.put_new(OWNER, envelope::wrap_json(&self.owner))?;
        }
        let Owner { cluster, .. } = match Self::open(Arc::clone(&self.store))?.owner {
            owner if owner == self.owner => return Ok(()),
            other => other,
        };
        Err(StoreError::Failed(format!("it belongs to another cluster, {cluster}; choose another")))
    }

    /// What its kernels were born with.
    pub fn settings(&self) -> &Settings {
        &self.owner.settings
    }

    /// One kernel's folder.
    pub fn kernel(&self, kernel: KernelId) -> Arc<dyn Store> {
        Arc::new(Within { store: Arc::clone(&self.store), prefix: format!("kernels/{kernel}/") })
    }

    /// All that it can give to an export.
    pub fn inventory(&self, kernel: KernelId) -> Result<Inventory, StoreError> {
        let store = self.kernel(kernel);
        // The tail comes first: it is only written once the segments before it are.
        let tail = store.get(TAIL)?;
        let (spans, landmarks) = (reader::spans(&*store)?, landmark::list(&*store)?);
        Ok(Inventory { settings: self.settings().clone(), manifest: None, spans, landmarks, tail })
    }
}
