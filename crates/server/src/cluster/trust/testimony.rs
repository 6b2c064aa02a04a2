//! Whom to believe, when the nodes that were asked may include one that has been removed.
//!
//! A node with an old map cannot tell a member from the thief of a removed node's disk, and the thief may say
//! anything, also that everybody else was removed. Two kinds of word are safe. An issuer has the authority's
//! key, which no removal takes back. And every removal was agreed by a majority of the control kernel's
//! replicas, so any majority of them has one that knows of it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crank_control::Map;
use crank_node::NodeId;

use crate::absence::Moment;
use crate::peer::is_removed;

/// What one node has answered.
#[derive(Debug, Clone, Default)]
pub struct Statement {
    pub is_issuer: bool,
    pub clock_ms: u64,
    /// The nodes that it says were removed, beyond those that the asker knew of.
    pub removed: BTreeSet<NodeId>,
    /// When it was asked, and how long before that it had last read the map from the control kernel, if it ever has.
    pub behind: Option<(Moment, Duration)>,
}

/// The two middle ones of some clocks, which are the same one if their number is odd.
///
/// Of two clocks either may be wrong. A token has the earlier and a revocation the later, so that none is missed.
#[derive(Debug, Clone, Copy)]
pub struct Clocks {
    pub early_ms: u64,
    pub late_ms: u64,
}

/// The answers to one round of questions. Each verdict takes the map as it is by then.
#[derive(Debug, Clone)]
pub struct Testimony {
    me: NodeId,
    statements: BTreeMap<NodeId, Statement>,
}

impl Testimony {
    pub fn new(me: NodeId) -> Self {
        Self { me, statements: BTreeMap::new() }
    }

    pub fn add(&mut self, node: NodeId, statement: Statement) {
        self.statements.insert(node, statement);
    }

    /// Whether a node has answered, and is surely a member.
    pub fn believes(&self, map: &Map, node: NodeId) -> bool {
        let agrees = |other| self.statements.get(&other).is_some_and(|it| !it.accuses(node));
        let has_majority =
            || is_majority(map, |other| [self.me, node].contains(&other) || agrees(other));
        self.statements.get(&node).is_some_and(|said| {
            !is_removed(map, node) && (said.is_issuer || !self.doubts(map, node) && has_majority())
        })
    }

    /// Whether a majority of the control kernel's replicas has been believed, leaving one node out.
    pub fn confirms(&self, map: &Map, left_out: Option<NodeId>) -> bool {
        let is_dismissed = self
            .statements
            .iter()
            .any(|(&node, it)| it.accuses(self.me) && self.believes(map, node));
        !is_dismissed && self.has_quorum(map, left_out)
    }

    /// Whether a node may be spoken to. That takes less than a majority, since kernels must serve while the
    /// control plane is down: it is enough that another node has answered, and knows nothing against it.
    pub fn admits(&self, map: &Map, node: NodeId) -> bool {
        let has_witness = self.witnesses(map, node).next().is_some() || self.has_quorum(map, None);
        !is_removed(map, node) && has_witness && !self.doubts(map, node)
    }

    /// Whether one that is believed has read the map from the control kernel since a moment before the questions.
    pub fn is_current_at(&self, map: &Map, moment: Moment) -> bool {
        let has_read =
            |it: &Statement| it.behind.is_some_and(|(asked, by)| by <= asked.since(moment));
        self.statements.iter().any(|(&node, it)| has_read(it) && self.believes(map, node))
    }

    /// Whether nobody has answered.
    pub fn is_empty(&self) -> bool {
        self.statements.is_empty()
    }

    /// The time by those that are believed, and by this node's own clock.
    pub fn clocks(&self, map: &Map, own_ms: u64) -> Clocks {
        let believed = self.statements.iter().filter(|(node, _)| self.believes(map, **node));
        Clocks::of(believed.map(|(_, it)| it.clock_ms).chain([own_ms]).collect())
    }

    fn has_quorum(&self, map: &Map, left_out: Option<NodeId>) -> bool {
        is_majority(map, |node| {
            Some(node) != left_out && (node == self.me || self.believes(map, node))
        })
    }

    /// Whether some say that a node was removed, and are not outnumbered.
    fn doubts(&self, map: &Map, node: NodeId) -> bool {
        let against = self.witnesses(map, node).filter(|it| it.accuses(node)).count();
        against > 0 && 2 * against >= self.witnesses(map, node).count()
    }

    fn witnesses(&self, map: &Map, about: NodeId) -> impl Iterator<Item = &Statement> {
        let others = self.statements.iter().filter(move |(node, _)| **node != about);
        others.filter(|(node, _)| !is_removed(map, **node)).map(|(_, statement)| statement)
    }
}

impl Clocks {
    /// # Panics
    /// If there is none.
    pub fn of(mut all_ms: Vec<u64>) -> Self {
        all_ms.sort_unstable();
        Self { early_ms: all_ms[(all_ms.len() - 1) / 2], late_ms: all_ms[all_ms.len() / 2] }
    }
}

impl Statement {
    fn accuses(&self, node: NodeId) -> bool {
        self.removed.contains(&node)
    }
}

fn is_majority(map: &Map, counts: impl Fn(NodeId) -> bool) -> bool {
    let voters = map.group(map.control()).map_or(&[][..], |group| &group.wanted);
    let counted = voters.iter().filter(|&&node| !is_removed(map, node) && counts(node));
    2 * counted.count() > voters.len()
}
