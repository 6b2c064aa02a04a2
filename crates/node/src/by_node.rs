//! A map for the few members of one group.

use smallvec::SmallVec;

use crate::NodeId;

/// Sorted by node. A group's usual peers lie inside it, since every message looks into several of these, and a node with
/// many replicas finds none of them in its cache.
#[derive(Debug)]
pub struct ByNode<T>(SmallVec<[(NodeId, T); 4]>);

impl<T> Default for ByNode<T> {
    fn default() -> Self {
        Self(SmallVec::new())
    }
}

impl<T> ByNode<T> {
    pub fn get(&self, node: NodeId) -> Option<&T> {
        self.0.iter().find(|(it, _)| *it == node).map(|(_, value)| value)
    }

    /// Returns the value that this replaces.
    pub fn insert(&mut self, node: NodeId, value: T) -> Option<T> {
        match self.0.binary_search_by_key(&node, |(it, _)| *it) {
            Ok(place) => Some(std::mem::replace(&mut self.0[place].1, value)),
            Err(place) => {
                self.0.insert(place, (node, value));
                None
            }
        }
    }

    pub fn retain(&mut self, keeps: impl Fn(NodeId) -> bool) {
        self.0.retain(|(node, _)| keeps(*node));
    }
}
