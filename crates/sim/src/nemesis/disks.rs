//! Faults that take from a disk what it had synced.

use crank_kernel::KernelId;
use crank_node::NodeId;
use crank_storage::segment;

use super::Nemesis;
use crate::probe::Probe;
use crate::{Death, Disk, Fault, World};

/// How many earlier copies of each disk are kept.
const COPIES_MAX: usize = 6;

impl Nemesis {
    /// Now and then takes a backup, for someone to restore by mistake.
    pub(super) fn keep_copy(&mut self, world: &World, node: NodeId) {
        let copies = self.copies.entry(node).or_default();
        let is_needed =
            [Fault::Rollback, Fault::MajorityWipe].iter().any(|it| self.faults.contains(it));
        if is_needed && (copies.is_empty() || self.chance.one_in(8)) {
            if copies.len() == COPIES_MAX {
                copies.remove(self.chance.index(COPIES_MAX));
            }
            copies.push(world.copy_disk(node));
        }
    }

    /// Restarts a node on an empty, old or damaged disk, if all its groups can bear that.
    pub(super) fn spoil_disk(&mut self, world: &mut World, fault: Fault, node: NodeId) {
        let kernels = world.kernels_of(node);
        if !kernels.iter().all(|&kernel| self.wounds.may_wound(world, kernel, node)) {
            return;
        }
        let death = self.chance.pick(&[Death::Killed, Death::PowerLoss]);
        self.take_down(world, node, death);
        let disk = match (fault, self.copies.get(&node)) {
            (Fault::Rollback, Some(copies)) if !copies.is_empty() => self.chance.pick(copies),
            (Fault::DamagedLog, _) => self.damage(world.copy_disk(node), &kernels),
            _ => Disk::default(),
        };
        world.tell(format_args!("n{node} suffers {fault}"));
        world.probes.reach_if(world.has_moved(), Probe::SpoiledAfterChange);
        world.swap_disk(node, disk);
        kernels.into_iter().for_each(|kernel| self.wounds.wound(world, kernel, node));
    }

    /// The checkpoints and history stay, and the log loses its end or is set aside whole.
    fn damage(&mut self, mut disk: Disk, kernels: &[KernelId]) -> Disk {
        if self.chance.one_in(2) {
            disk.logs.clear();
        }
        for &kernel in kernels {
            let log = disk.logs.entry(kernel).or_default();
            log.entries.truncate(self.chance.index(log.entries.len() + 1));
            log.damaged = true;
        }
        disk
    }

    /// Spoils a file under a running or a stopped node.
    pub(super) fn rot(&mut self, world: &mut World, kernel: KernelId, node: NodeId) {
        // A replica that has no peers can still rebuild its checkpoint from its history.
        let (alone, bearable) = (
            world.groups[&kernel].iter().all(|it| it.len() == 1),
            self.wounds.may_wound(world, kernel, node),
        );
        let among = |name: &str| bearable || (alone && !name.starts_with(segment::FOLDER));
        let name =
            world.machines[&node].stores[&kernel].folder().files.rot(&mut self.chance, among);
        if let Some(name) = name {
            world.tell(format_args!("n{node} k{kernel} rots: {name}"));
            self.wounds.wound(world, kernel, node);
        }
    }

    /// Wipes a majority of a group, and leaves witnesses. A group in which nobody remembers anything
    /// cannot be told from a new one, so no group is left in that state.
    pub(super) fn wipe_majority(&mut self, world: &mut World, kernel: KernelId, group: &[NodeId]) {
        // It mostly waits until there is something to lose.
        if world.has_moved() || world.judge.frontier(kernel).0 < self.chance.between(0..=160) {
            return;
        }
        let (victims, placement) = (&group[..world.shape.majority()], &world.shape.placement);
        let remembers = |kernel, node: &NodeId| {
            let log = world.machines[node].log.synced.get(&kernel);
            log.is_some_and(|log| !log.entries.is_empty()) && !self.wounds.has(kernel, *node)
        };
        let witnessed = placement.kernels().all(|kernel| {
            let mut survivors =
                placement.group(kernel).iter().filter(|node| !victims.contains(node));
            let survivor = survivors.clone().next().is_some();
            survivor && survivors.all(|node| remembers(kernel, node))
        });
        if !witnessed || !self.shut.is_empty() {
            return;
        }
        for kernel in placement.kernels() {
            let lost = placement.group(kernel).iter().filter(|node| victims.contains(node));
            if lost.count() >= world.shape.majority() {
                self.shut.insert(kernel, world.now());
            }
        }
        world.judge.expects_loss = true;
        for &node in victims {
            self.take_down(world, node, Death::PowerLoss);
            world.tell(format_args!("n{node} is wiped, with a majority"));
            world.swap_disk(node, Disk::default());
            world.kernels_of(node).into_iter().for_each(|id| self.wounds.wound(world, id, node));
        }
        if !self.chance.one_in(4) {
            for &node in &group[victims.len()..] {
                self.restore_backup(world, kernel, node);
            }
        }
    }

    /// Gives one replica an earlier copy of its data, which its peer kernels have seen it go beyond.
    fn restore_backup(&mut self, world: &mut World, kernel: KernelId, node: NodeId) {
        let remembers = |copy: &&Disk| {
            let is_whole = copy.files.get(&kernel).is_some_and(|files| files.rotten().is_empty());
            is_whole && copy.logs.get(&kernel).is_some_and(|log| !log.entries.is_empty())
        };
        let copies: Vec<_> =
            self.copies.get(&node).into_iter().flatten().filter(remembers).collect();
        if copies.is_empty() {
            return;
        }
        // Later copies hold more unfinished work.
        let age = self.chance.scale(1..=copies.len() as u64) as usize;
        let mut copy = copies[copies.len() - age].clone();
        self.take_down(world, node, Death::PowerLoss);
        let mut disk = world.copy_disk(node);
        disk.logs.extend(copy.logs.remove_entry(&kernel));
        disk.files.extend(copy.files.remove_entry(&kernel));
        world.tell(format_args!("n{node} k{kernel} is restored from a backup"));
        world.swap_disk(node, disk);
        self.wounds.wound(world, kernel, node);
    }
}
