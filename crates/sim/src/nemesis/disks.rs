//! Faults that take from a disk what it had synced.

use crank_kernel::KernelId;
use crank_node::NodeId;
use crank_storage::segment;

use super::{Move, Nemesis};
use crate::probe::Probe;
use crate::{Death, Disk, Fault, World};

/// How many earlier copies of each disk are kept.
const COPIES_MAX: usize = 6;

impl Nemesis {
    /// Now and then takes a backup, for someone to restore by mistake.
    pub(super) fn keep_copy(&mut self, world: &World, node: NodeId) {
        let copies = self.copies.entry(node).or_default();
        let is_needed = [Fault::Rollback, Fault::MajorityWipe, Fault::OldMajority]
            .iter()
            .any(|it| self.faults.contains(it));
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

    /// Starts an empty machine in the place of one that runs, if all its groups can bear that. The two take turns.
    pub(super) fn replace_living(&mut self, world: &mut World, node: NodeId) {
        let kernels = world.kernels_of(node);
        let is_bearable = kernels.iter().all(|&kernel| self.wounds.may_wound(world, kernel, node));
        if !is_bearable || !world.is_up(node) || world.has_double(node) || !self.shut.is_empty() {
            return;
        }
        world.begin_double(node);
        kernels.into_iter().for_each(|kernel| self.wounds.wound(world, kernel, node));
        let mut time = world.now();
        for _ in 0..self.chance.between(1..=8) {
            time += self.spell(world) / 2;
            self.agenda.add(time, Move::ChangePlaces(node));
        }
        time += self.spell(world);
        self.agenda.add(time, Move::EndDouble(node));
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
}
