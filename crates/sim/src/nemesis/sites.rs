//! Standbys, switches, and the faults that last while a site is stopped.

use std::collections::BTreeSet;

use crank_kernel::{KernelId, Standbys};
use crank_node::NodeId;

use super::Nemesis;
use crate::probe::Probe;
use crate::world::Room;
use crate::{Death, World};

impl Nemesis {
    /// Gives the kernels standbys if they have none. Otherwise replaces one, or switches whether or not the last switch has ended.
    pub(super) fn switch(&mut self, world: &mut World, kernel: KernelId) {
        let kernels = Vec::from_iter(world.shape.placement.kernels());
        if kernels.iter().any(|&it| world.judge.frontier(it).0 == 0) {
            return;
        }
        if world.standbys(kernel).nodes.is_empty() {
            let max_lag_ms = self.chance.pick(&[Some(0), Some(0), Some(0), Some(200), None]);
            for kernel in kernels {
                let voters = world.shape.placement.group(kernel).to_vec();
                let mut nodes =
                    self.chance.shuffled(world.shape.site(1 - world.shape.site_of(voters[0])));
                nodes.truncate(voters.len());
                // Until it has caught up, a newcomer is a member with an empty disk.
                nodes.iter().for_each(|&node| self.wounds.wound(world, kernel, node));
                world.place_with_standbys(kernel, voters, Standbys { nodes, max_lag_ms });
            }
        } else if self.chance.one_in(3) {
            self.replace_standby(world, kernel);
        } else if kernels.iter().all(|&it| self.wounds.can_bear(it, &successors(world, it), None)) {
            for kernel in kernels {
                world
                    .probes
                    .reach_if(!world.judge.members(kernel).is_settled(), Probe::SwitchTakenBack);
                let nodes = world.shape.placement.group(kernel).to_vec();
                let standbys = Standbys { nodes, ..world.standbys(kernel) };
                world.place_with_standbys(kernel, successors(world, kernel), standbys);
            }
        }
        self.spread_placement(world);
    }

    /// Takes one of the two steps: a newcomer joins, or the one that it replaces leaves once all have caught up.
    fn replace_standby(&mut self, world: &mut World, kernel: KernelId) {
        let voters = world.shape.placement.group(kernel).to_vec();
        let mut standbys = world.standbys(kernel);
        let mut spare = None;
        if standbys.nodes.len() == voters.len() {
            let site = world.shape.site(world.shape.site_of(standbys.nodes[0]));
            spare = site.into_iter().find(|node| !standbys.nodes.contains(node));
            standbys.nodes.extend(spare);
        } else if world.is_placed(kernel) {
            standbys.nodes.remove(self.chance.index(voters.len()));
            world.probes.reach(Probe::StandbyReplaced);
        }
        if self.wounds.can_bear(kernel, &standbys.nodes, spare) {
            spare.inspect(|&node| self.wounds.wound(world, kernel, node));
            world.place_with_standbys(kernel, voters, standbys);
        }
    }

    /// Does up to three things that last until [`relent`](Self::relent), with no regard for majorities.
    pub fn leave_harm(&mut self, world: &mut World) {
        for _ in 0..self.chance.index(4) {
            let node = NodeId(self.chance.between(1..=world.shape.nodes));
            match self.chance.index(3) {
                0 => self.stop_for_good(world, &[node]),
                1 => world.set_room(node, self.chance.pick(&[Room::Short, Room::None])),
                _ => {
                    let (shape, site) = (&world.shape, world.shape.site_of(node));
                    let (here, there) = (shape.site(site), shape.site((site + 1) % shape.sites));
                    let pairs = here.iter().flat_map(|&one| there.iter().map(move |&it| (one, it)));
                    world.cut(&BTreeSet::from_iter(
                        pairs.flat_map(|(one, it)| [(one, it), (it, one)]),
                    ));
                }
            }
        }
    }

    /// They stay down until [`relent`](Self::relent).
    pub fn stop_for_good(&mut self, world: &mut World, nodes: &[NodeId]) {
        let death = self.chance.pick(&[Death::Killed, Death::PowerLoss]);
        self.restarting.extend(nodes);
        nodes.iter().for_each(|&node| world.stop(node, death));
    }
}

/// The standbys that a switch gives the votes.
fn successors(world: &World, kernel: KernelId) -> Vec<NodeId> {
    world.standbys(kernel).nodes[..world.shape.placement.group(kernel).len()].to_vec()
}
