//! The real store: `object_store`, on a local folder.

use std::error::Error;
use std::io;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use futures::TryStreamExt;
use futures::executor::block_on;
use object_store::ObjectStoreExt;
use object_store::local::LocalFileSystem;

use super::{Store, StoreError};

/// A [`Store`] that syncs each file, and the folder that names it.
#[derive(Debug, Clone)]
pub struct ObjectStore(Arc<dyn object_store::ObjectStore>);

impl ObjectStore {
    /// The store in a folder that exists.
    pub fn open(location: impl AsRef<Path>) -> Result<Self, StoreError> {
        let folder = local(location.as_ref())?;
        if !folder.is_dir() {
            return Err(StoreError::Failed(format!("{} is not a folder", folder.display())));
        }
        Ok(Self(Arc::new(LocalFileSystem::new_with_prefix(folder)?.with_fsync(true))))
    }

    /// The store in a folder, which is made if need be.
    pub fn create(location: impl AsRef<Path>) -> Result<Self, StoreError> {
        let folder = local(location.as_ref())?;
        crate::folder::create_durably(folder).map_err(|error| {
            StoreError::Failed(format!("cannot create {}: {error}", folder.display()))
        })?;
        Self::open(folder)
    }
}

/// Refuses a URL, which would otherwise quietly become a folder called `s3:`.
fn local(location: &Path) -> Result<&Path, StoreError> {
    if location.to_string_lossy().contains("://") {
        let location = location.display();
        return Err(StoreError::Failed(format!("{location}: only local folders are supported")));
    }
    Ok(location)
}

impl Store for ObjectStore {
    fn put(&self, name: &str, bytes: Bytes) -> Result<(), StoreError> {
        block_on(self.0.put(&name.into(), bytes.into()))?;
        Ok(())
    }

    fn get(&self, name: &str) -> Result<Option<Bytes>, StoreError> {
        unless_absent(block_on(async { self.0.get(&name.into()).await?.bytes().await }))
    }

    fn list(&self, folder: &str) -> Result<Vec<String>, StoreError> {
        let files = self.0.list(Some(&folder.into())).map_ok(|file| file.location.to_string());
        let mut names: Vec<String> = block_on(files.try_collect())?;
        names.sort();
        Ok(names)
    }

    fn delete(&self, name: &str) -> Result<(), StoreError> {
        unless_absent(block_on(self.0.delete(&name.into()))).map(drop)
    }
}

fn unless_absent<T>(result: object_store::Result<T>) -> Result<Option<T>, StoreError> {
    match result {
        Err(object_store::Error::NotFound { .. }) => Ok(None),
        other => Ok(Some(other?)),
    }
}

impl From<object_store::Error> for StoreError {
    fn from(error: object_store::Error) -> Self {
        let mut causes = std::iter::successors(error.source(), |&cause| cause.source());
        if causes.any(|cause| cause.downcast_ref::<io::Error>().is_some_and(crate::space::is_full))
        {
            return Self::Full;
        }
        Self::Failed(error.to_string())
    }
}
