//! What the nodes said when they were last asked.

use std::collections::{BTreeMap, BTreeSet};

use crank_kernel::{BatchIndex, KernelId};
use crank_node::{Members, NodeId, ReplicaState, ReplicaStatus};
use serde::{Deserialize, Serialize};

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
    /// Pairs of nodes that share a kernel, of which the first has had no answer from the second. It is empty without sites.
    pub unreached: BTreeSet<(NodeId, NodeId)>,
    /// What each node was started with, of what only a kernel's leader uses.
    pub settings: BTreeMap<NodeId, BTreeSet<Setting>>,
}

/// One thing that a node was started with.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Setting {
    /// Such as `--allow-outbound`.
    pub flag: String,
    /// One entry of its value. It is never a secret.
    pub entry: String,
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

impl Sighting {
    fn of(node: NodeId, replica: &ReplicaStatus, fetched: u64) -> Self {
        Self {
            state: replica.state,
            votes: replica.answers && replica.leader.is_some(),
            leads: replica.leader == Some(node) && replica.committed > BatchIndex(0),
            settled: replica.members.is_settled().then_some(replica.members.epoch),
            has_history: replica.answers && replica.history >= replica.checkpoint,
            // Once it answers, its batch rises with the kernel's, however its history stands.
            progress: fetched + if replica.answers { 0 } else { replica.batch.0 },
        }
    }
}

impl Survey {
    /// One that has only the replicas of the nodes that answered. `fetched` counts the files that each has had from its peers.
    pub fn of_replicas<'a>(
        answers: impl Iterator<Item = (NodeId, &'a [ReplicaStatus])>,
        fetched: impl Fn(NodeId, KernelId) -> u64,
    ) -> Self {
        let (mut survey, mut leaders) = (Self::default(), Vec::new());
        for (node, replicas) in answers {
            let sight =
                |it: &ReplicaStatus| (it.kernel, Sighting::of(node, it, fetched(node, it.kernel)));
            survey.nodes.insert(node, replicas.iter().map(sight).collect());
            leaders.extend(replicas.iter().filter(|it| it.leader == Some(node)));
        }
        // A leader that was deposed may not know it yet.
        leaders.sort_by_key(|leader| leader.term);
        survey.members = leaders.into_iter().map(|it| (it.kernel, it.members.clone())).collect();
        survey
    }

    pub(crate) fn are_linked(&self, one: NodeId, other: NodeId) -> bool {
        !self.unreached.contains(&(one, other)) && !self.unreached.contains(&(other, one))
    }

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

    /// Whether a replica lacks nothing of its own. None says that it serves while its kernel is unavailable, as one is that
    /// waits for its standbys. It is then enough to follow the leader, and to have as much history.
    pub(crate) fn is_ready(&self, node: NodeId, kernel: KernelId) -> bool {
        let members = self.members.get(&kernel).into_iter().flat_map(Members::all);
        let mut leaders = members.filter_map(|it| self.of(it, kernel)).filter(|it| it.leads);
        self.of(node, kernel).is_some_and(|it| {
            let is_level = |leader: &Sighting| {
                leader.state != ReplicaState::Serving && it.has_history >= leader.has_history
            };
            it.state == ReplicaState::Serving || (it.votes && leaders.any(is_level))
        })
    }

    pub(crate) fn votes(&self, node: NodeId, kernel: KernelId) -> bool {
        self.of(node, kernel).is_some_and(|it| it.votes)
    }

    /// Whether most of a group's wanted replicas have a history without a gap.
    pub(crate) fn has_history(&self, kernel: KernelId, group: &Group) -> bool {
        let whole = |&&node: &&NodeId| self.of(node, kernel).is_some_and(|it| it.has_history);
        group.wanted.iter().filter(whole).count() > group.wanted.len() / 2
    }

    /// How many of a group's wanted replicas are not ready.
    pub(crate) fn missing(&self, kernel: KernelId, group: &Group) -> usize {
        group.wanted.iter().filter(|&&node| !self.is_ready(node, kernel)).count()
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
