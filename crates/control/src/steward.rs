//! Deciding what moves. The control kernel's leader does this after every survey.
//!
//! A move costs its kernel a checkpoint and a history over the network, so moves are rationed: one for a
//! kernel, one into a node, and so many in the cluster. The kernels that miss most replicas go first,
//! and evening out gets what is left. A move that is overdue holds up no other. The replicas of a lost site
//! wait only for a node that is free to take them, and so do the standbys of a kernel that lacks most of its own.
//!
//! A kernel's standbys are a second group, and go through the same steps as its voters.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crank_kernel::KernelId;
use crank_node::{Instant, NodeId, ReplicaState};

use crate::founding::control_size;
use crate::layout::Layout;
use crate::presence::Presence;
use crate::role::Role;
use crate::{Fact, Group, Map, Member, Standing, Survey, balance};

/// A replica that halts again this soon after its repair is left for an operator to look at meanwhile.
const REPAIR_PAUSE: Duration = Duration::from_secs(3600);

/// Remembers only what it can do without: a new one needs no handover.
#[derive(Default)]
pub struct Steward {
    presence: Presence,
    repaired: BTreeMap<(NodeId, KernelId), Instant>,
}

/// What is to be done after one survey.
#[derive(Debug, Default)]
pub struct Decisions {
    /// Changes to the map that was decided on, and to no later one.
    pub facts: Vec<Fact>,
    /// Halted replicas to rebuild where they are.
    pub repairs: Vec<(NodeId, KernelId)>,
}

impl Steward {
    /// Takes in a survey, and says what should change.
    pub fn decide(&mut self, map: &Map, survey: &Survey, now: Instant) -> Decisions {
        self.presence.note(map, survey, now);
        let [mut voters, mut standbys] = Role::BOTH.map(|role| self.layout(map, role));
        let control_size = control_size(map.active(), voters.sites());
        voters.edit(map.control(), |group| group.size = control_size);

        let mut led: Vec<_> =
            voters.groups().filter(|&it| survey.leader(map, it).is_some()).collect();
        for kernel in led.extract_if(.., |it| map.epoch(*it) == 0) {
            voters.edit(kernel, |group| group.has_run = true);
        }
        let with_standbys = admit_standbys(map, &mut standbys, &led);
        let mut budget = map.policy().moves_max(map.active());
        let mut drafts = [(&mut voters, led.clone()), (&mut standbys, with_standbys)];
        for (layout, kernels) in &mut drafts {
            let missing = |it| survey.missing(it, layout.group(it));
            kernels.sort_by_cached_key(|&it| (it != map.control(), Reverse(missing(it))));
            budget = budget.saturating_sub(self.settle(map, survey, layout, kernels));
        }
        for (layout, kernels) in &mut drafts {
            for &kernel in &*kernels {
                let may_move = budget > 0 || is_urgent(survey, layout, kernel);
                if may_move && self.mend(map, survey, layout, kernel) {
                    budget = budget.saturating_sub(1);
                }
            }
        }
        if map.policy().balance && !self.presence.is_outage && !self.presence.is_growing() {
            for (layout, kernels) in drafts {
                let is_whole = |&it: &KernelId| survey.missing(it, layout.group(it)) == 0;
                let whole = BTreeSet::from_iter(kernels.into_iter().filter(is_whole));
                if balance::even_out(layout, |it| whole.contains(&it), budget) {
                    break;
                }
            }
        }
        led.iter().for_each(|&kernel| voters.order_by_site(kernel));
        let removals: Vec<_> = removals(map, &voters).collect();
        let facts = voters.changes().chain(standbys.changes()).chain(removals).collect();
        Decisions { facts, repairs: self.repairs(map, survey, now) }
    }

