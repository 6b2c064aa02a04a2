//! Who holds a kernel's replicas.
//!
//! This is no part of a kernel's state. It rides in the batches, so that the log is the truth about it,
//! and so that a history says whose word counts for each batch.
//!
//! A group moves in three steps, each of them one batch. To replace node 3 by node 4:
//!
//! ```text
//!              wanted   voters   outgoing
//! settled      1 2 3    1 2 3
//! 1. aim       1 2 4    1 2 3               4 is a learner: it gets all, and counts for nothing
//! 2. joint     1 2 4    1 2 4    1 2 3      everything needs a majority of both
//! 3. settled   1 2 4    1 2 4
//! ```

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{BatchIndex, NodeId};

/// A group's members, from one batch until the next that names others.
///
/// The default has nobody. It stands for a group of which nothing is known, and has no majority.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Members {
    /// The batch that first named them, or 0 for the founders.
    pub since: BatchIndex,
    /// The epoch of the placement that the group has taken up.
    pub epoch: u64,
    /// That placement, in order of preference as leader.
    pub wanted: Vec<NodeId>,
    /// Those of whom a majority must agree, in rising order.
    pub voters: Vec<NodeId>,
    /// In the middle of a change, the voters from before it. A majority of these must agree too.
    pub outgoing: Vec<NodeId>,
    /// Those that the last change removed. They count for nothing, but may still hold history.
    pub former: Vec<NodeId>,
}

impl Members {
    /// A new group.
    pub fn founders(wanted: &[NodeId]) -> Self {
        Self { wanted: wanted.to_vec(), voters: sorted(wanted), ..Self::default() }
    }

    /// Whether anything is known of the group.
    pub fn is_known(&self) -> bool {
        !self.voters.is_empty()
    }

    /// Whether the voters are the wanted ones, and no change is under way.
    pub fn is_settled(&self) -> bool {
        !self.is_joint() && self.voters.len() == self.wanted.len() && self.learners().count() == 0
    }

    /// Whether there are two sets of voters.
    pub fn is_joint(&self) -> bool {
        !self.outgoing.is_empty()
    }

    /// The one set of voters, or both.
    pub fn halves(&self) -> impl Iterator<Item = &[NodeId]> + Clone {
        std::iter::once(&*self.voters).chain(self.is_joint().then_some(&*self.outgoing))
    }

    /// Whether a node is in either.
    pub fn is_voter(&self, node: NodeId) -> bool {
        self.voters.contains(&node) || self.outgoing.contains(&node)
    }

    /// Those that are wanted, and do not vote yet.
    pub fn learners(&self) -> impl Iterator<Item = NodeId> {
        self.wanted.iter().copied().filter(|&node| !self.is_voter(node))
    }

    /// Whether a node is a voter or a learner.
    pub fn contains(&self, node: NodeId) -> bool {
        self.is_voter(node) || self.wanted.contains(&node)
    }

    /// Every voter and learner, once, in order of preference as leader.
    pub fn all(&self) -> impl Iterator<Item = NodeId> {
        let leaving = self.outgoing.iter().filter(|node| !self.voters.contains(node));
        let unwanted = self.voters.iter().chain(leaving).filter(|node| !self.wanted.contains(node));
        self.wanted.iter().chain(unwanted).copied()
    }

    /// Whether those who pass a test make a majority of each set of voters.
    pub fn is_quorum(&self, counts: impl Fn(NodeId) -> bool) -> bool {
        self.halves().all(|half| half.iter().filter(|&&node| counts(node)).count() > half.len() / 2)
    }

    /// The furthest point that a majority of each set of voters has reached.
    pub fn reached<T: Ord>(&self, progress: impl Fn(NodeId) -> T) -> Option<T> {
        let by_half = self.halves().map(|half| {
            let mut points: Vec<T> = half.iter().map(|&node| progress(node)).collect();
            points.sort_unstable();
            points.into_iter().nth(half.len().saturating_sub(1) / 2)
        });
        by_half.min()?
    }

