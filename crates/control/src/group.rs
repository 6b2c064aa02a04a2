//! Where one kernel's replicas should be.

use std::collections::BTreeSet;
use std::fmt;

use crank_node::NodeId;
use serde::{Deserialize, Serialize};

/// Invariant: `joining` is among `wanted`, `leaving` is not, and no list names a node twice.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Group {
    /// The nodes that should have a replica. The first leads whenever it can.
    pub wanted: Vec<NodeId>,
    /// Those of them that may not vote yet.
    pub joining: Vec<NodeId>,
    /// Nodes that keep their replica until the kernel has voted them out.
    pub leaving: Vec<NodeId>,
    /// Nodes that were voted out while the members' history had a gap. They may have the only copy of it, so
    /// they are not removed from the cluster.
    pub former: BTreeSet<NodeId>,
    /// How many replicas there should be. `wanted` follows it.
    pub size: usize,
    /// An operator has placed it, so it is moved only off nodes that are lost or draining.
    pub pinned: bool,
    /// It has been seen to run. Until then its members may not change, and from then on no blank
    /// disks may begin it again.
    pub has_run: bool,
}

impl Group {
    /// Every node that may have a replica, the preferred leader first.
    pub fn holders(&self) -> impl Iterator<Item = NodeId> + Clone {
        self.wanted.iter().chain(&self.leaving).copied()
    }

    /// Whether a node is one of them.
    pub fn holds(&self, node: NodeId) -> bool {
        self.holders().any(|holder| holder == node)
    }

    /// Whether the kernel has yet to be seen with just the wanted members.
    pub fn is_moving(&self) -> bool {
        !(self.joining.is_empty() && self.leaving.is_empty())
    }

    pub(crate) fn add(&mut self, node: NodeId) {
        assert!(!self.wanted.contains(&node), "node {node} has a replica already");
        self.leaving.retain(|&leaver| leaver != node);
        self.wanted.push(node);
        self.joining.push(node);
    }

    /// Even one that was only joining may be a voter by now, so it too must be seen to leave.
    pub(crate) fn remove(&mut self, node: NodeId) {
        self.wanted.retain(|&member| member != node);
        self.joining.retain(|&joiner| joiner != node);
        self.leaving.push(node);
    }

    /// The newcomer takes the other's seat, and with the first seat the lead.
    pub(crate) fn replace(&mut self, from: NodeId, to: NodeId) {
        let seat = self.seat(from);
        self.add(to);
        let last = self.wanted.len() - 1;
        self.wanted.swap(seat, last);
        self.remove(from);
    }

    pub(crate) fn prefer(&mut self, leader: NodeId) {
        let seat = self.seat(leader);
        self.wanted.rotate_left(seat);
    }

    pub(crate) fn settle(&mut self) {
        self.joining.clear();
        self.former.extend(self.leaving.drain(..));
    }

    fn seat(&self, node: NodeId) -> usize {
        self.wanted.iter().position(|&member| member == node).expect("it is a member")
    }
}

impl fmt::Display for Group {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (words, nodes) in [
            ("belongs on nodes", &self.wanted),
            ("; joining:", &self.joining),
            ("; leaving:", &self.leaving),
            ("; history may be left on:", &self.former.iter().copied().collect()),
        ] {
            if !nodes.is_empty() {
                let nodes: Vec<_> = nodes.iter().map(NodeId::to_string).collect();
                write!(out, "{words} {}", nodes.join(", "))?;
            }
        }
        Ok(())
    }
}
