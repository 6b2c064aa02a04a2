//! The only way in which an archive, or an export, touches a disk.

mod memory;
mod object;
mod on_demand;
mod s3;
mod swap;

use std::ops::Range;

use bytes::Bytes;

pub use memory::MemoryStore;
pub use object::ObjectStore;
pub(crate) use object::is_bad_sector;
pub(crate) use on_demand::OnDemand;

/// What a node's own store gives for a file that its disk cannot read. No check passes it, so that file is
/// mended like one that has rotted.
pub const UNREADABLE: Bytes = Bytes::from_static(b"The disk cannot read this file.");

/// Whole files by name. Every call blocks.
pub trait Store: Send + Sync {
    /// Writes or replaces a file: all of it or none, and durably before it returns.
    fn put(&self, name: &str, bytes: Bytes) -> Result<(), StoreError>;

    /// Writes a file unless there is one of that name, and says whether it did. A store that several
    /// processes write must do this in one step.
    fn put_new(&self, name: &str, bytes: Bytes) -> Result<bool, StoreError> {
        let is_new = self.get(name)?.is_none();
        is_new.then(|| self.put(name, bytes)).transpose().map(|_| is_new)
    }

    /// Writes a file unless there is one of that name that is not outdated. A store that several processes
    /// write must replace only the very file that was judged, however late the write arrives.
    fn replace_if(
        &self,
        name: &str,
        bytes: Bytes,
        is_outdated: &dyn Fn(&[u8]) -> bool,
    ) -> Result<(), StoreError> {
        if self.get(name)?.is_none_or(|file| is_outdated(&file)) {
            self.put(name, bytes)
        } else {
            Ok(())
        }
    }

    /// Gives a file a second name, if there is such a file, and says whether there is.
    fn copy(&self, from: &str, to: &str) -> Result<bool, StoreError> {
        Ok(self.get(from)?.map(|file| self.put(to, file)).transpose()?.is_some())
    }

    /// A file, if there is one. Callers check what they get: it may have rotted.
    fn get(&self, name: &str) -> Result<Option<Bytes>, StoreError>;

    /// Part of a file, unless anything keeps it from being read. [`get`](Self::get) would tell what.
    fn get_part(&self, name: &str, range: Range<usize>) -> Option<Bytes> {
        let file = self.get(name).ok()??;
        file.get(range).map(|part| file.slice_ref(part))
    }

    /// Several files, read in this order.
    fn get_each(&self, names: &[String]) -> Result<Vec<Option<Bytes>>, StoreError> {
        names.iter().map(|name| self.get(name)).collect()
    }

    /// The full names that begin with `folder/`, in order.
    fn list(&self, folder: &str) -> Result<Vec<String>, StoreError>;

    /// Those of [`list`](Self::list) that sort after a full name. A bucket need not go through the others.
    fn list_after(&self, folder: &str, after: &str) -> Result<Vec<String>, StoreError> {
        Ok(self.list(folder)?.into_iter().filter(|name| name.as_str() > after).collect())
    }

    /// Removes a file, if there is one. A crash may bring it back.
    fn delete(&self, name: &str) -> Result<(), StoreError>;
}

/// Why a store did not do as asked.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum StoreError {
    /// There is no room for a `put`. It may be tried again.
    #[error("the disk is full")]
    Full,
    /// A node's own disk cannot list this folder. That may pass.
    #[error("the disk cannot list {0}/")]
    Unlistable(String),
    /// Anything else, a failed sync included. Nothing can be assumed about the store any more.
    #[error("{0}")]
    Failed(String),
}
