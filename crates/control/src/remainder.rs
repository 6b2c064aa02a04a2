//! What a kernel would lack without some nodes. The list of sites and a switch both ask this.

use std::fmt;

use crank_kernel::KernelId;
use crank_node::NodeId;

use crate::Survey;

/// The nodes of a survey that would be left.
pub struct Remainder<'a> {
    survey: &'a Survey,
    gone: &'a [NodeId],
    /// Whether the standbys would be given the votes.
    is_promoted: bool,
}

/// Why a kernel could not go on as it does now.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Lack {
    /// Too few of those that are left follow its leader.
    Majority,
    /// Too few of those have the history that would be gone.
    History,
    /// Too few of those have room on their disks and in their memory.
    Room,
    /// None of those reaches enough of the others.
    Link,
    /// This node could come to lead, and lacks something that the leader was started with, under this flag.
    Setting(NodeId, String),
}

impl<'a> Remainder<'a> {
    /// The voters that are left go on.
    pub fn of_voters(survey: &'a Survey, gone: &'a [NodeId]) -> Self {
        Self { survey, gone, is_promoted: false }
    }

    /// The standbys go on.
    pub fn promoted(survey: &'a Survey, gone: &'a [NodeId]) -> Self {
        Self { survey, gone, is_promoted: true }
    }

    /// The first thing that a kernel would lack. The control kernel needs no room, and runs no actors.
    pub fn lack(&self, kernel: KernelId, is_control: bool) -> Option<Lack> {
        let Self { survey, gone, is_promoted } = *self;
        let Some(members) = survey.members.get(&kernel) else { return Some(Lack::Majority) };
        let is_heir = |node| match is_promoted {
            true => members.standbys.nodes.contains(&node),
            false => members.is_voter(node),
        };
        let are_enough = |nodes: &[NodeId]| match is_promoted {
            true => 2 * nodes.len() > members.wanted.len(),
            false => members.is_quorum(|node| nodes.contains(&node)),
        };
        let (lost, left): (Vec<_>, Vec<_>) = members.all().partition(|node| gone.contains(node));
        let heirs =
            Vec::from_iter(left.into_iter().filter(|&it| is_heir(it) && survey.votes(it, kernel)));

        let has_history = |node| survey.of(node, kernel).is_some_and(|it| it.has_history);
        let loses_history = lost.iter().any(|&node| has_history(node));
        let needs: [(Lack, &dyn Fn(NodeId) -> bool); 3] = [
            (Lack::Majority, &|_| true),
            (Lack::History, &|node| has_history(node) || !loses_history),
            (Lack::Room, &|node| is_control || !survey.short_of_room.contains(&node)),
        ];
        let mut able = heirs.clone();
        for (lack, is_met) in needs {
            able.retain(|&node| is_met(node));
            if !are_enough(&able) {
                return Some(lack);
            }
        }
        let could_lead = |&node: &NodeId| {
            let reached = able.iter().copied().filter(|&other| survey.are_linked(node, other));
            are_enough(&Vec::from_iter(reached))
        };
        if !able.iter().any(could_lead) {
            return Some(Lack::Link);
        }

        let leads = |&&node: &&NodeId| survey.of(node, kernel).is_some_and(|it| it.leads);
        let needed = survey.settings.get(lost.iter().find(leads).filter(|_| !is_control)?)?;
        heirs.into_iter().find_map(|node| {
            let has = |setting| survey.settings.get(&node).is_some_and(|it| it.contains(setting));
            Some(Lack::Setting(node, needed.iter().find(|&it| !has(it))?.flag.clone()))
        })
    }
}

/// Follows the name of a kernel.
impl fmt::Display for Lack {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Majority => write!(out, "would have no majority"),
            Self::History => write!(out, "would have too few replicas with all history"),
            Self::Room => write!(out, "would have no majority with room on disk and in memory"),
            Self::Link => {
                write!(out, "would have no majority, since a link between the others is cut")
            }
            Self::Setting(node, flag) => {
                write!(out, "could be led by node {node}, which lacks the leader's {flag}")
            }
        }
    }
}
