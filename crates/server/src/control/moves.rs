//! Nodes that are no longer where the map says.
//!
//! A node that has moved amends its own entry. But if most of the control kernel has moved too, its
//! replicas must find each other first. So until then each tells the seeds, and hears of the others.

use std::collections::BTreeMap;

use crank_control::Map;
use crank_node::NodeId;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

/// It holds for as long as the map still gives the old address.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Move {
    /// The id in its cluster's charter.
    pub cluster: u64,
    pub node: NodeId,
    pub from: String,
    pub to: String,
}

/// The latest that was heard of each node.
#[derive(Default)]
pub struct Moves(Mutex<BTreeMap<NodeId, Move>>);

impl Moves {
    /// Takes some in, and returns all that hold.
    pub fn exchange(&self, map: &Map, heard: impl IntoIterator<Item = Move>) -> Vec<Move> {
        let mut moves = self.0.lock();
        moves.extend(heard.into_iter().filter(|it| it.holds(map)).map(|it| (it.node, it)));
        moves.retain(|_, it| it.holds(map));
        moves.values().cloned().collect()
    }

    /// Where a node is best dialled.
    pub fn address(&self, map: &Map, node: NodeId) -> Option<String> {
        let moved = self.0.lock().get(&node).filter(|it| it.holds(map)).map(|it| it.to.clone());
        moved.or_else(|| Some(map.node(node)?.profile.peer.clone()))
    }
}

impl Move {
    fn holds(&self, map: &Map) -> bool {
        self.cluster == map.charter().id
            && map.node(self.node).is_some_and(|member| member.profile.peer == self.from)
    }
}
