//! Archives that keep their checkpoints in memory.

use std::collections::BTreeMap;

use bytes::Bytes;
use crank_kernel::{BatchIndex, Delta, RootSum};
use crank_node::NodeId;

pub type Records = BTreeMap<Bytes, Bytes>;

#[derive(Default)]
pub struct Checkpoints {
    /// What each node has loaded, and then sealed.
    sealed: BTreeMap<NodeId, BTreeMap<BatchIndex, Records>>,
    kept: BTreeMap<NodeId, (BatchIndex, Records)>,
}

impl Checkpoints {
    /// The node's own checkpoint, or the newest of any node if that is too old.
    pub fn load(&mut self, node: NodeId, at_least: BatchIndex) -> (BatchIndex, Records) {
        let own = self.kept.get(&node).cloned().unwrap_or_default();
        let loaded =
            if own.0 >= at_least { own } else { self.kept.values().max().unwrap().clone() };
        self.sealed.insert(node, [loaded.clone()].into());
        self.kept.insert(node, loaded.clone());
        loaded
    }

    pub fn seal(&mut self, node: NodeId, delta: Delta) {
        let (sealed, batch) = (self.sealed.entry(node).or_default(), delta.batch());
        let mut records = sealed.values().next_back().cloned().unwrap_or_default();
        for record in delta.seal(&mut RootSum::default()) {
            match record.value {
                Some(value) => records.insert(record.key, value),
                None => records.remove(&record.key),
            };
        }
        sealed.insert(batch, records);
    }

    pub fn forget(&mut self, node: NodeId) {
        self.kept.remove(&node);
    }

    pub fn keep(&mut self, node: NodeId, batch: BatchIndex) {
        self.kept.insert(node, (batch, self.sealed[&node][&batch].clone()));
    }
}
