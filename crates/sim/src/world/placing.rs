//! The control plane's part: wanting replicas elsewhere, and telling the nodes, or only some of them.

use crank_kernel::{KernelId, Standbys};
use crank_node::{Event, NodeId, Remark, ReplicaState, Wanted};
use crank_storage::{Store, segment};

use super::World;
use crate::probe::Probe;

impl World {
    /// Wants a kernel's replicas on these nodes from now on. Nobody knows until [`inform`](Self::inform)ed.
    pub fn place(&mut self, kernel: KernelId, members: Vec<NodeId>) {
        self.place_with_standbys(kernel, members, Standbys::default());
    }

    /// The same, and others are to follow without a vote.
    pub fn place_with_standbys(
        &mut self,
        kernel: KernelId,
        members: Vec<NodeId>,
        standbys: Standbys,
    ) {
        let numbers: Vec<u64> = members.iter().map(|node| node.0).collect();
        self.tell(format_args!("k{kernel} is wanted on {numbers:?}"));
        let mut before = self.shape.placement.wanted(kernel).expect("it is listed").clone();
        if self.is_placed(kernel) {
            (before.joining, before.leaving) = Default::default();
        }
        let stays = |node: &&_| before.members.contains(node) && !before.joining.contains(node);
        let joining = members.iter().filter(|node| !stays(node)).copied().collect();
        let holders = before.members.iter().chain(&before.leaving);
        let leaving = holders.filter(|node| !members.contains(node)).copied().collect();
        let groups = self.groups.get_mut(&kernel).expect("there is such a kernel");
        let epoch = groups.len() as u64;
        groups.push(members.clone());
        groups.extend(Some(standbys.nodes.clone()).filter(|nodes| !nodes.is_empty()));
        let site = |node| (node, self.shape.site_of(node) as usize);
        let sites = self.shape.node_ids().filter(|_| self.shape.sites > 1).map(site).collect();
        let wanted = Wanted { epoch, members, joining, leaving, standbys, sites };
        assert!(self.shape.placement.place(kernel, wanted));
    }

    /// The standbys that are wanted for a kernel.
    pub(crate) fn standbys(&self, kernel: KernelId) -> Standbys {
        self.shape.placement.wanted(kernel).expect("there is such a kernel").standbys.clone()
    }

    /// The nodes that are to have a replica of a kernel, with a vote or without.
    pub(crate) fn holders(&self, kernel: KernelId) -> Vec<NodeId> {
        [self.shape.placement.group(kernel), &self.standbys(kernel).nodes].concat()
    }

    /// Tells a node, up or not, where every kernel is wanted.
    pub fn inform(&mut self, node: NodeId) {
        for kernel in self.shape.placement.kernels() {
            let wanted = self.shape.placement.wanted(kernel).expect("it is listed").clone();
            if self.machine(node).placement.place(kernel, wanted.clone()) {
                self.post(node, Event::Place(kernel, wanted));
            }
        }
    }

    /// The kernels of which a node was ever wanted to hold a replica.
    pub(crate) fn kernels_of(&self, node: NodeId) -> Vec<KernelId> {
        let held = self.groups.iter().filter(|(_, groups)| groups.concat().contains(&node));
        held.map(|(&kernel, _)| kernel).collect()
    }

    /// The size of the smallest group that there ever was.
    pub(crate) fn least_replicas(&self) -> usize {
        self.groups.values().flatten().map(Vec::len).min().unwrap_or(0)
    }

    /// Whether any kernel was ever wanted elsewhere.
    pub(crate) fn has_moved(&self) -> bool {
        self.groups.values().any(|groups| groups.len() > 1)
    }

    /// Whether every wanted replica serves, and knows that its group is as wanted.
    pub(crate) fn is_placed(&self, kernel: KernelId) -> bool {
        let wanted = self.shape.placement.wanted(kernel).expect("there is such a kernel");
        wanted.members.iter().chain(&wanted.standbys.nodes).all(|&node| {
            self.status(node, kernel).is_some_and(|status| {
                let is_done = status.members.epoch == wanted.epoch && status.members.is_settled();
                is_done && status.state == ReplicaState::Serving
            })
        })
    }

    /// Whether every other node is rid of a kernel's replica and history.
    pub(crate) fn is_cleared(&self, kernel: KernelId) -> bool {
        let group = self.holders(kernel);
        self.machines.values().filter(|machine| !group.contains(&machine.id)).all(|machine| {
            let history = machine.stores[&kernel].list(segment::FOLDER);
            self.status(machine.id, kernel).is_none() && history.is_ok_and(|it| it.is_empty())
        })
    }

    pub(super) fn note_move(&mut self, node: NodeId, kernel: KernelId, remark: &Remark) {
        match remark {
            Remark::Retired => {
                self.judge.retired(node, kernel);
                self.machine(node).retired.insert(kernel);
            }
            Remark::Recalled => _ = self.machine(node).retired.remove(&kernel),
            Remark::Elected(_) => {
                let is_joint = self.judge.members(kernel).is_joint();
                self.probes.reach_if(is_joint, Probe::ElectedInJointGroup);
            }
            Remark::LeftJoint(_) => {
                let is_stale = self.machines[&node].placement != self.shape.placement;
                self.probes.reach_if(is_stale, Probe::ChangedUnderStalePlacement);
            }
            _ => {}
        }
    }
}
