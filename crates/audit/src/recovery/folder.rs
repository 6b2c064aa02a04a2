//! The data folder of a node that does not run.

use std::collections::BTreeMap;
use std::io;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use crank_kernel::KernelId;
use crank_node::{NodeId, Remnant};
use crank_storage::{Claim, Folder, Identity, Memo, OnDamage, Reader};

use crate::Origin;

/// It is locked for as long as this lives.
pub struct OfflineFolder {
    /// Whose it is.
    pub identity: Identity,
    /// Its copy of the cluster map.
    pub memo: Memo,
    replicas: BTreeMap<KernelId, (Reader, Remnant)>,
    _folder: Folder,
}

impl OfflineFolder {
    /// Nothing if no node has ever had this folder.
    pub fn open(path: &Path) -> io::Result<Option<Self>> {
        if !path.join("identity.json").exists() && !path.join("identity.copy.json").exists() {
            return Ok(None);
        }
        let claim = Claim::new(path).map_err(io::Error::other)?;
        let Some(identity) = claim.identity().cloned() else { return Ok(None) };
        let (memo, folder) = (claim.memo(), claim.open(&identity).map_err(io::Error::other)?);
        let kernels = Vec::from_iter((0..=identity.settings.kernels).map(KernelId));
        let (_, mut logs) =
            folder.open_log(&kernels, OnDamage::Refuse).map_err(io::Error::other)?;
        let mut replicas = BTreeMap::new();
        for kernel in kernels {
            let log = logs.remove(&kernel).unwrap_or_default().into_remnant();
            let store = Arc::new(folder.store(kernel).map_err(io::Error::other)?);
            replicas.insert(kernel, (Reader::new(kernel, identity.settings.clone(), store), log));
        }
        Ok(Some(Self { identity, memo, replicas, _folder: folder }))
    }
}

impl Origin for OfflineFolder {
    fn kernels(&self) -> u32 {
        self.identity.settings.kernels
    }

    fn replicas(&self, _: KernelId) -> Vec<NodeId> {
        vec![self.identity.node]
    }

    fn inventory(&self, _: NodeId, kernel: KernelId) -> io::Result<Bytes> {
        self.replicas[&kernel].0.inventory(Vec::new()).map_err(io::Error::other)
    }

    fn holding(&self, node: NodeId, kernel: KernelId) -> io::Result<(Bytes, Remnant)> {
        // A folder that does not run cannot show that it is its node's last, and not an old copy.
        let log = Remnant { is_intact: false, ..self.replicas[&kernel].1.clone() };
        Ok((self.inventory(node, kernel)?, log))
    }

    fn file(&self, _: NodeId, kernel: KernelId, name: &str) -> io::Result<Bytes> {
        let file = self.replicas[&kernel].0.file(name).map_err(io::Error::other)?;
        Ok(file.ok_or(io::ErrorKind::NotFound)?)
    }
}
