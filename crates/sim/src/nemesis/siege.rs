//! A fault that does not go away.
//!
//! Healing everything hides the bugs in which a cluster waits for the one node that is missing. So
//! once it has recovered from the storm, a minority is put out of action for as long as it takes the
//! rest to finish some more work.

use std::collections::BTreeSet;

use crank_kernel::KernelId;
use crank_node::NodeId;

use super::Nemesis;
use crate::probe::Probe;
use crate::world::Room;
use crate::{Death, Fault, World};

/// The faults that can last. The first four leave nothing of a node to be seen.
const LASTING: [Fault; 8] = [
    Fault::Kill,
    Fault::PowerLoss,
    Fault::Pause,
    Fault::Partition,
    Fault::OneWay,
    Fault::PartialPartition,
    Fault::FullDisk,
    Fault::StuckArchive,
];

impl Nemesis {
    /// Puts up to a minority out of action until [`relent`](Self::relent). False if this seed has no
    /// fault that could, or no minority to spare.
    pub fn besiege(&mut self, world: &mut World) -> bool {
        let lasting: Vec<Fault> =
            LASTING.into_iter().filter(|it| self.faults.contains(it)).collect();
        let minority = world.shape.replicas() - world.shape.majority();
        self.gone.clear();
        if lasting.is_empty() || minority == 0 {
            return false;
        }
        let leader = world.leader(KernelId(0)).filter(|_| !self.chance.one_in(3));
        let others = world.shape.node_ids().filter(|&node| Some(node) != leader);
        let candidates = leader.into_iter().chain(self.chance.shuffled(others));
        let (wanted, mut victims) = (1 + self.chance.index(minority), Vec::new());
        for node in candidates {
            if victims.len() < wanted && self.can_spare(world, &victims, node) {
                victims.push(node);
            }
        }
        for &node in &victims {
            let fault = self.chance.pick(&lasting);
            world.tell(format_args!("n{node} is besieged: {fault}"));
            self.restarting.insert(node);
            self.gone.insert(node, LASTING[..4].contains(&fault));
            match fault {
                Fault::Kill => world.stop(node, Death::Killed),
                Fault::PowerLoss => world.stop(node, Death::PowerLoss),
                Fault::Pause => world.pause(node, false),
                Fault::FullDisk => world.set_room(node, Room::None),
                Fault::StuckArchive => world.machine(node).is_archive_stuck = true,
                _ => world.cut(&self.links(world, fault, BTreeSet::from([node]))),
            }
        }
        !victims.is_empty()
    }

    /// Whether nothing is to be seen of any victim, so that the others should come to restart without them.
    pub fn are_victims_gone(&self) -> bool {
        self.gone.values().all(|&is_gone| is_gone)
    }

    /// Restarts a node that is not besieged, perhaps on a spoilt disk. Beside a lone victim, any number
    /// may restart on their own disks. If those are most of a group, they must wait for the victim, so an operator
    /// does as they ask and starts an empty node in its place.
    pub fn restart_under_siege(&mut self, world: &mut World) {
        let others = world.shape.node_ids().filter(|node| !self.gone.contains_key(node));
        let mut others = self.chance.shuffled(others);
        let fault = self.chance.pick(&[Fault::Wipe, Fault::Rollback, Fault::DamagedLog]);
        let spoils = self.faults.contains(&fault) && self.chance.one_in(2);
        // Replicas that have all lost the time, and whose clocks disagree, need a third to tell it.
        let is_one = spoils || self.gone.len() > 1 || self.faults.contains(&Fault::ClockJump);
        others.truncate(if is_one { 1 } else { 1 + self.chance.index(others.len()) });
        if spoils {
            self.spoil_disk(world, fault, others[0]);
        }
        for &node in &others {
            let death = self.chance.pick(&[Death::Killed, Death::PowerLoss]);
            self.take_down(world, node, death);
        }
        world.probes.reach(Probe::RestartedUnderSiege);
        let is_needed = |victim: &NodeId| {
            let mut groups = world.shape.placement.kernels().map(|it| world.judge.members(it));
            groups.any(|it| it.contains(*victim) && it.is_quorum(|node| others.contains(&node)))
        };
        if let Some(victim) = self.gone.keys().copied().find(is_needed) {
            self.spoil_disk(world, Fault::Wipe, victim);
            self.relent(world);
        }
    }

    /// Whether each of a node's groups keeps a majority without it, the other victims, and the
    /// replicas that are yet to diverge.
    fn can_spare(&self, world: &World, victims: &[NodeId], node: NodeId) -> bool {
        world.shape.placement.kernels().all(|kernel| {
            let is_left = |&&peer: &&NodeId| {
                peer != node && !victims.contains(&peer) && !self.wounds.is_diverging(kernel, peer)
            };
            let groups = [world.shape.placement.group(kernel), &world.standbys(kernel).nodes];
            let mut own = groups.into_iter().filter(|group| group.contains(&node));
            own.all(|group| group.iter().filter(is_left).count() > group.len() / 2)
        })
    }
}
