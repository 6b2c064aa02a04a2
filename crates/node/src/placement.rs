//! Where each kernel's replicas are wanted.
//!
//! This is intent, and a hint of where to ask. Who a group's members *are* is in its log, so a placement
//! that is out of date stops nothing.

use std::collections::BTreeMap;

use crank_kernel::{KernelId, Standbys};
use serde::{Deserialize, Serialize};

use crate::{Members, NodeId};

/// Where one kernel's replicas are wanted.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Wanted {
    /// Rises with every change. At 0, and only then, the members found the group if their disks are all
    /// blank. So it must stay at 0 until the group has run, and should leave 0 as soon as it has.
    pub epoch: u64,
    /// In order of preference as leader, each once. None if the kernel's place is not known.
    pub members: Vec<NodeId>,
    /// Those of them that may not vote yet.
    pub joining: Vec<NodeId>,
    /// Others, which may still vote.
    pub leaving: Vec<NodeId>,
    /// Others that are to follow without a vote.
    pub standbys: Standbys,
    /// A number for the site of each member, if there are sites.
    pub sites: BTreeMap<NodeId, usize>,
}

/// Those of a kernel's wanted members that keep its index. The first are spared, as far as every majority has another.
pub fn indexers(members: &[NodeId]) -> &[NodeId] {
    &members[members.len().saturating_sub(1) / 2..]
}

/// What is wanted for every kernel.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Placement {
    /// By kernel.
    groups: Vec<Wanted>,
    /// The kernel that keeps the cluster map, if any does.
    control: Option<KernelId>,
}

impl Placement {
    /// One for each kernel, in order.
    pub fn new(groups: Vec<Wanted>) -> Self {
        Self { groups, control: None }
    }

    /// The same, where this kernel keeps the cluster map.
    pub fn with_control(self, control: KernelId) -> Self {
        Self { control: Some(control), ..self }
    }

    pub(crate) fn is_control(&self, kernel: KernelId) -> bool {
        self.control == Some(kernel)
    }

    /// One that is leaving goes on, since its successor's index may take long to build. A standby keeps one ready for a switch.
    pub(crate) fn is_indexed_by(&self, kernel: KernelId, node: NodeId) -> bool {
        let names = |it: &Wanted| {
            indexers(&it.members).contains(&node)
                || it.leaving.contains(&node)
                || it.standbys.nodes.contains(&node)
        };
        !self.is_control(kernel) && self.wanted(kernel).is_some_and(names)
    }

    /// A new cluster's: deals out `replicas` replicas of each kernel, so that both replicas and leaders
    /// are as even over the nodes as they can be.
    ///
    /// # Panics
    /// If there are fewer nodes than replicas.
    pub fn spread(nodes: &[NodeId], kernels: u32, replicas: usize) -> Self {
        assert!((1..=nodes.len()).contains(&replicas), "each replica needs a node of its own");
        let mut seats = nodes.iter().copied().cycle();
        let mut leads = BTreeMap::<NodeId, u32>::new();
        let groups = (0..kernels).map(|_| {
            let mut members: Vec<NodeId> = seats.by_ref().take(replicas).collect();
            let idlest = (0..replicas).min_by_key(|&seat| leads.get(&members[seat]));
            members.rotate_left(idlest.unwrap_or(0));
            *leads.entry(members[0]).or_default() += 1;
            Wanted { members, ..Wanted::default() }
        });
        Self::new(groups.collect())
    }

    /// Every kernel.
    pub fn kernels(&self) -> impl ExactSizeIterator<Item = KernelId> + use<> {
        (0..self.groups.len() as u32).map(KernelId)
    }

    /// What is wanted for a kernel, if there is such a kernel.
    pub fn wanted(&self, kernel: KernelId) -> Option<&Wanted> {
        self.groups.get(kernel.0 as usize)
    }

    /// The nodes that are to hold a kernel, its preferred leader first.
    pub fn group(&self, kernel: KernelId) -> &[NodeId] {
        self.wanted(kernel).map_or(&[], |wanted| &wanted.members)
    }

    /// Whether two of a kernel's members are in one site, as all are if there are no sites.
    pub(crate) fn are_in_one_site(&self, kernel: KernelId, one: NodeId, other: NodeId) -> bool {
        self.wanted(kernel).is_none_or(|it| it.sites.get(&one) == it.sites.get(&other))
    }

    /// Whether a node is the preferred leader of a kernel that runs actors.
    pub(crate) fn is_to_lead(&self, node: NodeId) -> bool {
        self.kernels().any(|it| self.group(it).first() == Some(&node) && !self.is_control(it))
    }

    /// Whether a node is to hold no other kernel that runs actors.
    pub(crate) fn is_only_for(&self, node: NodeId, kernel: KernelId) -> bool {
        self.hosted_by(node).all(|it| it == kernel || self.is_control(it))
    }

    /// The kernels of which a node is to hold a replica.
    pub fn hosted_by(&self, node: NodeId) -> impl Iterator<Item = KernelId> {
        self.kernels().filter(move |&kernel| self.group(kernel).contains(&node))
    }

    /// Takes in what is wanted for a kernel, and says whether that was news.
    pub fn place(&mut self, kernel: KernelId, wanted: Wanted) -> bool {
        let is_older = |known: &&mut Wanted| known.epoch < wanted.epoch || known.members.is_empty();
        let known = self.groups.get_mut(kernel.0 as usize).filter(is_older);
        let is_sound =
            Members { standbys: wanted.standbys.clone(), ..Members::founders(&wanted.members) }
                .is_sound();
        known.filter(|_| is_sound).map(|known| *known = wanted).is_some()
    }
}
