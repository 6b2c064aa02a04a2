//! What the nodes said when they were last asked.

use std::collections::{BTreeMap, BTreeSet};

use crank_kernel::KernelId;
use crank_node::{Members, NodeId, ReplicaState};

use crate::{Group, Map, Sites};

/// What all nodes said.
#[derive(Debug, Clone, Default)]
pub struct Survey {
    /// The nodes that answered, and their replicas.
    pub nodes: BTreeMap<NodeId, BTreeMap<KernelId, Sighting>>,
    /// Those of them whose disks are short of room.
    pub short_of_room: BTreeSet<NodeId>,
    /// Those of them that are seeds with the authority's key.
    pub issuers: BTreeSet<NodeId>,
    /// Each kernel's members, by its leader's word.
    pub members: BTreeMap<KernelId, Members>,
}

/// What one replica said.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Sighting {
    /// Whether it serves.
    pub state: ReplicaState,
    /// Whether it hears a leader and votes, as it does already while it fetches its history.
    pub votes: bool,
    /// Whether it takes itself for the leader, and has committed something.
    pub leads: bool,
    /// The epoch that it was last told of, if its kernel has just the members wanted in that.
    pub settled: Option<u64>,
    /// Whether it has a kernel, and every batch that led to its checkpoint.
    pub has_history: bool,
    /// Changes whenever a replica that does not serve yet gets further.
    pub progress: u64,
}

impl Survey {
    pub(crate) fn is_up(&self, node: NodeId) -> bool {
        self.nodes.contains_key(&node)
    }

    pub(crate) fn of(&self, node: NodeId, kernel: KernelId) -> Option<&Sighting> {
        self.nodes.get(&node)?.get(&kernel)
    }

    /// What a kernel's leader said. Without a leader, its members cannot change.
    pub(crate) fn leader(&self, map: &Map, kernel: KernelId) -> Option<&Sighting> {
        let holders = map.group(kernel)?.holders();
        holders.filter_map(|node| self.of(node, kernel)).find(|sighting| sighting.leads)
    }

    pub(crate) fn serves(&self, node: NodeId, kernel: KernelId) -> bool {
        self.of(node, kernel).is_some_and(|it| it.state == ReplicaState::Serving)
    }

    pub(crate) fn votes(&self, node: NodeId, kernel: KernelId) -> bool {
        self.of(node, kernel).is_some_and(|it| it.votes)
    }

    /// Whether most of a group's wanted replicas have a history without a gap.
    pub(crate) fn has_history(&self, kernel: KernelId, group: &Group) -> bool {
        let whole = |&&node: &&NodeId| self.of(node, kernel).is_some_and(|it| it.has_history);
        group.wanted.iter().filter(whole).count() > group.wanted.len() / 2
    }

    /// How many of a kernel's wanted replicas do not serve.
    pub(crate) fn missing(&self, map: &Map, kernel: KernelId) -> usize {
        let wanted = map.group(kernel).into_iter().flat_map(|group| &group.wanted);
        wanted.filter(|&&node| !self.serves(node, kernel)).count()
    }
}

/// Whether so many nodes are down that they probably share one cause, and will come back together.
/// Those that were healed around long ago do not count, nor those of a site that was declared lost.
pub fn is_outage(map: &Map, is_up: impl Fn(NodeId) -> bool) -> bool {
    let holders: BTreeSet<_> = map.groups().flat_map(|(_, group)| group.wanted.clone()).collect();
    let sites = Sites::of(map);
    let down = holders.into_iter().filter(|&node| !is_up(node) && !sites.has_lost(node)).count();
    let up = map.nodes().filter(|&(node, _)| is_up(node)).count();
    down > 1 && down * 100 > (up + down) * usize::from(map.policy().outage_percent)
}
