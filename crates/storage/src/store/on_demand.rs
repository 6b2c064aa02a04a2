//! A store that is opened when it is first used. If that fails, the next use tries again.

use std::ops::Range;
use std::sync::{Mutex, PoisonError};

use bytes::Bytes;

use super::{ObjectStore, Store, StoreError};

type Opened = Result<ObjectStore, StoreError>;

/// Any kernel may come to a node, but few do, and opening a store syncs its folder.
pub(crate) struct OnDemand<F> {
    open: F,
    opened: Mutex<Option<ObjectStore>>,
}

impl<F: Fn() -> Opened> OnDemand<F> {
    pub fn new(open: F) -> Self {
        Self { open, opened: Mutex::new(None) }
    }

    fn store(&self) -> Opened {
        // The lock is held while it opens, since opening may clear away files that are being written.
        let mut opened = self.opened.lock().unwrap_or_else(PoisonError::into_inner);
        let store = opened.take().map_or_else(&self.open, Ok)?;
        Ok(opened.insert(store).clone())
    }

    /// A store whose folder there is no room to make holds nothing.
    fn unless_unmade<T: Default>(
        &self,
        act: impl FnOnce(ObjectStore) -> Result<T, StoreError>,
    ) -> Result<T, StoreError> {
        match self.store() {
            Err(StoreError::Full) => Ok(T::default()),
            store => act(store?),
        }
    }
}

impl<F: Fn() -> Opened + Send + Sync> Store for OnDemand<F> {
    fn put(&self, name: &str, bytes: Bytes) -> Result<(), StoreError> {
        self.store()?.put(name, bytes)
    }

    fn put_new(&self, name: &str, bytes: Bytes) -> Result<bool, StoreError> {
        self.store()?.put_new(name, bytes)
    }

    fn replace_if(
        &self,
        name: &str,
        bytes: Bytes,
        is_outdated: &dyn Fn(&[u8]) -> bool,
    ) -> Result<(), StoreError> {
        self.store()?.replace_if(name, bytes, is_outdated)
    }

    fn copy(&self, from: &str, to: &str) -> Result<bool, StoreError> {
        self.store()?.copy(from, to)
    }

    fn get(&self, name: &str) -> Result<Option<Bytes>, StoreError> {
        self.unless_unmade(|store| store.get(name))
    }

    fn get_part(&self, name: &str, range: Range<usize>) -> Option<Bytes> {
        self.store().ok()?.get_part(name, range)
    }

    fn list(&self, folder: &str) -> Result<Vec<String>, StoreError> {
        self.unless_unmade(|store| store.list(folder))
    }

    fn list_after(&self, folder: &str, after: &str) -> Result<Vec<String>, StoreError> {
        self.unless_unmade(|store| store.list_after(folder, after))
    }

    fn delete(&self, name: &str) -> Result<(), StoreError> {
        self.unless_unmade(|store| store.delete(name))
    }
}
