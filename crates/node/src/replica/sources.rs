//! The replicas that a vouch must not give up, because the operator expects it to go on from them.

use std::collections::{BTreeMap, BTreeSet};

use crate::context::Context;
use crate::{Instant, NodeId, Wanted};

#[derive(Default)]
pub struct Sources {
    /// Those that the operator was last shown, since the kernel had a leader.
    listed: Vec<NodeId>,
    /// The number that the operator gave that list.
    id: u64,
    /// When each peer last testified to something that a vouch would keep, unless it has hung up since.
    heard: BTreeMap<NodeId, Instant>,
}

impl Sources {
    pub fn list(&mut self, id: u64, nodes: Vec<NodeId>) {
        (self.id, self.listed) = (id, nodes);
    }

    pub fn stands(&self, id: u64) -> bool {
        self.id == id && !self.listed.is_empty()
    }

    pub fn listed(&self) -> &[NodeId] {
        &self.listed
    }

    /// The kernel has a leader, so whatever the operator was shown is over.
    pub fn led(&mut self) {
        self.listed.clear();
    }

    pub fn hear(&mut self, cx: &Context, peer: NodeId) {
        self.heard.insert(peer, cx.now.steady);
    }

    pub fn lose(&mut self, peer: NodeId) {
        self.heard.remove(&peer);
    }

    /// The listed, and any holder that spoke a moment ago. That one may only have been too slow for the list.
    pub fn awaited(&self, cx: &Context, wanted: &Wanted) -> BTreeSet<NodeId> {
        let is_recent = |node: &&NodeId| {
            self.heard.get(node).is_some_and(|&at| cx.since(at) < cx.config.timing.election)
        };
        let recent = wanted.members.iter().chain(&wanted.leaving).filter(is_recent);
        recent.chain(&self.listed).copied().filter(|node| !cx.removed.contains(node)).collect()
    }
}
