//! A node's data folder: one process at a time, and only ever the node that it was made for.

use std::collections::BTreeMap;
use std::fs::{self, File, TryLockError};
use std::io;
use std::path::{Path, PathBuf};

use crank_kernel::{KernelId, Settings};
use crank_node::{NodeId, SavedLog};
use serde::{Deserialize, Serialize};

use crate::checkpoint::MANIFEST;
use crate::log::{self, Salt};
use crate::memo::{self, read_either, write_both};
use crate::sweep::sweep;
use crate::{
    Log, LogError, LogSizes, Memo, ObjectStore, OnDamage, Space, StoreError, envelope, segment,
};

/// No peer can say whose a folder is, so this is written twice.
const IDENTITY_FILES: [&str; 2] = ["identity.json", "identity.copy.json"];

pub(crate) const KERNELS: &str = "kernels";

/// Whom a data folder belongs to.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Identity {
    /// The cluster's name.
    pub cluster: String,
    /// The node.
    pub node: NodeId,
    /// What its kernels were born with. Other settings would give other hashes.
    pub settings: Settings,
}

#[derive(Serialize, Deserialize)]
struct IdentityFile {
    format: u16,
    identity: Identity,
    salt: Salt,
}

/// A data folder that is locked, for a node that may not know yet who it is.
pub struct Claim {
    path: PathBuf,
    found: Option<IdentityFile>,
    lock: File,
}

/// An open data folder. It is locked until this is dropped.
#[derive(Debug)]
pub struct Folder {
    path: PathBuf,
    salt: Salt,
    _lock: File,
}

/// Why a data folder cannot be used. Nothing in it was changed.
#[derive(Debug, thiserror::Error)]
pub enum FolderError {
    /// Another process has it open.
    #[error("the data folder {0} is in use by another process")]
    Locked(PathBuf),
    /// It was made for another cluster, node, settings or format.
    #[error("the data folder {0} {1}")]
    Foreign(PathBuf, String),
    /// It holds data, but does not say whose.
    #[error(
        "the data folder {0} holds data, but its identity is missing or damaged; \
         move it away to start this node afresh"
    )]
    Nameless(PathBuf),
    /// The disk failed.
    #[error("cannot use the data folder {0}: {1}")]
    Io(PathBuf, io::Error),
}

impl Claim {
    /// Locks a data folder, making it if need be, and writes nothing into it.
    pub fn new(path: impl AsRef<Path>) -> Result<Self, FolderError> {
        let path = path.as_ref().to_owned();
        let failed = |error| FolderError::Io(path.clone(), error);
        create_durably(&path).map_err(failed)?;
        // The lock is on the folder itself, so taking it writes nothing.
        let lock = File::open(&path).map_err(failed)?;
        lock.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => FolderError::Locked(path.clone()),
            TryLockError::Error(error) => failed(error),
        })?;
        check_format(&path)?;
        let found = read_either(&path, IDENTITY_FILES, envelope::unwrap_json).map_err(failed)?;
        if found.is_none() && path.join(KERNELS).exists() {
            return Err(FolderError::Nameless(path));
        }
        Ok(Self { path, found, lock })
    }

    /// Whether it has never belonged to a node.
    pub fn is_blank(&self) -> bool {
        self.found.is_none()
    }

    /// Where its node keeps the cluster map.
    pub fn memo(&self) -> Memo {
        Memo(self.path.clone())
    }

    /// Whose it is, unless it is blank.
    pub fn identity(&self) -> Option<&Identity> {
        self.found.as_ref().map(|found| &found.identity)
    }

    /// Moves the log, the archives and some other files into a folder that can be read like this one, and begins an empty log.
    /// It can be cut short and done again.
    pub fn set_data_aside(&self, aside: &Path, others: &[&str]) -> io::Result<()> {
        create_durably(aside)?;
        let is_due = |name: &&str| self.path.join(name).exists() && !aside.join(name).exists();
        for name in IDENTITY_FILES.into_iter().chain(memo::FILES).filter(is_due) {
            fs::copy(self.path.join(name), aside.join(name))?;
            File::open(aside.join(name))?.sync_all()?;
        }
        let data = [log::LOG, KERNELS]
            .into_iter()
            .chain(crate::places::FILES)
            .chain(others.iter().copied());
        for name in data.filter(is_due) {
            fs::rename(self.path.join(name), aside.join(name))?;
        }
        sync(aside)?;
        if let Some(found) = self.found.as_ref().filter(|_| !self.path.join(log::LOG).exists()) {
            log::create(&self.path, found.salt, &[]).map_err(io::Error::other)?;
        }
        sync(&self.path)
    }

    /// Makes a blank folder of one whose data has been set aside.
    pub fn forget_identity(&self, others: &[&str]) -> io::Result<()> {
        let unless_absent = |removed: io::Result<()>| {
            removed
                .or_else(|it| if it.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(it) })
        };
        unless_absent(fs::remove_dir_all(self.path.join(log::LOG)))?;
        for name in memo::FILES.iter().chain(others).chain(&IDENTITY_FILES) {
            unless_absent(fs::remove_file(self.path.join(name)))?;
        }
        sync(&self.path)
    }

    /// Checks its identity, or gives it this one.
    pub fn open(self, identity: &Identity) -> Result<Folder, FolderError> {
        let Self { path, found, lock } = self;
        let failed = |error| FolderError::Io(path.clone(), error);
        let found = found.map_or_else(|| found_folder(&path, identity), Ok).map_err(failed)?;
        if let Some(difference) = found.difference(identity) {
            return Err(FolderError::Foreign(path, difference));
        }
        write_both(&path, IDENTITY_FILES, &envelope::wrap_json(&found)).map_err(failed)?;
        // From here on the folder may hold data, and is never again mistaken for a new one.
        create_durably(&path.join(KERNELS)).map_err(failed)?;
        Ok(Folder { path, salt: found.salt, _lock: lock })
    }
}

