//! The steward's draft of the standbys: each kernel gets as many as it has voters, spread over the standby site.
//!
//! A node takes one at a time. A kernel gives up one only while all its others have caught up, so that the bound on the lag
//! never rests on newcomers.

use std::collections::{BTreeMap, BTreeSet};

use crank_kernel::KernelId;
use crank_node::NodeId;

use crate::presence::Presence;
use crate::{Fact, Group, Map, Sites, StandbyGroup, Standing, Survey};

pub struct StandbyLayout<'a> {
    map: &'a Map,
    presence: &'a Presence,
    /// The nodes of the standby site, unless that is lost, and how many standbys each has.
    loads: BTreeMap<NodeId, usize>,
    /// Those that are fetching one.
    busy: BTreeSet<NodeId>,
}

impl<'a> StandbyLayout<'a> {
    pub fn new(map: &'a Map, sites: &Sites, presence: &'a Presence) -> Self {
        let nodes = sites.iter().filter(|it| it.is_standby && !it.is_lost).flat_map(|it| &it.nodes);
        let loads = nodes.map(|&node| (node, 0)).collect();
        let mut layout = Self { map, presence, loads, busy: BTreeSet::new() };
        for standbys in map.groups().map(|(kernel, _)| map.standbys(kernel)) {
            standbys.nodes.iter().for_each(|&node| layout.count(node, 1));
            layout.busy.extend(standbys.joining);
        }
        layout
    }

    /// What should change about the standbys of a kernel, whose voters are to be as given.
    pub fn decide(&mut self, kernel: KernelId, group: &Group, survey: &Survey) -> Option<Fact> {
        let before = self.map.standbys(kernel);
        let StandbyGroup { mut nodes, mut joining, max_lag_ms } = before.clone();
        nodes.retain(|node| self.loads.contains_key(node) && !group.wanted.contains(node));
        joining.retain(|&node| nodes.contains(&node) && !survey.serves(node, kernel));

        let may_go = nodes.iter().copied().filter(|it| joining.is_empty() || joining.contains(it));
        let worst =
            may_go.max_by_key(|&it| (self.must_go(it), !survey.is_up(it), self.rate(it, &nodes)));
        let is_whole = nodes.iter().all(|&node| survey.serves(node, kernel));
        if let Some(worst) = worst.filter(|_| nodes.len() >= group.size && !group.is_moving()) {
            let others = Vec::from_iter(nodes.iter().copied().filter(|&node| node != worst));
            let is_better = |&home: &NodeId| {
                let ((crowding, load), old) = (self.rate(home, &others), self.rate(worst, &others));
                is_whole && self.map.policy().balance && (crowding, load + 1) < old
            };
            let home = self.best_home(group, &others, Some(worst));
            if nodes.len() > group.size
                || home.is_some_and(|it| self.must_go(worst) || is_better(&it))
            {
                self.count(worst, -1);
                joining.retain(|&node| node != worst);
                nodes = others;
            }
        }
        let dropped = before.nodes.iter().copied().find(|node| !nodes.contains(node));
        while nodes.len() < group.size
            && let Some(home) = self.best_home(group, &nodes, dropped)
        {
            self.count(home, 1);
            self.busy.insert(home);
            nodes.push(home);
            joining.push(home);
        }

        // The control kernel is never held up, since an order to go on without the standbys must pass through it.
        let are_ready = max_lag_ms.is_some() || 2 * (nodes.len() - joining.len()) > group.size;
        let is_bounded = are_ready && !nodes.is_empty() && kernel != self.map.control();
        let max_lag_ms = self.map.site_policy().max_lag_ms.filter(|_| is_bounded);
        let after = StandbyGroup { nodes, joining, max_lag_ms };
        (after != before).then(|| after.into_fact(kernel))
    }

    fn must_go(&self, node: NodeId) -> bool {
        self.presence.is_lost(node)
            || self.map.node(node).is_none_or(|it| it.standing != Standing::Active)
    }

    fn best_home(&self, group: &Group, others: &[NodeId], but: Option<NodeId>) -> Option<NodeId> {
        let is_free = |&node: &NodeId| {
            let is_ready = self.presence.is_steady(node) && self.presence.has_room(node);
            is_ready && !self.must_go(node) && !group.holds(node) && !others.contains(&node)
        };
        let free = self.loads.keys().copied().filter(|&node| Some(node) != but).filter(is_free);
        let best = free.min_by_key(|&node| (self.rate(node, others), self.busy.contains(&node)));
        best.filter(|node| !self.busy.contains(node))
    }

    /// How many of the others share a node's zone, and its load. The lesser is the better.
    fn rate(&self, node: NodeId, others: &[NodeId]) -> (usize, usize) {
        let zone = |node| self.map.node(node).map(|member| &member.profile.zone);
        (others.iter().filter(|&&other| zone(other) == zone(node)).count(), self.loads[&node])
    }

    fn count(&mut self, node: NodeId, change: isize) {
        self.loads.entry(node).and_modify(|load| *load = load.saturating_add_signed(change));
    }
}
