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
//!
//! A voter that is away is demoted through a joint step too, and promoted through another when it is back.
//! It keeps its *seat* meanwhile, so to placements and auditors the group has not changed:
//!
//! ```text
//!              wanted   voters   outgoing   demoted
//! joint        1 2 3    1 2      1 2 3      3
//! settled      1 2 3    1 2                 3
//! joint        1 2 3    1 2 3    1 2        3
//! ```
//!
//! *Standbys* are sent everything and count in no majority, like learners that stay so. To switch to their site is a move
//! whose aim has the wanted and the standbys change places.

use std::fmt;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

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
    /// One that has a voter's seat, but no vote for as long as it is away. Every joint step
    /// into or out of that state names it too, also one of a move that takes its seat.
    pub demoted: Option<NodeId>,
    /// Those that the placement keeps without a vote.
    pub standbys: Standbys,
}

/// The replicas of a group in a second site.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Standbys {
    /// None of them is wanted as a voter.
    pub nodes: Vec<NodeId>,
    /// A leader releases no batch that is this much later than the first which most of them lack.
    pub max_lag_ms: Option<u32>,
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

    /// Whether the wanted have the seats, and no change is under way.
    pub fn is_settled(&self) -> bool {
        let seats = self.voters.len() + self.seated_without_vote().as_slice().len();
        !self.is_joint() && seats == self.wanted.len() && self.learners().count() == 0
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

    /// The voters and any that is demoted, in rising order.
    pub fn seats(&self) -> Vec<NodeId> {
        sorted(&[&self.voters[..], self.seated_without_vote().as_slice()].concat())
    }

    /// The demoted member, unless this is the joint step that promotes or replaces it.
    fn seated_without_vote(&self) -> Option<NodeId> {
        self.demoted.filter(|node| !self.is_joint() || self.outgoing.contains(node))
    }

    /// Those that are wanted, and have no seat yet.
    pub fn learners(&self) -> impl Iterator<Item = NodeId> {
        self.wanted.iter().copied().filter(|&it| !self.is_voter(it) && self.demoted != Some(it))
    }

    /// Whether a switch has yet to take its joint step, so that those which are to become standbys still have the votes.
    pub fn is_switching(&self) -> bool {
        self.voters.iter().any(|voter| self.standbys.nodes.contains(voter))
    }

    /// How many of the [bounded standbys](Self::bounded_standbys) must have saved a batch. Any will do, since a promotion
    /// hears all that are left. So one that is still catching up beside the one it replaces does not raise the number.
    pub fn standbys_needed(&self) -> usize {
        let standbys = self.bounded_standbys().map_or(0, |(nodes, _)| nodes.len());
        standbys.min(self.wanted.len()) / 2 + 1
    }

    /// The members in the site that has no votes, and the bound on their lag, if there is one.
    pub fn bounded_standbys(&self) -> Option<(&[NodeId], u32)> {
        let nodes = if self.is_switching() { &self.wanted } else { &self.standbys.nodes };
        Some((&**nodes, self.standbys.max_lag_ms?)).filter(|_| !nodes.is_empty())
    }

    /// Whether a node is a voter, a learner, a standby or demoted.
    pub fn contains(&self, node: NodeId) -> bool {
        self.is_voter(node)
            || self.wanted.contains(&node)
            || self.demoted == Some(node)
            || self.standbys.nodes.contains(&node)
    }

    /// Each of those, once, in order of preference as leader.
    pub fn all(&self) -> impl Iterator<Item = NodeId> {
        let leaving = self.outgoing.iter().filter(|node| !self.voters.contains(node));
        let demoted = self.demoted.iter().filter(|&&node| !self.is_voter(node));
        let seated = self.voters.iter().chain(leaving).chain(demoted);
        let standbys = self
            .standbys
            .nodes
            .iter()
            .filter(|&&it| !self.is_voter(it) && self.demoted != Some(it));
        self.wanted
            .iter()
            .chain(seated.filter(|node| !self.wanted.contains(node)))
            .chain(standbys)
            .copied()
    }

    /// Whether those who pass a test make a majority of each set of voters.
    pub fn is_quorum(&self, counts: impl Fn(NodeId) -> bool) -> bool {
        self.halves().all(|half| half.iter().filter(|&&node| counts(node)).count() > half.len() / 2)
    }

    /// The same, as if nobody were demoted. That takes just as many, and is how signatures are counted.
    pub fn is_majority_of_seats(&self, counts: impl Fn(NodeId) -> bool) -> bool {
        self.with_all_seats().is_quorum(counts)
    }

    /// The group as it would be if nobody were demoted.
    pub fn with_all_seats(&self) -> Self {
        let absent = self.demoted.filter(|_| self.seated_without_vote().is_none());
        let outgoing = sorted(&[&self.outgoing[..], absent.as_slice()].concat());
        Self { voters: self.seats(), outgoing, demoted: None, ..self.clone() }
    }

    /// The furthest point that a majority of each set of voters has reached.
    pub fn reached<T: Ord>(&self, progress: impl Fn(NodeId) -> T) -> Option<T> {
        let by_half = self.halves().map(|half| {
            let mut points: SmallVec<[T; 5]> = half.iter().map(|&node| progress(node)).collect();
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
        is_filled
            && self.halves().all(rises)
            && rises(&sorted(&[&self.wanted[..], &self.standbys.nodes].concat()))
            && rises(&self.seats())
    }

    /// The first step, at batch `since`: take up a new placement. It drops any learner that is not in it.
    pub fn aim(&self, since: BatchIndex, epoch: u64, wanted: &[NodeId]) -> Self {
        assert!(!self.is_joint() && !wanted.is_empty());
        Self { since, epoch, wanted: wanted.to_vec(), ..self.clone() }
    }

    /// The second: the wanted vote, beside those who did.
    pub fn enter_joint(&self, since: BatchIndex) -> Self {
        self.joint(since, sorted(&self.wanted), self.demoted)
    }

    /// The third: the wanted vote alone.
    pub fn leave_joint(&self, since: BatchIndex) -> Self {
        Self { since, outgoing: Vec::new(), demoted: self.seated_without_vote(), ..self.clone() }
    }

    /// Whether a majority takes as many without one of the voters: two of two as of three, and three of four as of five.
    pub fn can_demote(&self) -> bool {
        self.demoted.is_none() && self.voters.len() > 1 && self.voters.len() % 2 == 1
    }

    /// The joint step that takes a voter's vote away.
    pub fn demote(&self, since: BatchIndex, voter: NodeId) -> Self {
        assert!(self.can_demote() && self.voters.contains(&voter));
        let others = self.voters.iter().copied().filter(|&node| node != voter);
        self.joint(since, others.collect(), Some(voter))
    }

    /// The joint step that gives it back.
    pub fn promote(&self, since: BatchIndex) -> Self {
        self.joint(since, self.seats(), self.demoted)
    }

    fn joint(&self, since: BatchIndex, voters: Vec<NodeId>, demoted: Option<NodeId>) -> Self {
        assert!(!self.is_joint());
        let mut next =
            Self { since, voters, outgoing: self.voters.clone(), demoted, ..self.clone() };
        let seats = next.seats();
        if seats != self.seats() {
            next.former = self.seats().into_iter().filter(|it| !seats.contains(it)).collect();
        }
        next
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
        let lists = [
            ("voters", &self.voters[..]),
            (", outgoing", &self.outgoing),
            (", learners", &learners),
            (", demoted", self.demoted.as_slice()),
            (", standbys", &self.standbys.nodes),
        ];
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
    fn a_demoted_voter_keeps_its_seat_until_a_move_takes_it() {
        let (founders, since) = (Members::founders(&nodes(&[1, 2, 3])), BatchIndex(0));
        let without = founders.demote(since, NodeId(3)).leave_joint(since);
        assert!(without.is_settled() && without.is_sound() && !without.can_demote());
        assert!(!without.is_quorum(|node| node.0 > 1));
        assert!(without.is_majority_of_seats(|node| node.0 > 1));
        assert_eq!(without.promote(since).leave_joint(since), founders);

        let aiming = without.aim(since, 1, &nodes(&[1, 2, 4]));
        assert_eq!(aiming.all().collect::<Vec<_>>(), nodes(&[1, 2, 4, 3]));
        let joint = aiming.enter_joint(since);
        assert_eq!(joint.with_all_seats().to_string(), "voters 1 2 4, outgoing 1 2 3");
        let moved = joint.leave_joint(since);
        assert!(moved.is_settled() && !moved.contains(NodeId(3)) && moved.former == nodes(&[3]));
    }

    #[test]
    fn the_lag_of_the_site_without_votes_is_bounded_at_every_step_of_a_switch() {
        let with = |members, standbys| Members {
            standbys: Standbys { nodes: nodes(standbys), max_lag_ms: Some(0) },
            ..members
        };
        let before = with(Members::founders(&nodes(&[1, 2, 3])), &[4, 5, 6]);
        assert!(before.is_settled() && before.is_sound() && !before.is_quorum(|node| node.0 > 2));
        let aiming = with(moving(&[1, 2, 3], &[4, 5, 6]), &[1, 2, 3]);
        let joint = aiming.enter_joint(BatchIndex(6));
        let after = joint.leave_joint(BatchIndex(7));
        let steps = [&before, &aiming, &joint, &after];
        assert_eq!(steps.map(|it| it.bounded_standbys().unwrap().0[0].0), [4, 4, 1, 1]);
        assert!(steps.iter().all(|it| it.all().count() == 6) && after.is_settled());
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
