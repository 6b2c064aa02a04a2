//! What a history can be exported from: a cluster's nodes, its shared store, or another export.

use std::io;

use bytes::Bytes;
use crank_kernel::{BatchIndex, Hash, KernelId, Time};
use crank_node::NodeId;
use crank_storage::{Inventory, SharedStore, Whereabouts};

use crate::{Endorsement, Export};

/// A leader sends its tail every five rounds of a second or more, and it may take as long to replace a leader.
const STORE_LAG_MAX_MS: u64 = 20_000;

/// The shared store stands in for one replica, under a number that no node has.
pub(crate) const STORE: NodeId = NodeId(0);

/// A cluster to export from. Every call blocks.
pub trait Origin: Sync {
    /// How many kernels it has.
    fn kernels(&self) -> u32;

    /// The nodes that hold a kernel.
    fn replicas(&self, kernel: KernelId) -> Vec<NodeId>;

    /// What [`Reader::inventory`](crank_storage::Reader::inventory) gives on a node.
    fn inventory(&self, node: NodeId, kernel: KernelId) -> io::Result<Bytes>;

    /// What [`Reader::file`](crank_storage::Reader::file) gives on a node. Having none is `NotFound`.
    fn file(&self, node: NodeId, kernel: KernelId, name: &str) -> io::Result<Bytes>;

    /// The inventory, and the node's log if it has one.
    fn holding(&self, node: NodeId, kernel: KernelId) -> io::Result<(Bytes, crank_node::Remnant)> {
        Ok((self.inventory(node, kernel)?, Default::default()))
    }

    /// Whether its kernels may run further batches while it is read.
    fn may_grow(&self) -> bool {
        false
    }

    /// Where the cluster runs, if that is known here.
    fn whereabouts(&self) -> io::Result<Option<Whereabouts>> {
        Ok(None)
    }

    /// Another way to the same cluster, for a kernel to keep, if that can be had.
    fn duplicate(&self) -> Option<Box<dyn Origin + Send>> {
        None
    }

    /// How far one kernel's history here may be behind another's while all is well, if it is only a copy.
    fn lag_max_ms(&self) -> Option<u64> {
        None
    }

    /// When a copy last had all of a kernel's history, if it says.
    fn current_at(&self, _: KernelId) -> io::Result<Option<Time>> {
        Ok(None)
    }

    /// A node's signature on [`Reader::cut_statement`](crank_storage::Reader::cut_statement), if it has a key.
    fn endorse(
        &self,
        _: NodeId,
        _: KernelId,
        _: BatchIndex,
        _cut: Hash,
    ) -> io::Result<Endorsement> {
        Err(io::ErrorKind::Unsupported.into())
    }
}

/// A cluster's shared store is an origin too, which outlasts the cluster.
impl Origin for SharedStore {
    fn kernels(&self) -> u32 {
        self.settings().kernels
    }

    fn replicas(&self, _: KernelId) -> Vec<NodeId> {
        vec![STORE]
    }

    fn whereabouts(&self) -> io::Result<Option<Whereabouts>> {
        Whereabouts::read(&self.root()).map_err(io::Error::other)
    }

    fn lag_max_ms(&self) -> Option<u64> {
        Some(STORE_LAG_MAX_MS)
    }

    fn current_at(&self, kernel: KernelId) -> io::Result<Option<Time>> {
        self.current_at(kernel).map_err(io::Error::other)
    }

    fn inventory(&self, _: NodeId, kernel: KernelId) -> io::Result<Bytes> {
        Ok(self.inventory(kernel).map_err(io::Error::other)?.encode())
    }

    fn file(&self, _: NodeId, kernel: KernelId, name: &str) -> io::Result<Bytes> {
        let file = self.kernel(kernel).get(name).map_err(io::Error::other)?;
        Ok(file.ok_or(io::ErrorKind::NotFound)?)
    }
}

/// An export gives a shorter one, which ends at a snapshot.
impl Origin for Export {
    fn kernels(&self) -> u32 {
        self.settings().kernels
    }

    fn replicas(&self, _: KernelId) -> Vec<NodeId> {
        vec![STORE]
    }

    fn whereabouts(&self) -> io::Result<Option<Whereabouts>> {
        Whereabouts::read(&*self.store).map_err(io::Error::other)
    }

    fn inventory(&self, _: NodeId, kernel: KernelId) -> io::Result<Bytes> {
        let spans = self.listing(kernel).spans().collect();
        Ok(Inventory::of_copy(self.settings().clone(), spans, self.checkpoints(kernel)).encode())
    }

    fn file(&self, _: NodeId, kernel: KernelId, name: &str) -> io::Result<Bytes> {
        let file = self.store.get(&self.listing(kernel).path(name)).map_err(io::Error::other)?;
        Ok(file.ok_or(io::ErrorKind::NotFound)?)
    }
}
