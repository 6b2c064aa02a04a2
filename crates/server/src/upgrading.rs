//! A node's data folder in the earlier format, and how one in this format takes its place.

use std::collections::BTreeSet;
use std::fs::{self, File, TryLockError};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use crank_audit::Export;
use crank_control::Map;
use crank_kernel::{Hash, KernelId, Sandbox};
use crank_node::{NodeId, SavedLog};
use crank_storage::{
    Archive, ArchiveConfig, Claim, FolderError, Identity, KEY_FILE, ObjectStore, OnDamage,
    SharedStore, Store, format7,
};
use rayon::prelude::*;

use crate::cluster::control::{Incarnation, Latest};
use crate::custody::store_id;
use crate::privacy;

/// A node's keys, which no format changes.
const SECRETS: [&str; 2] = [KEY_FILE, "identity.pem"];

type Failure = Box<dyn std::error::Error + Send + Sync>;

/// A stopped node's data folder in the earlier format. It is only read, and no node can start on it until this is dropped.
pub struct OldFolder {
    path: PathBuf,
    node: NodeId,
    map: Map,
    own: Incarnation,
    latest: Latest,
    fingerprint: Hash,
    _lock: File,
}

impl OldFolder {
    /// Locks a folder, and reads whose it is.
    pub fn open(path: &Path) -> Result<Self, FolderError> {
        let path = path.to_owned();
        let failed = |error| FolderError::Io(path.clone(), error);
        let lock = File::open(&path).map_err(failed)?;
        lock.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => FolderError::Locked(path.clone()),
            TryLockError::Error(error) => failed(error),
        })?;
        let Some((node, map, own, latest)) = format7::read_memo(&path).map_err(failed)? else {
            let why = format!("is not in format {}, or has lost its cluster map", format7::FORMAT);
            return Err(FolderError::Foreign(path, why));
        };
        if crate::generations::is_in_recovery(&path) {
            let why = "is in the middle of a recovery; finish that with the old program first";
            return Err(FolderError::Foreign(path, why.into()));
        }
        let fingerprint = fingerprint(&path, &own).map_err(failed)?;
        Ok(Self { path, node, map, own, latest, fingerprint, _lock: lock })
    }

    /// Where it is.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Its node.
    pub fn node(&self) -> NodeId {
        self.node
    }

    /// Its copy of the cluster map.
    pub fn map(&self) -> &Map {
        &self.map
    }

    /// Changes whenever a node starts on the folder, or saves anything in it.
    pub fn fingerprint(&self) -> Hash {
        self.fingerprint
    }

    /// Where its node's peers dialled it.
    pub fn address(&self) -> &str {
        &self.own.address
    }

    /// Every address at which its node may dial a node.
    pub fn addresses_of(&self, node: NodeId) -> BTreeSet<String> {
        let listed = self.map.node(node).map(|member| member.profile.peer.clone());
        listed.into_iter().chain(self.latest.get(&node).map(|it| it.address.clone())).collect()
    }

    /// Makes a folder for the same node, with its replicas as they are in the export of a conversion.
    /// If the cluster has a shared store, `archive` takes its place, and the history goes there.
    pub fn write_successor(
        &self,
        path: &Path,
        (export, map): (&Export, &Map),
        archive: Option<&str>,
        sandbox: &Sandbox,
    ) -> Result<(), Failure> {
        let (cluster, settings) = (map.charter().to_string(), map.charter().kernel.clone());
        let claim = Claim::new(path)?;
        claim.memo().write(&(self.node, map, &self.own, &self.latest))?;
        let folder = claim.open(&Identity { cluster, node: self.node, settings })?;
        for name in SECRETS {
            match fs::read(self.path.join(name)) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                secret => crank_trust::write_secret(&path.join(name), &secret?)?,
            }
        }
        let mut shared = None;
        if let Some((first, id)) = archive.zip(store_id(map)) {
            // Tools find the store of the last generation by way of the earlier ones.
            for generation in 0..=map.generation().number {
                shared = Some(adopt_store(&crate::store_of(first, generation), id, map)?);
            }
        }

        let restore = |kernel: KernelId| {
            let summary = export.manifest(kernel, export.end(kernel).batch)?.summary;
            if !summary.members.contains(self.node) {
                return Ok(None);
            }
            let store: Arc<dyn Store> = Arc::new(folder.store(kernel)?);
            let (settings, tuning) = (export.settings().clone(), Default::default());
            let config = ArchiveConfig { kernel, settings, sandbox: sandbox.clone(), tuning };
            let mut archive = Archive::new(config, Arc::clone(&store));
            if let Some(shared) = shared.as_ref().filter(|_| kernel != map.control()) {
                archive = archive.sharing(shared.kernel(kernel));
            }
            export.restore_into(kernel, &store, archive, sandbox)?;
            Ok::<_, Failure>(Some(SavedLog::first_write(kernel, summary.moment(), summary.members)))
        };
        let writes = (0..=map.control().0).into_par_iter().map(KernelId).map(restore);
        let writes = writes.filter_map(Result::transpose).collect::<Result<Vec<_>, _>>()?;
        let (mut log, _) = folder.open_log(&[], OnDamage::Refuse)?;
        log.write(&writes)?;
        Ok(log.close()?)
    }
}

/// The start alone would not tell a folder from a snapshot that was taken while its node ran on.
fn fingerprint(folder: &Path, start: &Incarnation) -> io::Result<Hash> {
    // A log that is lost is for the old program to judge.
    let files = fs::read_dir(folder.join("log")).into_iter().flatten();
    let paths = files.map(|file| Ok(file?.path())).collect::<io::Result<BTreeSet<_>>>()?;
    paths.iter().try_fold(Hash::of(&start.boot.to_le_bytes()), |before, path| {
        Ok(Hash::of([before.0, Hash::of(&fs::read(path)?).0].as_flattened()))
    })
}

/// Whether a cluster has ever had a shared store.
pub fn has_shared_store(map: &Map) -> bool {
    store_id(map).is_some()
}

fn adopt_store(location: &str, id: &str, map: &Map) -> Result<SharedStore, Failure> {
    let store = Arc::new(ObjectStore::create(location)?);
    let is_secure = map.nodes().any(|(_, member)| member.profile.url.starts_with("https:"));
    if is_secure && !location.contains("://") {
        privacy::close_shared(location.as_ref())?;
    }
    let shared = SharedStore::new(store, map.charter().to_string(), map.charter().kernel.clone());
    shared.adopt(id)?;
    Ok(shared)
}
