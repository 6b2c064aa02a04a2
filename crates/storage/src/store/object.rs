//! The real store: `object_store`, on a local folder or in an S3 bucket.

use std::error::Error;
use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use futures::TryStreamExt;
use futures::executor::block_on;
use futures::stream::BoxStream;
use object_store::local::LocalFileSystem;
use object_store::{ObjectMeta, ObjectStoreExt, PutMode, UpdateVersion};
use rustix::io::Errno;

use super::s3::{self, Bucket, Retries};
use super::{OnDemand, Store, StoreError, UNREADABLE, swap};

/// How often a file is judged again, because another writer has replaced it meanwhile.
const REPLACE_TRIES: usize = 4;

type Listing = BoxStream<'static, object_store::Result<ObjectMeta>>;

/// A [`Store`] at a *location*: `s3://bucket/prefix`, or else a folder, in which it syncs each file and
/// the folder that names it.
#[derive(Debug, Clone)]
pub struct ObjectStore {
    store: Arc<dyn object_store::ObjectStore>,
    place: Place,
    /// Whether it is part of a node's data folder, whose files the peers can replace.
    is_own: bool,
}

#[derive(Debug, Clone)]
enum Place {
    Folder(PathBuf),
    Bucket(Bucket),
}

impl ObjectStore {
    /// The store at a location that exists.
    pub fn open(location: impl AsRef<Path>) -> Result<Self, StoreError> {
        let folder = location.as_ref();
        if let Some(path) = bucket_path(folder)? {
            return Ok(Self::in_bucket(Bucket::connect(path, Retries::Many)?));
        }
        let no_folder = |cause| format!("{} is not a folder{cause}", folder.display());
        match folder.metadata() {
            Ok(found) if found.is_dir() => {}
            Ok(_) => return Err(StoreError::Failed(no_folder(String::new()))),
            Err(error) => return Err(StoreError::Failed(no_folder(format!(": {error}")))),
        }
        let folder = folder.canonicalize()?;
        let store = Arc::new(LocalFileSystem::new_with_prefix(&folder)?.with_fsync(true));
        Ok(Self { store, place: Place::Folder(folder), is_own: false })
    }

    pub(super) fn in_bucket(bucket: Bucket) -> Self {
        Self { store: bucket.client(), place: Place::Bucket(bucket), is_own: false }
    }

    /// The store at a location. A folder is made if need be; a bucket is not.
    pub fn create(location: impl AsRef<Path>) -> Result<Self, StoreError> {
        let folder = location.as_ref();
        if bucket_path(folder)?.is_none() {
            crate::folder::create_durably(folder).map_err(|error| {
                match crate::space::is_full(&error) && matches!(folder.try_exists(), Ok(false)) {
                    true => StoreError::Full,
                    false => {
                        StoreError::Failed(format!("cannot create {}: {error}", folder.display()))
                    }
                }
            })?;
        }
        Self::open(folder)
    }

    /// The store at a location that may be out of reach for now. Only a URL that can never work is refused.
    /// A folder is not made: its mount may be away.
    pub fn on_demand(location: String) -> Result<Arc<dyn Store>, StoreError> {
        Ok(match bucket_path(location.as_ref())? {
            Some(path) => Arc::new(Self::in_bucket(Bucket::connect(path, Retries::Few)?)),
            None => Arc::new(OnDemand::new(move || Self::open(&location))),
        })
    }

    /// The same store, but one that gives [`UNREADABLE`] for a file on a bad sector.
    pub(crate) fn own(self) -> Self {
        Self { is_own: true, ..self }
    }

    /// Replaces a file if it is still the one that was read, and says whether it did.
    fn swap(
        &self,
        name: &str,
        (meta, old): (ObjectMeta, Bytes),
        new: Bytes,
    ) -> Result<bool, StoreError> {
        if let Place::Folder(folder) = &self.place {
            return Ok(swap::swap(&folder.join(name), &old, &new)?);
        }
        let mode = PutMode::Update(UpdateVersion { e_tag: meta.e_tag, version: meta.version });
        match self.write(name, new, mode) {
            Err(object_store::Error::Precondition { .. }) => Ok(false),
            other => Ok(other.map(|_| true)?),
        }
    }