impl Folder {
    /// Locks a data folder and checks its identity, or makes a new one.
    pub fn open(path: impl AsRef<Path>, identity: &Identity) -> Result<Self, FolderError> {
        Claim::new(path)?.open(identity)
    }

    /// Opens the log and reads all of it. Every kernel in `hosted` has an entry in the answer.
    pub fn open_log(
        &self,
        hosted: &[KernelId],
        on_damage: OnDamage,
    ) -> Result<(Log, BTreeMap<KernelId, SavedLog>), LogError> {
        self.open_log_with(hosted, on_damage, LogSizes::for_replicas(hosted.len()))
    }

    /// [`open_log`](Self::open_log), with files of other sizes.
    pub fn open_log_with(
        &self,
        hosted: &[KernelId],
        on_damage: OnDamage,
        sizes: LogSizes,
    ) -> Result<(Log, BTreeMap<KernelId, SavedLog>), LogError> {
        log::open(&self.path, self.salt, hosted, on_damage, sizes)
    }

    /// The store for one kernel's archive. Ask once for each kernel, and clone the answer.
    pub fn store(&self, kernel: KernelId) -> Result<ObjectStore, StoreError> {
        open_store(&self.path, kernel)
    }

    /// The same, but the disk is not touched until the store is used.
    pub fn store_on_demand(&self, kernel: KernelId) -> impl crate::Store + use<> {
        let folder = self.path.clone();
        crate::store::OnDemand::new(move || open_store(&folder, kernel))
    }

    /// A watch on the disk's free space.
    pub fn space(&self) -> Space {
        Space::new(&self.path)
    }
}

impl IdentityFile {
    fn difference(&self, wanted: &Identity) -> Option<String> {
        let Identity { cluster, node, settings } = &self.identity;
        Some(if *cluster != wanted.cluster {
            format!("belongs to another cluster: {cluster:?}, not {:?}", wanted.cluster)
        } else if *node != wanted.node {
            format!("belongs to node {node}, not to node {}", wanted.node)
        } else if *settings != wanted.settings {
            format!("belongs to a cluster with {settings:?}, not {:?}", wanted.settings)
        } else {
            return None;
        })
    }
}

/// Fails if a build of another format has written to a folder. Every reader would take its files for damaged
/// ones and replace them, so this comes before any of them.
///
/// The identity speaks for the whole folder. The other files tell of one that has lost its identity, or has been
/// given another's archives.
fn check_format(folder: &Path) -> Result<(), FolderError> {
    let inside = |folder: PathBuf| fs::read_dir(folder).into_iter().flatten().flatten();
    let archives = inside(folder.join(KERNELS)).flat_map(|archive| {
        let segments = || inside(archive.path().join(segment::FOLDER)).map(|it| it.path());
        [Some(archive.path().join(MANIFEST)), segments().min()]
    });
    let own = IDENTITY_FILES.into_iter().chain(memo::FILES).map(|name| folder.join(name));
    for path in own.chain(archives.flatten()) {
        // A file that cannot be read is for its reader to report.
        if let Ok(Err(other)) = fs::read(&path).map(|file| envelope::check_format(&file)) {
            let name = path.strip_prefix(folder).unwrap_or(&path).display();
            let why = format!("was left as it is: its {name} {other}");
            return Err(FolderError::Foreign(folder.to_owned(), why));
        }
    }
    Ok(())
}

fn open_store(folder: &Path, kernel: KernelId) -> Result<ObjectStore, StoreError> {
    let path = folder.join(KERNELS).join(kernel.to_string());
    let store = ObjectStore::create(&path)?;
    sweep(&path).map_err(|error| StoreError::Failed(format!("{}: {error}", path.display())))?;
    Ok(store.own())
}

/// The log is made before the identity, so a folder with an identity and no log has lost it.
fn found_folder(path: &Path, identity: &Identity) -> io::Result<IdentityFile> {
    let mut salt = Salt::default();
    getrandom::fill(&mut salt).map_err(|error| io::Error::other(error.to_string()))?;
    log::create(path, salt, &[]).map_err(io::Error::other)?;
    Ok(IdentityFile { format: envelope::VERSION, identity: identity.clone(), salt })
}

/// Makes a folder, and any above it, so that they survive a power cut.
pub(crate) fn create_durably(folder: &Path) -> io::Result<()> {
    let folder = std::path::absolute(folder)?;
    let missing = folder.ancestors().take_while(|folder| !folder.exists()).count();
    fs::create_dir_all(&folder)?;
    folder.ancestors().skip(1).take(missing).try_for_each(sync)
}

/// Makes the names in a folder durable.
pub(crate) fn sync(folder: &Path) -> io::Result<()> {
    File::open(folder)?.sync_all()
}