    /// Whether it could be a group's: it has voters, and no list has a node twice or one numbered 0.
    pub fn is_sound(&self) -> bool {
        let rises =
            |nodes: &[NodeId]| nodes.is_sorted_by(|a, b| a < b) && !nodes.contains(&NodeId(0));
        let is_filled = !self.voters.is_empty() && !self.wanted.is_empty();
        is_filled && self.halves().all(rises) && rises(&sorted(&self.wanted))
    }

    /// The first step, at batch `since`: take up a new placement. It drops any learner that is not in it.
    pub fn aim(&self, since: BatchIndex, epoch: u64, wanted: &[NodeId]) -> Self {
        assert!(!self.is_joint() && !wanted.is_empty());
        Self { since, epoch, wanted: wanted.to_vec(), ..self.clone() }
    }

    /// The second: the wanted vote, beside those who did.
    pub fn enter_joint(&self, since: BatchIndex) -> Self {
        assert!(!self.is_joint());
        Self { since, voters: sorted(&self.wanted), outgoing: self.voters.clone(), ..self.clone() }
    }

    /// The third: the wanted vote alone.
    pub fn leave_joint(&self, since: BatchIndex) -> Self {
        let former = self.outgoing.iter().copied().filter(|node| !self.voters.contains(node));
        Self { since, former: former.collect(), outgoing: Vec::new(), ..self.clone() }
    }
}

fn sorted(nodes: &[NodeId]) -> Vec<NodeId> {
    let mut nodes = nodes.to_vec();
    nodes.sort();
    nodes
}

/// `voters 1 2 4, outgoing 1 2 3`
impl fmt::Display for Members {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let learners: Vec<_> = self.learners().collect();
        let lists =
            [("voters", &self.voters), (", outgoing", &self.outgoing), (", learners", &learners)];
        for (name, nodes) in lists.into_iter().filter(|(_, nodes)| !nodes.is_empty()) {
            write!(out, "{name}")?;
            nodes.iter().try_for_each(|node| write!(out, " {node}"))?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Batch;

    fn nodes(numbers: &[u64]) -> Vec<NodeId> {
        numbers.iter().copied().map(NodeId).collect()
    }

    fn moving(from: &[u64], to: &[u64]) -> Members {
        Members::founders(&nodes(from)).aim(BatchIndex(5), 1, &nodes(to))
    }

    #[test]
    fn learners_count_for_nothing() {
        let members = moving(&[1, 2, 3], &[1, 4, 5]);
        assert!(!members.is_quorum(|node| [1, 4, 5].contains(&node.0)));
        assert_eq!(members.reached(|node| node.0), Some(2));
        assert!(!members.is_settled());
    }

    #[test]
    fn a_joint_group_needs_both_majorities() {
        let joint = moving(&[1, 2, 3], &[5, 4, 3]).enter_joint(BatchIndex(6));
        for (agreeing, enough) in [([1, 2, 3], false), ([3, 4, 5], false), ([2, 3, 4], true)] {
            assert_eq!(joint.is_quorum(|node| agreeing.contains(&node.0)), enough);
        }
        assert_eq!(joint.reached(|node| node.0), Some(2));
        assert_eq!(joint.reached(|node| 9 - node.0), Some(5));
        assert_eq!(joint.all().collect::<Vec<_>>(), nodes(&[5, 4, 3, 1, 2]));

        let settled = joint.leave_joint(BatchIndex(7));
        assert!(settled.is_settled() && !joint.is_settled());
        assert_eq!(settled.former, nodes(&[1, 2]));
    }

    #[test]
    fn an_unknown_group_has_no_majority() {
        assert!(!Members::default().is_quorum(|_| true));
    }

    #[test]
    fn they_are_found_without_decoding_the_batch() {
        let members = Some(moving(&[1], &[2000]));
        assert_eq!(Batch::members_in(&Batch::default().encode()), None);
        assert_eq!(Batch::members_in(&[]), None);
        let batch = Batch { members: members.clone(), ..Batch::default() };
        assert_eq!(Batch::members_in(&batch.encode()), members);
    }
}
