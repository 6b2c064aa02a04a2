//! The store to which all nodes of a cluster carry their history: a bucket, or a folder that they share.
//!
//! ```text
//! archive.json                    its format, whose it is, and the kernels' settings
//! kernels/7/history/FIRST-LAST    segments, each written once
//! kernels/7/checkpoints/BATCH     landmarks,
//! kernels/7/pieces/HASH           and their records
//! kernels/7/tail                  the batches since the last segment, if that was a while ago
//! ```

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use bytes::Bytes;
use crank_kernel::{KernelId, Settings};
use serde::{Deserialize, Serialize};

use crate::checkpoint::landmark;
use crate::{Inventory, Store, StoreError, envelope, reader};

/// The name of a kernel's tail: the one file that is ever replaced.
pub(crate) const TAIL: &str = "tail";

const OWNER: &str = "archive.json";

/// A cluster's shared store.
#[derive(Clone)]
pub struct SharedStore {
    store: Arc<dyn Store>,
    owner: Owner,
    /// Whether the store was seen to name that owner.
    is_confirmed: Arc<AtomicBool>,
}

/// One kernel's folder. Every call fails if the store is another cluster's.
struct KernelFolder {
    shared: SharedStore,
    /// With its final `/`.
    prefix: String,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
struct Owner {
    cluster: String,
    settings: Settings,
}

/// The owner is nested so that builds of the first format, which look for no number, cannot read it either.
#[derive(Serialize, Deserialize)]
struct OwnerFile {
    format: u16,
    owner: Owner,
}

impl SharedStore {
    /// The store that a cluster is to write. Nothing is asked of it yet, for it may be out of reach.
    pub fn new(store: Arc<dyn Store>, cluster: String, settings: Settings) -> Self {
        Self { store, owner: Owner { cluster, settings }, is_confirmed: Arc::default() }
    }

    /// The store that some cluster has written.
    pub fn open(store: Arc<dyn Store>) -> Result<Self, StoreError> {
        let absent =
            || StoreError::Failed(format!("there is no {OWNER}: no cluster archives here"));
        let Owner { cluster, settings } = Owner::of(&*store)?.ok_or_else(absent)?;
        Ok(Self::new(store, cluster, settings))
    }

    /// Whether some cluster archives in a store.
    pub fn is_in(store: &dyn Store) -> Result<bool, StoreError> {
        Ok(store.get(OWNER)?.is_some())
    }

    /// Makes it this cluster's, unless it is another's. Two histories in one store would ruin both.
    pub(crate) fn claim(&self) -> Result<(), StoreError> {
        if !Self::is_in(&*self.store)? {
            self.store.put_new(OWNER, self.owner.encode())?;
        }
        self.check_owner()
    }

    /// Fails if another cluster has claimed the store.
    fn check_owner(&self) -> Result<(), StoreError> {
        let owner = Owner::of(&*self.store)?;
        self.is_confirmed.store(owner.as_ref() == Some(&self.owner), Relaxed);
        let Some(Owner { cluster, .. }) = owner.filter(|owner| *owner != self.owner) else {
            return Ok(());
        };
        Err(StoreError::Failed(format!("it belongs to another cluster, {cluster}; choose another")))
    }

    /// What its kernels were born with.
    pub fn settings(&self) -> &Settings {
        &self.owner.settings
    }

    /// One kernel's folder.
    pub fn kernel(&self, kernel: KernelId) -> Arc<dyn Store> {
        Arc::new(KernelFolder { shared: self.clone(), prefix: format!("kernels/{kernel}/") })
    }

    /// All that it can give to an export.
    pub fn inventory(&self, kernel: KernelId) -> Result<Inventory, StoreError> {
        let store = self.kernel(kernel);
        // The tail comes first: it is only written once the segments before it are.
        let tail = store.get(TAIL)?;
        let (spans, landmarks) = (reader::spans(&*store)?, landmark::list(&*store)?);
        let settings = self.settings().clone();
        Ok(Inventory { settings, manifest: None, spans, spares: Vec::new(), landmarks, tail })
    }
}

impl Owner {
    fn of(store: &dyn Store) -> Result<Option<Self>, StoreError> {
        let Some(file) = store.get(OWNER)? else { return Ok(None) };
        envelope::check_format(&file)
            .map_err(|other| StoreError::Failed(format!("the shared store {other}")))?;
        let OwnerFile { owner, .. } = envelope::unwrap_json(&file)
            .map_err(|damage| StoreError::Failed(format!("{OWNER} is damaged: {damage}")))?;
        Ok(Some(owner))
    }

    fn encode(&self) -> Bytes {
        envelope::wrap_json(&OwnerFile { format: envelope::VERSION, owner: self.clone() })
    }
}

impl KernelFolder {
    fn store(&self) -> Result<&dyn Store, StoreError> {
        if !self.shared.is_confirmed.load(Relaxed) {
            self.shared.check_owner()?;
        }
        Ok(&*self.shared.store)
    }

    fn path(&self, name: &str) -> String {
        format!("{}{name}", self.prefix)
    }

    fn names(&self, paths: &[String]) -> Vec<String> {
        paths.iter().filter_map(|path| path.strip_prefix(&self.prefix)).map(Into::into).collect()
    }
}

impl Store for KernelFolder {
    fn put(&self, name: &str, bytes: Bytes) -> Result<(), StoreError> {
        self.store()?.put(&self.path(name), bytes)
    }

    fn put_new(&self, name: &str, bytes: Bytes) -> Result<bool, StoreError> {
        self.store()?.put_new(&self.path(name), bytes)
    }

    fn get(&self, name: &str) -> Result<Option<Bytes>, StoreError> {
        self.store()?.get(&self.path(name))
    }

    fn list(&self, folder: &str) -> Result<Vec<String>, StoreError> {
        Ok(self.names(&self.store()?.list(&self.path(folder))?))
    }

    fn list_after(&self, folder: &str, after: &str) -> Result<Vec<String>, StoreError> {
        Ok(self.names(&self.store()?.list_after(&self.path(folder), &self.path(after))?))
    }

    fn delete(&self, name: &str) -> Result<(), StoreError> {
        self.store()?.delete(&self.path(name))
    }
}
