//! The node.

use std::collections::BTreeMap;

use crank_kernel::{BatchIndex, Hash, KernelId};

use crate::archive::Recorded;
use crate::{Config, Effect, Event, Instant, NodeId, Now, ReplicaStatus, SavedLog};

/// Hosts replicas. A driver loops: `handle` all that has happened, `poll` once, carry out the
/// effects, and sleep until the next event or the `deadline`.
pub struct Node {}

#[allow(unused_variables)]
impl Node {
    /// A node that has just started, with whatever logs its disk held.
    pub fn new(config: Config, logs: BTreeMap<KernelId, SavedLog>, now: Now) -> Self {
        todo!()
    }

    /// Takes note of an event.
    pub fn handle(&mut self, now: Now, event: Event) {
        todo!()
    }

    /// Acts on the events so far and on the time, and appends what is to be done.
    pub fn poll(&mut self, now: Now, effects: &mut Vec<Effect>) {
        todo!()
    }

    /// When to poll if nothing happens before.
    pub fn deadline(&self) -> Instant {
        todo!()
    }

    /// How each replica here is doing.
    pub fn status(&self) -> Vec<ReplicaStatus> {
        todo!()
    }

    /// The leader of a kernel, as last heard.
    pub fn leader(&self, kernel: KernelId) -> Option<NodeId> {
        todo!()
    }

    /// This node's own chain hash for a batch that has passed its gate, if it still has that in
    /// memory. It does for every batch since the checkpoint that it loaded, up to the last 10,000.
    pub fn hash(&self, kernel: KernelId, batch: BatchIndex) -> Option<Hash> {
        todo!()
    }

    /// The batches that have passed the gate here since the newest kept checkpoint. With the history
    /// that the archive holds by then, they make up all there is so far.
    pub fn tail(&self, kernel: KernelId) -> Vec<Recorded> {
        todo!()
    }
}
