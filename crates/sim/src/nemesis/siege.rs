//! A fault that does not go away.
//!
//! Healing everything hides the bugs in which a cluster waits for the one node that is missing. So
//! once it has recovered from the storm, a minority is put out of action for as long as it takes the
//! rest to finish some more work.

use std::collections::BTreeSet;

use crank_kernel::KernelId;

use super::Nemesis;
use crate::world::Room;
use crate::{Death, Fault, World};

/// The faults that can last.
const LASTING: [Fault; 7] = [
    Fault::Kill,
    Fault::PowerLoss,
    Fault::Pause,
    Fault::Partition,
    Fault::OneWay,
    Fault::PartialPartition,
    Fault::FullDisk,
];

impl Nemesis {
    /// Puts up to a minority out of action until [`relent`](Self::relent). False if this seed has no
    /// fault that could, or no minority to spare.
    pub fn besiege(&mut self, world: &mut World) -> bool {
        let lasting: Vec<Fault> =
            LASTING.into_iter().filter(|it| self.faults.contains(it)).collect();
        let minority = world.shape.replicas() - world.shape.majority();
        // A replica that is yet to diverge would be one too many.
        if lasting.is_empty() || minority == 0 || self.wounds.any_diverging() {
            return false;
        }
        let leader = world.leader(KernelId(0)).filter(|_| !self.chance.one_in(3));
        let others = world.shape.node_ids().filter(|&node| Some(node) != leader);
        let victims = leader.into_iter().chain(self.chance.shuffled(others));
        for node in victims.take(1 + self.chance.index(minority)) {
            let fault = self.chance.pick(&lasting);
            world.tell(format_args!("n{node} is besieged: {fault}"));
            self.restarting.insert(node);
            match fault {
                Fault::Kill => world.stop(node, Death::Killed),
                Fault::PowerLoss => world.stop(node, Death::PowerLoss),
                Fault::Pause => world.pause(node, false),
                Fault::FullDisk => world.set_room(node, Room::None),
                // Streams go from leader to leader and nothing relays them, so two kernels whose
                // leaders cannot reach each other do wait for that link.
                Fault::PartialPartition if world.shape.settings.kernels > 1 => {
                    world.cut(&self.links(world, Fault::Partition, BTreeSet::from([node])));
                }
                _ => world.cut(&self.links(world, fault, BTreeSet::from([node]))),
            }
        }
        true
    }
}
