//! Wanting replicas elsewhere, with none of a planner's care: at any moment, whatever else is under way.

use crank_kernel::KernelId;
use crank_node::NodeId;

use super::{Move, Nemesis};
use crate::probe::Probe;
use crate::{Fault, World};

impl Nemesis {
    /// Wants another leader, another member, or another group altogether.
    pub(super) fn move_kernel(&mut self, world: &mut World, kernel: KernelId) {
        let mut group = self.chance.shuffled(world.shape.placement.group(kernel).iter().copied());
        let spare = self.chance.shuffled(world.shape.node_ids().filter(|id| !group.contains(id)));
        let size = self.chance.pick(&[1, 3, 3, 5]).min((world.shape.nodes as usize - 1) | 1);
        let leader = world.leader(kernel);
        match self.chance.index(6) {
            0 => {}
            1 => group = spare.iter().chain(&group).copied().take(group.len()).collect(),
            2 => group = group.iter().chain(&spare).copied().take(size).collect(),
            3 => group = self.chance.shuffled(world.shape.node_ids())[..size].to_vec(),
            choice => {
                let seat = group.iter().position(|&node| choice == 4 && Some(node) == leader);
                let seat = seat.unwrap_or_else(|| self.chance.index(group.len()));
                group[seat] = spare.first().copied().unwrap_or(group[seat]);
            }
        }
        // A group of one has nobody to put its clock right.
        let spoils_clocks =
            self.faults.contains(&Fault::ClockJump) || self.faults.contains(&Fault::Hibernation);
        let has_run = world.judge.frontier(kernel).0 > 0;
        if !has_run
            || (group.len() == 1 && spoils_clocks)
            || !self.wounds.try_place(world, kernel, group)
        {
            return;
        }
        self.spread_placement(world);
    }

    /// The nodes hear of it late, and some not at all.
    pub(super) fn spread_placement(&mut self, world: &World) {
        let lag = self.chance.pick(&[1, 1, 10, 100]) * world.shape.timing.heartbeat;
        for node in world.shape.node_ids() {
            if !self.chance.one_in(5) {
                self.agenda.add(world.now() + self.chance.within(lag), Move::Inform(node));
            }
        }
    }

    /// Under siege, wants one of the victims in every group, which cannot come about.
    pub fn invite_victim(&mut self, world: &mut World) -> bool {
        self.replan(world, Probe::AbandonedUnderSiege, |group, victims, _| {
            let seat = group.iter().rposition(|node| !victims.contains(node))?;
            Some((seat, *victims.iter().find(|victim| !group.contains(victim))?))
        })
    }

    /// Under siege, wants the victims' seats filled by others, where there are any.
    pub fn replace_victims(&mut self, world: &mut World) -> bool {
        let mut has_replaced = false;
        while self.replan(world, Probe::ReplacedUnderSiege, |group, victims, spare| {
            Some((group.iter().position(|node| victims.contains(node))?, *spare.first()?))
        }) {
            has_replaced = true;
        }
        has_replaced
    }

    /// The kernels that are wanted on no victim of the siege.
    pub fn unbesieged(&self, world: &World) -> Vec<KernelId> {
        let placement = &world.shape.placement;
        let is_free =
            |&kernel: &_| placement.group(kernel).iter().all(|id| !self.gone.contains_key(id));
        placement.kernels().filter(is_free).collect()
    }

    /// Fills one seat anew in each group for which `choose` names it, given the victims and the spare nodes.
    fn replan(
        &mut self,
        world: &mut World,
        probe: Probe,
        choose: impl Fn(&[NodeId], &[NodeId], &[NodeId]) -> Option<(usize, NodeId)>,
    ) -> bool {
        // One that is only half cut off may lead, out of a learner's reach.
        if !self.faults.contains(&Fault::Move) || self.gone.values().any(|&is_gone| !is_gone) {
            return false;
        }
        let victims: Vec<NodeId> = self.gone.keys().copied().collect();
        let mut has_changed = false;
        for kernel in world.shape.placement.kernels() {
            let mut group = world.shape.placement.group(kernel).to_vec();
            let is_spare = |node: &NodeId| !group.contains(node) && !victims.contains(node);
            let spare = self.chance.shuffled(world.shape.node_ids().filter(is_spare));
            let Some((seat, node)) = choose(&group, &victims, &spare) else { continue };
            group[seat] = node;
            if self.wounds.try_place(world, kernel, group) {
                world.probes.reach(probe);
                has_changed = true;
            }
        }
        world.shape.node_ids().for_each(|node| world.inform(node));
        has_changed
    }
}
