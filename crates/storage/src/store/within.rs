//! One folder of a store, as a store.

use std::sync::Arc;

use bytes::Bytes;

use super::{Store, StoreError};

pub(crate) struct Within {
    pub store: Arc<dyn Store>,
    /// With its final `/`.
    pub prefix: String,
}

impl Within {
    fn path(&self, name: &str) -> String {
        format!("{}{name}", self.prefix)
    }
}

impl Store for Within {
    fn put(&self, name: &str, bytes: Bytes) -> Result<(), StoreError> {
        self.store.put(&self.path(name), bytes)
    }

    fn put_new(&self, name: &str, bytes: Bytes) -> Result<bool, StoreError> {
        self.store.put_new(&self.path(name), bytes)
    }

    fn get(&self, name: &str) -> Result<Option<Bytes>, StoreError> {
        self.store.get(&self.path(name))
    }

    fn list(&self, folder: &str) -> Result<Vec<String>, StoreError> {
        let paths = self.store.list(&self.path(folder))?;
        Ok(paths
            .iter()
            .filter_map(|path| path.strip_prefix(&self.prefix))
            .map(Into::into)
            .collect())
    }

    fn delete(&self, name: &str) -> Result<(), StoreError> {
        self.store.delete(&self.path(name))
    }
}
