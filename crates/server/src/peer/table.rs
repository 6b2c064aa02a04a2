//! The links to every node that there may ever be, found without a lock.

use std::sync::OnceLock;

use crank_node::NodeId;

use super::Channel;
use super::link::Link;

const BASE: u64 = 64;

/// A tree with a level for each digit of a node's number, since a vouch leaves wide gaps between numbers.
/// Branches are made when they are first needed.
pub struct Table {
    /// By channel.
    links: [Link; 2],
    branches: [OnceLock<Box<Self>>; BASE as usize],
}

impl Table {
    pub fn new() -> Self {
        Self { links: Default::default(), branches: std::array::from_fn(|_| OnceLock::new()) }
    }

    pub fn link(&self, node: NodeId, channel: Channel) -> &Link {
        let (mut table, mut rest) = (self, node.0);
        while rest > 0 {
            table = table.branches[(rest % BASE) as usize].get_or_init(|| Box::new(Self::new()));
            rest /= BASE;
        }
        &table.links[channel as usize]
    }
}
