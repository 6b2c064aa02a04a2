//! The loss of most of a group's disks, and what an operator does about it.

use crank_kernel::KernelId;
use crank_node::{Members, NodeId};

use super::Nemesis;
use super::traces::{Trace, is_mostly_among};
use crate::probe::Probe;
use crate::{Death, Disk, World};

impl Nemesis {
    /// Wipes a majority of a group, and leaves witnesses. A group in which nobody remembers anything
    /// cannot be told from a new one, so no group is left in that state.
    pub(super) fn wipe_majority(&mut self, world: &mut World, kernel: KernelId) {
        // It mostly waits until there is something to lose.
        if world.judge.frontier(kernel).0 < self.chance.between(0..=160) {
            return;
        }
        let halves: Vec<_> = world.judge.members(kernel).halves().collect();
        let group = self.chance.pick(&halves).to_vec();
        let group = self.chance.shuffled(group);
        let (victims, others) = group.split_at(group.len() / 2 + 1);
        // One old copy of a group of one would take itself for the group.
        if self.wipe_together(world, victims)
            && !self.chance.one_in(4)
            && world.least_replicas() > 1
        {
            let restore = |&node| self.restore_backup(world, (kernel, node), victims, others);
            if others.iter().map(restore).min() == Some(Trace::InMemory) {
                world.probes.reach(Probe::LossKnownOnlyInMemory);
                self.relent(world);
            }
        }
    }

    /// Says whether it has, which takes witnesses in every group.
    pub(super) fn wipe_together(&mut self, world: &mut World, victims: &[NodeId]) -> bool {
        let remembers = |kernel, node: &NodeId| {
            let log = world.machines[node].log.synced.get(&kernel);
            log.is_some_and(|log| !log.entries.is_empty()) && !self.wounds.has(kernel, *node)
        };
        let witnessed = world.shape.placement.kernels().all(|kernel| {
            world.judge.possible_members(kernel).flat_map(Members::halves).all(|half| {
                let mut survivors = half.iter().filter(|node| !victims.contains(node));
                survivors.clone().next().is_some() && survivors.all(|node| remembers(kernel, node))
            })
        });
        if !witnessed || !self.shut.is_empty() {
            return false;
        }
        for kernel in world.shape.placement.kernels() {
            // A demoted member's disk counts again once it is promoted.
            let is_hurt = |it: &Members| !it.is_majority_of_seats(|node| !victims.contains(&node));
            if world.judge.possible_members(kernel).any(is_hurt) {
                let is_sure =
                    world.judge.possible_members(kernel).all(|it| is_mostly_among(it, victims));
                self.shut.insert(kernel, is_sure.then_some(world.now()));
            }
        }
        (world.judge.expects_loss, self.wiped) = (true, victims.to_vec());
        world.probes.reach_if(world.has_moved(), Probe::MajorityWipedAfterMove);
        for &node in victims {
            self.take_down(world, node, Death::PowerLoss);
            world.tell(format_args!("n{node} is wiped, with a majority"));
            world.swap_disk(node, Disk::default());
            // A node with an empty disk is given the map.
            world.inform(node);
            world.kernels_of(node).into_iter().for_each(|id| self.wounds.wound(world, id, node));
        }
        true
    }

    /// Gives one replica an earlier copy of its data, which its peer kernels have seen it go beyond.
    fn restore_backup(
        &mut self,
        world: &mut World,
        (kernel, node): (KernelId, NodeId),
        wiped: &[NodeId],
        restored: &[NodeId],
    ) -> Trace {
        let usable = self.copies.get(&node).into_iter().flatten().filter_map(|copy| {
            let is_whole = copy.files.get(&kernel)?.rotten().is_empty();
            let end = copy.logs.get(&kernel)?.entries.last()?.position;
            let trace = self.trace_of_loss(world, (kernel, end), wiped, restored);
            (is_whole && trace != Trace::Nothing).then_some((copy, end, trace))
        });
        let copies: Vec<_> = usable.collect();
        if copies.is_empty() {
            return Trace::OnDisk;
        }
        // Later copies hold more unfinished work.
        let age = self.chance.scale(1..=copies.len() as u64) as usize;
        let (copy, end, trace) = copies[copies.len() - age];
        let is_early = end.index < world.judge.members(kernel).since;
        world.probes.reach_if(is_early, Probe::RestoredFromBeforeChange);
        world.tell(format_args!("n{node} k{kernel} is restored from a backup"));
        self.swap_replica(world, (kernel, node), copy.clone());
        trace
    }

    pub(super) fn swap_replica(
        &mut self,
        world: &mut World,
        (kernel, node): (KernelId, NodeId),
        from: Disk,
    ) {
        self.take_down(world, node, Death::PowerLoss);
        let (mut disk, Disk { logs, files, .. }) = (world.copy_disk(node), from);
        disk.logs.remove(&kernel);
        disk.files.remove(&kernel);
        disk.logs.extend(logs.into_iter().filter(|(id, _)| *id == kernel));
        disk.files.extend(files.into_iter().filter(|(id, _)| *id == kernel));
        world.swap_disk(node, disk);
        self.wounds.wound(world, kernel, node);
    }
}
