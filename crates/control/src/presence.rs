//! For how long each node has been up, or down.
//!
//! Only the steward keeps this, and only in memory. A new steward starts every clock afresh, which can
//! delay healing but never hasten it.

use std::collections::BTreeMap;
use std::time::Duration;

use crank_node::{Instant, NodeId};

use crate::{Map, Survey, is_outage};

/// A node that has answered for less long may be about to go again, or be the first of many newcomers.
const STEADY: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct Presence {
    /// Whether each node is up, and since when.
    nodes: BTreeMap<NodeId, (bool, Instant)>,
    /// When a node was last seen in the map for the first time.
    grew: Instant,
    now: Instant,
    pub is_outage: bool,
}

impl Presence {
    pub fn note(&mut self, map: &Map, survey: &Survey, now: Instant) {
        (self.now, self.is_outage) = (now, is_outage(map, |node| survey.is_up(node)));
        for (node, _) in map.nodes() {
            let is_up = survey.is_up(node);
            let seen = self.nodes.entry(node).or_insert_with(|| {
                self.grew = now;
                (is_up, now)
            });
            // Grace starts when an outage ends, or the last machines to boot would all count as lost.
            if seen.0 != is_up || (!is_up && self.is_outage) {
                *seen = (is_up, now);
            }
        }
    }

    /// Whether a node can be given replicas.
    pub fn is_steady(&self, node: NodeId) -> bool {
        self.nodes.get(&node).is_some_and(|&(is_up, since)| is_up && self.now - since >= STEADY)
    }

    /// Whether a node has been down for longer than this.
    pub fn is_lost(&self, node: NodeId, grace: Duration) -> bool {
        self.nodes.get(&node).is_some_and(|&(is_up, since)| !is_up && self.now - since > grace)
    }

    /// Whether more newcomers may be on their way.
    pub fn is_growing(&self) -> bool {
        self.now - self.grew < STEADY
    }
}
