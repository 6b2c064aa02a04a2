//! The limit on harm: the promises hold while no more than a minority of a group is wounded.

use std::collections::BTreeMap;

use crank_kernel::{BatchIndex, KernelId};
use crank_node::{NodeId, ReplicaState};

use crate::World;
use crate::probe::Probe;

/// The replicas whose disk was lost, old or damaged, or that were made to diverge, and have not yet
/// recovered from it.
#[derive(Default)]
pub(super) struct Wounds(BTreeMap<(KernelId, NodeId), Wound>);

#[derive(Default)]
struct Wound {
    /// It must get this far again: nothing later was committed with its help.
    frontier: BatchIndex,
    /// The boot in which it was told to diverge, until it has halted.
    diverging: Option<u64>,
}

impl Wounds {
    /// Whether a replica can be wounded, and a majority be left whole of every group that it was ever in.
    /// Enough old disks of a past group would take themselves for the present one.
    pub fn may_wound(&self, world: &World, kernel: KernelId, node: NodeId) -> bool {
        let mut groups = world.groups[&kernel].iter().filter(|group| group.contains(&node));
        groups.all(|group| self.can_bear(kernel, group, Some(node)))
    }

    /// Whether a majority of a group is whole, not counting `also`.
    pub fn can_bear(&self, kernel: KernelId, group: &[NodeId], also: Option<NodeId>) -> bool {
        let whole = group.iter().filter(|&&peer| Some(peer) != also && !self.has(kernel, peer));
        whole.count() > group.len() / 2
    }

    /// Wants a kernel on a group, if a majority of that is whole. A node that has two machines is not, though
    /// it had no replica to wound when the second came.
    pub fn try_place(&mut self, world: &mut World, kernel: KernelId, group: Vec<NodeId>) -> bool {
        let (doubles, others): (Vec<NodeId>, Vec<_>) =
            group.iter().partition(|&&node| world.has_double(node));
        if others.iter().filter(|&&node| !self.has(kernel, node)).count() <= group.len() / 2 {
            return false;
        }
        doubles.into_iter().for_each(|node| self.wound(world, kernel, node));
        world.place(kernel, group);
        true
    }

    pub fn has(&self, kernel: KernelId, node: NodeId) -> bool {
        self.0.contains_key(&(kernel, node))
    }

    pub fn is_diverging(&self, kernel: KernelId, node: NodeId) -> bool {
        self.0.get(&(kernel, node)).is_some_and(|wound| wound.diverging.is_some())
    }

    pub fn wound(&mut self, world: &World, kernel: KernelId, node: NodeId) {
        // After a loss the true log is no longer known, and may never be as long again.
        let frontier = (!world.has_lost_batches()).then(|| world.judge.frontier(kernel));
        self.0.entry((kernel, node)).or_default().frontier = frontier.unwrap_or_default();
    }

    pub fn diverge(&mut self, world: &World, kernel: KernelId, node: NodeId) {
        self.0.entry((kernel, node)).or_default().diverging = Some(world.machines[&node].boots);
    }

    /// Forgets the wounds that have healed.
    pub fn review(&mut self, world: &mut World) {
        let before = self.0.len();
        self.0.retain(|&(kernel, node), wound| !wound.has_healed(world, kernel, node));
        world.probes.reach_if(self.0.len() < before, Probe::WoundHealed);
    }
}

impl Wound {
    fn has_healed(&mut self, world: &World, kernel: KernelId, node: NodeId) -> bool {
        if world.has_double(node) {
            self.frontier = world.judge.frontier(kernel);
            return false;
        }
        let machine = &world.machines[&node];
        let Some(status) = world.status(node, kernel) else {
            return machine.is_settled() && machine.retired.contains(&kernel);
        };
        if status.state == ReplicaState::Halted || self.diverging != Some(machine.boots) {
            self.diverging = None;
        }
        self.diverging.is_none()
            && machine.is_settled()
            && machine.stores[&kernel].folder().files.rotten().is_empty()
            && status.state == ReplicaState::Serving
            && status.batch >= self.frontier
    }
}