    fn write(&self, name: &str, file: Bytes, mode: PutMode) -> object_store::Result<()> {
        let name = name.into();
        match &self.place {
            Place::Bucket(bucket) => self.wait(bucket.upload(&name, file, mode)),
            Place::Folder(_) => {
                self.wait(self.store.put_opts(&name, file.into(), mode.into())).map(drop)
            }
        }
    }

    fn names(
        &self,
        folder: &str,
        list: impl FnOnce() -> Listing,
    ) -> Result<Vec<String>, StoreError> {
        let names = async { list().map_ok(|it| it.location.to_string()).try_collect().await };
        let mut names: Vec<String> = match self.wait(names) {
            Err(error) if self.is_own && io_causes(&error).any(is_bad_sector) => {
                return Err(StoreError::Unlistable(folder.into()));
            }
            names => names?,
        };
        names.sort();
        Ok(names)
    }

    fn wait<T>(&self, work: impl Future<Output = T>) -> T {
        let _sockets = matches!(self.place, Place::Bucket(_)).then(|| s3::RUNTIME.enter());
        // A task of tokio's is told to yield after so many waits, and this one could never do so.
        block_on(tokio::task::unconstrained(work))
    }
}

/// Refuses any other URL, which would otherwise quietly become a folder called `gs:`.
fn bucket_path(location: &Path) -> Result<Option<&str>, StoreError> {
    match location.to_str().and_then(|location| location.split_once("://")) {
        None => Ok(None),
        Some(("s3", path)) => Ok(Some(path)),
        Some((scheme, _)) => {
            Err(StoreError::Failed(format!("{scheme}:// is not supported; give a folder or s3://")))
        }
    }
}

impl Store for ObjectStore {
    fn put(&self, name: &str, bytes: Bytes) -> Result<(), StoreError> {
        Ok(self.write(name, bytes, PutMode::Overwrite)?)
    }

    fn put_new(&self, name: &str, bytes: Bytes) -> Result<bool, StoreError> {
        match self.write(name, bytes, PutMode::Create) {
            Err(object_store::Error::AlreadyExists { source, .. }) => match self.place {
                Place::Bucket(_) if !s3::is_failed_precondition(&*source) => {
                    Err(StoreError::Failed(with_causes(&*source)))
                }
                _ => Ok(false),
            },
            other => Ok(other.map(|_| true)?),
        }
    }

    fn replace_if(
        &self,
        name: &str,
        bytes: Bytes,
        is_outdated: &dyn Fn(&[u8]) -> bool,
    ) -> Result<(), StoreError> {
        for _ in 0..REPLACE_TRIES {
            let found = self.wait(async {
                let found = self.store.get(&name.into()).await?;
                Ok((found.meta.clone(), found.bytes().await?))
            });
            let is_done = match unless_absent(found)? {
                None => self.put_new(name, bytes.clone())?,
                Some(old) => !is_outdated(&old.1) || self.swap(name, old, bytes.clone())?,
            };
            if is_done {
                return Ok(());
            }
        }
        Err(StoreError::Failed(format!("others keep replacing {name}")))
    }

    /// In a folder, this is a hard link, if the file system has those.
    fn copy(&self, from: &str, to: &str) -> Result<bool, StoreError> {
        match self.wait(self.store.copy(&from.into(), &to.into())) {
            Err(error) if io_causes(&error).any(forbids_links) => {
                Ok(self.get(from)?.map(|file| self.put(to, file)).transpose()?.is_some())
            }
            linked => Ok(unless_absent(linked)?.is_some()),
        }
    }

    fn get(&self, name: &str) -> Result<Option<Bytes>, StoreError> {
        match self.wait(async { self.store.get(&name.into()).await?.bytes().await }) {
            Err(error) if self.is_own && io_causes(&error).any(is_bad_sector) => {
                Ok(Some(UNREADABLE))
            }
            other => unless_absent(other),
        }
    }

