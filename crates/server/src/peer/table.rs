//! The links to every node that there may ever be, found without a lock.

use std::sync::OnceLock;

use crank_node::NodeId;

use super::Channel;
use super::link::Link;

const PAGE: usize = 64;
/// Numbers are never used again, so this bounds how many nodes a cluster can have in its life.
const PAGES: usize = 4096;

/// By node, and then by channel.
type Page = [[Link; 2]; PAGE];

/// Pages are made when a node on them is first needed.
pub struct Table(Box<[OnceLock<Box<Page>>]>);

impl Table {
    pub fn new() -> Self {
        Self((0..PAGES).map(|_| OnceLock::new()).collect())
    }

    /// Nothing if no node can have that number.
    pub fn link(&self, node: NodeId, channel: Channel) -> Option<&Link> {
        let number = usize::try_from(node.0).ok()?;
        let page = self.0.get(number / PAGE)?;
        let page = page.get_or_init(|| Box::new(std::array::from_fn(|_| Default::default())));
        Some(&page[number % PAGE][channel as usize])
    }
}
