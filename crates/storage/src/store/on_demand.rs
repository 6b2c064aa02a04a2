//! A store that is opened when it is first used.

use std::sync::OnceLock;

use bytes::Bytes;

use super::{ObjectStore, Store, StoreError};

type Opened = Result<ObjectStore, StoreError>;

/// Any kernel may come to a node, but few do, and opening a store syncs its folder.
pub(crate) struct OnDemand<F> {
    open: F,
    opened: OnceLock<Opened>,
}

impl<F: Fn() -> Opened> OnDemand<F> {
    pub fn new(open: F) -> Self {
        Self { open, opened: OnceLock::new() }
    }

    fn store(&self) -> Result<&ObjectStore, StoreError> {
        self.opened.get_or_init(&self.open).as_ref().map_err(Clone::clone)
    }
}

impl<F: Fn() -> Opened + Send + Sync> Store for OnDemand<F> {
    fn put(&self, name: &str, bytes: Bytes) -> Result<(), StoreError> {
        self.store()?.put(name, bytes)
    }

    fn copy(&self, from: &str, to: &str) -> Result<bool, StoreError> {
        self.store()?.copy(from, to)
    }

    fn get(&self, name: &str) -> Result<Option<Bytes>, StoreError> {
        self.store()?.get(name)
    }

    fn list(&self, folder: &str) -> Result<Vec<String>, StoreError> {
        self.store()?.list(folder)
    }

    fn delete(&self, name: &str) -> Result<(), StoreError> {
        self.store()?.delete(name)
    }
}