    fn layout<'a>(&self, map: &'a Map, role: Role) -> Layout<'a> {
        let overdue = role.groups(map).filter(|&(it, _)| self.presence.is_overdue(it, role));
        let slow: BTreeSet<_> = overdue.flat_map(|(_, group)| group.joining.clone()).collect();
        Layout::new(map, role, |node| {
            self.presence.is_steady(node) && self.presence.has_room(node) && !slow.contains(&node)
        })
    }

    /// Ends the moves that are over, and counts those that go on.
    fn settle(
        &self,
        map: &Map,
        survey: &Survey,
        layout: &mut Layout,
        kernels: &[KernelId],
    ) -> usize {
        let mut moves = 0;
        for &kernel in kernels {
            let (group, epoch) = (layout.group(kernel), map.epoch(kernel));
            let is_over = match layout.role() {
                Role::Voter => {
                    survey.leader(map, kernel).is_some_and(|it| it.settled == Some(epoch))
                }
                // No step in the kernel's log says that a standby has caught up.
                Role::Standby => {
                    survey.members.get(&kernel).is_some_and(|it| it.epoch == epoch)
                        && group.joining.iter().all(|&node| survey.is_ready(node, kernel))
                }
            };
            if is_over {
                layout.edit(kernel, Group::settle);
            } else if group.is_moving()
                && group.joining.iter().all(|&node| survey.is_up(node))
                && !self.presence.is_overdue(kernel, layout.role())
            {
                // Only a move that can make progress counts, or a few stuck ones would stop all healing.
                moves += 1;
            }
            if layout.role() == Role::Voter && !layout.group(kernel).is_moving() {
                layout.edit(kernel, |group| note_former(map, survey, kernel, group));
            }
        }
        moves
    }

    /// Takes a kernel off a node where it cannot stay, or nearer to its size. Whether it did.
    fn mend(&self, map: &Map, survey: &Survey, layout: &mut Layout, kernel: KernelId) -> bool {
        let before = layout.group(kernel).clone();
        if !self.mend_one(map, survey, layout, kernel, &before) {
            return false;
        }
        // Two of four replicas in one site would stop with it, so among sites a kernel takes its new size in one move.
        let is_resizing = before.wanted.len() != layout.group(kernel).wanted.len();
        while is_resizing && layout.group(kernel).wanted.len() != before.size {
            if !layout.sites().can_spread(before.size) {
                break;
            }
            if !self.mend_one(map, survey, layout, kernel, &before) {
                layout.edit(kernel, |group| *group = before);
                return false;
            }
        }
        true
    }

    /// Changes one replica of a group that was as given when this round began.
    fn mend_one(
        &self,
        map: &Map,
        survey: &Survey,
        layout: &mut Layout,
        kernel: KernelId,
        before: &Group,
    ) -> bool {
        let (group, is_moving) = (layout.group(kernel), before.is_moving());
        let has_hung =
            |node| before.joining.contains(&node) && self.presence.has_hung(kernel, node);
        let must_go = |node| {
            self.presence.is_lost(node)
                || layout.is_surplus(kernel, node)
                || map.node(node).is_none_or(|it| it.standing != Standing::Active)
                || (group.joining.contains(&node) && survey.short_of_room.contains(&node))
                || has_hung(node)
        };
        // A move is seen through before the next, unless it is the move itself that may never end.
        let is_awaited = is_moving && !self.presence.is_overdue(kernel, layout.role());
        let mut candidates = if is_awaited { &group.joining } else { &group.wanted }.clone();
        let is_shrinking = group.wanted.len() > group.size && !is_moving;
        candidates.retain(|&node| must_go(node) || !is_moving);
        candidates.sort_by_cached_key(|&node| {
            let (is_down, is_idle) = (!survey.is_up(node), !survey.is_ready(node, kernel));
            // The smaller group needs a majority of its own, so those that cannot vote go first.
            let is_useless = (is_shrinking && is_down, is_shrinking && is_idle);
            let is_unsteady = !self.presence.is_steady(node);
            let urgency = (must_go(node), self.presence.is_lost(node), is_down, is_unsteady);
            (
                layout.is_surplus(kernel, node),
                is_useless,
                urgency,
                layout.present_home(kernel, node),
            )
        });
        let home = |instead_of| layout.best_home(kernel, instead_of).filter(|it| !it.is_busy);
        // One whose site has no other node must not hold up the rest.
        let replacement =
            candidates.iter().rev().filter(|&&node| must_go(node)).find_map(|&node| {
                let home =
                    if has_hung(node) { layout.next_home(kernel, node) } else { home(Some(node)) };
                Some((node, home?.node))
            });
        let addition = || home(None).filter(|_| group.wanted.len() < group.size && !is_moving);
        let can_spare =
            |&node: &NodeId| layout.sites().rank(node).is_none() || layout.is_surplus(kernel, node);
        let worst = candidates.last().copied().filter(can_spare);
        if let Some(worst) = worst.filter(|_| group.wanted.len() > group.size) {
            layout.edit(kernel, |group| group.remove(worst));
        } else if let Some((from, to)) = replacement {
            layout.edit(kernel, |group| group.replace(from, to));
        } else if let Some(home) = addition() {
            layout.edit(kernel, |group| group.add(home.node));
        } else {
            return false;
        }
        true
    }

    /// Only a replica whose peers all serve is repaired: with more amiss, the cause may not be its own.
    fn repairs(&mut self, map: &Map, survey: &Survey, now: Instant) -> Vec<(NodeId, KernelId)> {
        self.repaired.retain(|_, at| now - *at < REPAIR_PAUSE);
        let mut repairs = Vec::new();
        let groups = Role::BOTH.into_iter().flat_map(|role| role.groups(map));
        for (kernel, group) in groups.filter(|_| map.policy().repair_halted) {
            for &node in &group.wanted {
                if survey.of(node, kernel).is_some_and(|it| it.state == ReplicaState::Halted)
                    && survey.missing(kernel, &group) == 1
                    && !self.repaired.contains_key(&(node, kernel))
                {
                    self.repaired.insert((node, kernel), now);
                    repairs.push((node, kernel));
                }
            }
        }
        repairs
    }
}

