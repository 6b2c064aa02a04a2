//! Deciding what moves. The control kernel's leader does this after every survey.
//!
//! A move costs its kernel a checkpoint and a history over the network, so moves are rationed: one for a
//! kernel, one into a node, and so many in the cluster. The kernels that miss most replicas go first,
//! and evening out gets what is left. A move that is overdue holds up no other. The replicas of a lost site
//! wait only for a node that is free to take them.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crank_kernel::KernelId;
use crank_node::{Instant, NodeId, ReplicaState};

use crate::founding::control_size;
use crate::layout::Layout;
use crate::presence::Presence;
use crate::standby_layout::StandbyLayout;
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
        let overdue = map.groups().filter(|&(kernel, _)| self.presence.is_overdue(kernel));
        let slow: BTreeSet<_> = overdue.flat_map(|(_, group)| &group.joining).collect();
        let mut layout = Layout::new(map, |node| {
            self.presence.is_steady(node) && self.presence.has_room(node) && !slow.contains(&node)
        });
        let control_size = control_size(map.active(), layout.sites());
        layout.edit(map.control(), |group| group.size = control_size);

        let mut led: Vec<_> =
            layout.groups().filter(|&it| survey.leader(map, it).is_some()).collect();
        led.sort_by_cached_key(|&it| (it != map.control(), Reverse(survey.missing(map, it))));
        for kernel in led.extract_if(.., |it| map.epoch(*it) == 0) {
            layout.edit(kernel, |group| group.has_run = true);
        }
        let mut budget = map.policy().moves_max(map.active());
        for &kernel in &led {
            let group = layout.group(kernel);
            if survey.leader(map, kernel).is_some_and(|it| it.settled == Some(map.epoch(kernel))) {
                layout.edit(kernel, Group::settle);
            } else if group.is_moving()
                && group.joining.iter().all(|&node| survey.is_up(node))
                && !self.presence.is_overdue(kernel)
            {
                // Only a move that can make progress counts, or a few stuck ones would stop all healing.
                budget = budget.saturating_sub(1);
            }
            if !layout.group(kernel).is_moving() {
                layout.edit(kernel, |group| note_former(map, survey, kernel, group));
            }
        }
        for &kernel in &led {
            let is_urgent = layout.group(kernel).holders().any(|it| layout.sites().has_lost(it));
            if (budget > 0 || is_urgent) && self.mend(map, survey, &mut layout, kernel) {
                budget = budget.saturating_sub(1);
            }
        }
        if map.policy().balance && !self.presence.is_outage && !self.presence.is_growing() {
            let is_led: BTreeSet<_> = led.iter().copied().collect();
            let is_whole = |it| is_led.contains(&it) && survey.missing(map, it) == 0;
            balance::even_out(&mut layout, is_whole, budget);
        }
        led.iter().for_each(|&kernel| layout.order_by_site(kernel));
        let mut standbys = StandbyLayout::new(map, layout.sites(), &self.presence);
        let of_standbys =
            led.into_iter().filter_map(|it| standbys.decide(it, layout.group(it), survey));
        let of_standbys: Vec<_> = of_standbys.collect();
        let removals: Vec<_> = removals(map, &layout).collect();
        let facts = layout.changes().chain(of_standbys).chain(removals).collect();
        Decisions { facts, repairs: self.repairs(map, survey, now) }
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
        let is_awaited = is_moving && !self.presence.is_overdue(kernel);
        let mut candidates = if is_awaited { &group.joining } else { &group.wanted }.clone();
        let is_shrinking = group.wanted.len() > group.size && !is_moving;
        candidates.retain(|&node| must_go(node) || !is_moving);
        candidates.sort_by_cached_key(|&node| {
            let (is_down, is_idle) = (!survey.is_up(node), !survey.serves(node, kernel));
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
        let Some(&worst) = candidates.last() else { return false };
        let home = |instead_of| layout.best_home(kernel, instead_of).filter(|it| !it.is_busy);
        // One whose site has no other node must not hold up the rest.
        let replacement =
            candidates.iter().rev().filter(|&&node| must_go(node)).find_map(|&node| {
                let home =
                    if has_hung(node) { layout.next_home(kernel, node) } else { home(Some(node)) };
                Some((node, home?.node))
            });
        let addition = || home(None).filter(|_| group.wanted.len() < group.size && !is_moving);
        let can_spare = layout.sites().is_empty() || layout.is_surplus(kernel, worst);
        if group.wanted.len() > group.size && can_spare {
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
        for (kernel, group) in map.groups().filter(|_| map.policy().repair_halted) {
            for &node in &group.wanted {
                if survey.of(node, kernel).is_some_and(|it| it.state == ReplicaState::Halted)
                    && survey.missing(map, kernel) == 1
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