    fn get_part(&self, name: &str, range: Range<usize>) -> Option<Bytes> {
        self.wait(self.store.get_range(&name.into(), range.start as u64..range.end as u64)).ok()
    }

    fn list(&self, folder: &str) -> Result<Vec<String>, StoreError> {
        self.names(folder, || self.store.list(Some(&folder.into())))
    }

    fn list_after(&self, folder: &str, after: &str) -> Result<Vec<String>, StoreError> {
        self.names(folder, || self.store.list_with_offset(Some(&folder.into()), &after.into()))
    }

    fn delete(&self, name: &str) -> Result<(), StoreError> {
        unless_absent(self.wait(self.store.delete(&name.into()))).map(drop)
    }
}

fn unless_absent<T>(result: object_store::Result<T>) -> Result<Option<T>, StoreError> {
    match result {
        Err(error @ object_store::Error::NotFound { .. }) if !s3::is_missing_bucket(&error) => {
            Ok(None)
        }
        other => Ok(Some(other?)),
    }
}

/// An error's message, and those of its causes that it leaves out, such as a refused connection.
fn with_causes(error: &dyn Error) -> String {
    let causes = std::iter::successors(error.source(), |&cause| cause.source());
    causes.map(ToString::to_string).fold(error.to_string(), |words, cause| {
        if words.contains(&cause) { words } else { format!("{words}: {cause}") }
    })
}

fn io_causes(error: &object_store::Error) -> impl Iterator<Item = &io::Error> {
    let causes = std::iter::successors(error.source(), |&cause| cause.source());
    causes.filter_map(|cause| cause.downcast_ref())
}

fn forbids_links(error: &io::Error) -> bool {
    let causes = [Errno::PERM, Errno::OPNOTSUPP, Errno::NOSYS, Errno::XDEV, Errno::MLINK];
    Errno::from_io_error(error).is_some_and(|it| causes.contains(&it))
}

/// No hard link leads from one file system to another.
#[test]
#[cfg(target_os = "linux")]
fn a_file_that_cannot_be_linked_is_copied() {
    let (folder, other) = (tempfile::tempdir().unwrap(), tempfile::tempdir_in("/dev/shm").unwrap());
    std::os::unix::fs::symlink(other.path(), folder.path().join("far")).unwrap();
    let store = ObjectStore::open(folder.path()).unwrap();
    store.put("near/a", "words".into()).unwrap();
    assert_eq!(store.copy("near/a", "far/a"), Ok(true));
    assert_eq!(store.get("far/a"), Ok(Some("words".into())));
}

/// A lack of memory or of file descriptors says nothing about the file.
pub(crate) fn is_bad_sector(error: &io::Error) -> bool {
    matches!(Errno::from_io_error(error), Some(Errno::IO | Errno::BADMSG))
}

impl From<io::Error> for StoreError {
    fn from(error: io::Error) -> Self {
        if crate::space::is_full(&error) { Self::Full } else { Self::Failed(error.to_string()) }
    }
}

impl From<object_store::Error> for StoreError {
    fn from(error: object_store::Error) -> Self {
        if io_causes(&error).any(crate::space::is_full) {
            return Self::Full;
        }
        Self::Failed(with_causes(&error))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_write_that_arrives_late_replaces_nothing_newer_in_a_bucket_or_a_folder() {
        let folder = tempfile::tempdir().unwrap();
        let bucket = ObjectStore::in_bucket(Bucket::in_memory());
        for store in [bucket, ObjectStore::open(folder.path()).unwrap()] {
            store.replace_if("a/tail", "1".into(), &|_| true).unwrap();
            let is_outdated = |found: &[u8]| {
                store.replace_if("a/tail", "3".into(), &|it| it < &b"3"[..]).unwrap();
                found < &b"2"[..]
            };
            store.replace_if("a/tail", "2".into(), &is_outdated).unwrap();
            assert_eq!(store.get("a/tail").unwrap().unwrap(), "3");
        }
    }
}
