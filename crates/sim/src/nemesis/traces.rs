//! Whether a loss can be noticed at all, when a backup from before a change of members is restored beside wiped disks.
//!
//! Such a backup names an earlier group. If nothing is left to say that this group has moved on, no protocol
//! could keep it from running, so the simulator restores the backup only where something is.

use crank_kernel::KernelId;
use crank_node::{Members, NodeId, Position};

use super::Nemesis;
use crate::World;

/// What shows the loss.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Trace {
    Nothing,
    /// Only what a running replica has been told, which its restart would erase.
    InMemory,
    OnDisk,
}

impl Nemesis {
    /// The faintest trace in any group from that of a backup's `end` on. Only the `wiped` and the `restored` change.
    pub(super) fn trace_of_loss(
        &self,
        world: &World,
        (kernel, end): (KernelId, Position),
        wiped: &[NodeId],
        restored: &[NodeId],
    ) -> Trace {
        let latest = world.judge.members(kernel).since;
        let first = world.judge.members_at(kernel, end).since;
        let trace_in = |group: &Members| {
            // Beside a blank voter, a demoted member must be heard too.
            if group.since >= latest
                || is_mostly_among(&group.with_all_seats(), wiped)
                || is_mostly_among(group, wiped)
            {
                return Trace::OnDisk;
            }
            let is_spared =
                |node: &&NodeId| !restored.contains(node) && !self.wounds.has(kernel, **node);
            let witnesses = group.voters.iter().filter(is_spared);
            witnesses
                .map(|&node| self.trace_at(world, (kernel, node), group))
                .max()
                .unwrap_or(Trace::Nothing)
        };
        let groups = world.judge.named_members(kernel).filter(|group| group.since >= first);
        groups.map(trace_in).min().unwrap_or(Trace::OnDisk)
    }

    /// What one replica has to show that a group has moved on.
    fn trace_at(
        &self,
        world: &World,
        (kernel, node): (KernelId, NodeId),
        group: &Members,
    ) -> Trace {
        let machine = &world.machines[&node];
        let last = machine.log.synced.get(&kernel).and_then(|log| log.entries.last());
        let is_later =
            last.is_some_and(|it| world.judge.members_at(kernel, it.position).since > group.since);
        let runs_on = world.is_up(node) && self.drained.get(&node) != Some(&machine.boots);
        if is_later || (machine.retired.contains(&kernel) && machine.is_settled()) {
            Trace::OnDisk
        } else if runs_on
            && last.is_some()
            && world.judge.referrals.get(&(node, kernel)) > Some(&group.since)
        {
            Trace::InMemory
        } else {
            Trace::Nothing
        }
    }
}

/// Whether these nodes could have committed a batch for either set of voters.
pub(super) fn is_mostly_among(group: &Members, nodes: &[NodeId]) -> bool {
    group.halves().any(|half| 2 * half.iter().filter(|it| nodes.contains(it)).count() > half.len())
}