/// Drops the standbys that are outside the site for standbys, and gives the kernels that are to have any now. One that
/// may still have a voter there waits, since the bound on the lag tells the two sites apart by who votes.
fn admit_standbys(map: &Map, layout: &mut Layout, led: &[KernelId]) -> Vec<KernelId> {
    let mut kernels = Vec::new();
    for &kernel in led {
        let (sites, mut group) = (layout.sites(), layout.group(kernel).clone());
        let is_there = |node| sites.takes(Role::Standby, node);
        if sites.have_standbys() && !Role::Voter.group(map, kernel).holders().any(is_there) {
            kernels.push(kernel);
        }
        // A node that was removed is in no site, and is replaced like a dead one.
        let may_stay = |&node: &NodeId| is_there(node) || sites.rank(node).is_none();
        for nodes in [&mut group.wanted, &mut group.joining, &mut group.leaving] {
            nodes.retain(|node| sites.have_standbys() && may_stay(node));
        }
        layout.edit(kernel, |it| *it = group);
    }
    kernels
}

/// Whether a group is mended outside the ration.
fn is_urgent(survey: &Survey, layout: &Layout, kernel: KernelId) -> bool {
    let group = layout.group(kernel);
    match layout.role() {
        Role::Voter => group.holders().any(|node| layout.sites().has_lost(node)),
        Role::Standby => 2 * (group.wanted.len() - survey.missing(kernel, group)) <= group.size,
    }
}

/// Former members keep their data until the present ones have all history, and must stay in the cluster as long.
fn note_former(map: &Map, survey: &Survey, kernel: KernelId, group: &mut Group) {
    if survey.has_history(kernel, group) {
        return group.former.clear();
    }
    // The gap may have come after they left. One that a vouch has left out has halted, and gives nothing.
    let keeps_data =
        |node| survey.of(node, kernel).is_some_and(|it| it.state != ReplicaState::Halted);
    let nodes = map.nodes().map(|(node, _)| node).filter(|node| !group.wanted.contains(node));
    group.former = nodes.filter(|&node| group.former.contains(&node) || keeps_data(node)).collect();
}

/// Finishes the removal of nodes that now hold nothing.
fn removals(map: &Map, layout: &Layout) -> impl Iterator<Item = Fact> {
    let is_needed = |node| layout.groups().any(|it| layout.group(it).former.contains(&node));
    map.drained().filter(move |&node| !is_needed(node)).filter_map(|node| {
        Some(Fact::Node(node, Member { standing: Standing::Removed, ..map.node(node)?.clone() }))
    })
}
