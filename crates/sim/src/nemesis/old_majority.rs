//! Losses that no disk of the group shows.

use crank_kernel::KernelId;
use crank_node::{NodeId, Position};

use super::traces::Trace;
use super::{Move, Nemesis};
use crate::probe::Probe;
use crate::{Disk, Fault, World};

/// A loss that only a running replica is to know of. Chance hardly ever takes these steps in time.
#[derive(Clone, Copy)]
pub(super) struct Ambush {
    kernel: KernelId,
    victims: [NodeId; 2],
    keeper: NodeId,
    witness: NodeId,
    /// When the witness can be reached again.
    mended: std::time::Duration,
}

impl Nemesis {
    /// Gives every replica of a kernel an earlier copy. Only an inquiry can show what is lost.
    pub(super) fn restore_all(&mut self, world: &mut World, kernel: KernelId) {
        let (_, reached) = world.note_reach(kernel);
        if !self.shut.is_empty() || reached.0 < self.chance.between(0..=320) {
            return;
        }
        // A replica of an earlier group might have what the copies lack.
        let [group] = &world.groups[&kernel].clone()[..] else { return };
        let since = world.judge.members(kernel).since;
        let is_fit = |end: Position| (since..reached).contains(&end.index);
        let copies = group.iter().map(|&node| Some((node, self.copy_of(kernel, node, is_fit)?)));
        let Some(copies) = copies.collect::<Option<Vec<_>>>() else { return };
        world.tell(format_args!("all of k{kernel} is restored from backups"));
        world.probes.reach(Probe::OldMajorityRestored);
        world.judge.expects_loss = true;
        self.shut.insert(kernel, Some(world.now()));
        copies.into_iter().for_each(|(node, copy)| self.swap_replica(world, (kernel, node), copy));
    }

    /// Cuts a follower of three off, and moves its replica to another node.
    pub(super) fn lay_ambush(&mut self, world: &mut World, kernel: KernelId) {
        let group = world.shape.placement.group(kernel).to_vec();
        let newcomer = world.shape.node_ids().find(|it| !group.contains(it));
        let (&[victim, keeper, witness], Some(newcomer)) = (&group[..], newcomer) else { return };
        if self.ambush.is_some() || world.judge.frontier(kernel).0 < 20 {
            return;
        }
        let links = self.links(world, Fault::Partition, [witness].into());
        world.cut(&links);
        // Any longer, and it would be demoted.
        let cut_for = world.shape.timing.election * 2;
        self.agenda.add(world.now() + cut_for, Move::Mend(links));
        world.place(kernel, vec![victim, keeper, newcomer]);
        [victim, keeper, newcomer].into_iter().for_each(|node| world.inform(node));
        let (victims, mended) = ([victim, newcomer], world.now() + cut_for);
        self.ambush = Some(Ambush { kernel, victims, keeper, witness, mended });
    }

    /// Wipes two of the new members, and gives the third an old copy once it has referred the witness to them.
    pub(super) fn spring_ambush(&mut self, world: &mut World) {
        let ambush = self.ambush.filter(|_| self.raging && !world.has_lost_batches());
        let Some(Ambush { kernel, victims, keeper, witness, mended }) = ambush else { return };
        if self.wiped != victims {
            let members = world.judge.members(kernel);
            if world.now() > mended || world.least_replicas() == 1 {
                self.ambush = None;
            } else if members.is_settled() && !members.contains(witness) {
                self.wipe_together(world, &victims);
            }
            return;
        }
        let is_fit =
            |end| self.trace_of_loss(world, (kernel, end), &victims, &[keeper]) == Trace::InMemory;
        if let Some(copy) = self.copy_of(kernel, keeper, is_fit) {
            self.swap_replica(world, (kernel, keeper), copy);
            // Nobody else is to know.
            (world.known_batches, self.ambush) = (None, None);
            world.probes.reach(Probe::LossKnownOnlyInMemory);
            self.relent(world);
        }
    }

    /// The latest whole copy of a replica whose log ends so.
    fn copy_of(
        &self,
        kernel: KernelId,
        node: NodeId,
        is_fit: impl Fn(Position) -> bool,
    ) -> Option<Disk> {
        let end_of = |copy: &Disk| {
            let is_whole = copy.files.get(&kernel)?.rotten().is_empty();
            Some(copy.logs.get(&kernel)?.entries.last()?.position).filter(|_| is_whole)
        };
        self.copies.get(&node)?.iter().rfind(|copy| end_of(copy).is_some_and(&is_fit)).cloned()
    }
}
