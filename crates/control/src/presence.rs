//! For how long each node has been up, down or free of a full disk, and each move under way.
//!
//! Only the steward keeps this, and only in memory. A new steward starts every clock afresh, which can
//! delay healing but never hasten it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crank_kernel::KernelId;
use crank_node::{Instant, NodeId};

use crate::{Group, Map, Survey, is_outage};

/// A node that has answered for less long may be about to go again, or be the first of many newcomers.
const STEADY: Duration = Duration::from_secs(3);
/// A move is overdue after the grace, and never sooner than this.
const MOVE_PATIENCE: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Presence {
    /// Whether each node is up, and since when.
    nodes: BTreeMap<NodeId, (bool, Instant)>,
    /// When each node was last short of room, or had a copy that hung.
    short_of_room: BTreeMap<NodeId, Instant>,
    /// The epoch of each kernel that is moving, and since when it has had that.
    moves: BTreeMap<KernelId, (u64, Instant)>,
    /// Since when each replica that is joining has not served.
    copies: BTreeMap<(KernelId, NodeId), Instant>,
    hung: BTreeSet<(KernelId, NodeId)>,
    grace: Duration,
    /// When a node was last seen in the map for the first time.
    grew: Instant,
    now: Instant,
    pub is_outage: bool,
}

impl Presence {
    pub fn note(&mut self, map: &Map, survey: &Survey, now: Instant) {
        (self.now, self.is_outage) = (now, is_outage(map, |node| survey.is_up(node)));
        self.grace = Duration::from_secs(map.policy().heal_after_s.into());
        self.short_of_room.extend(survey.short_of_room.iter().map(|&node| (node, now)));
        let timed = |(kernel, _)| {
            let epoch = map.epoch(kernel);
            let known = self.moves.get(&kernel).filter(|(timed, _)| *timed == epoch);
            (kernel, known.copied().unwrap_or((epoch, now)))
        };
        self.moves = map.groups().filter(|(_, group)| group.is_moving()).map(timed).collect();
        for (node, _) in map.nodes() {
            let is_up = survey.is_up(node);
            let seen = self.nodes.entry(node).or_insert_with(|| {
                self.grew = now;
                (is_up, now)
            });
            // Grace starts when an outage ends, or the last machines to boot would all count as lost.
            if seen.0 != is_up || (!is_up && self.is_outage) {
                *seen = (is_up, now);
            }
        }
        self.note_copies(map, survey);
    }

    fn note_copies(&mut self, map: &Map, survey: &Survey) {
        let joining = map.groups().flat_map(|(id, it)| it.joining.iter().map(move |&to| (id, to)));
        let copying = joining.filter(|&(kernel, node)| !survey.serves(node, kernel));
        self.copies = copying.map(|it| (it, *self.copies.get(&it).unwrap_or(&self.now))).collect();
        let has_hung = |&(&(kernel, _), &since): &(&(KernelId, NodeId), &Instant)| {
            let mut holders = map.group(kernel).into_iter().flat_map(Group::holders);
            self.now - since > MOVE_PATIENCE
                && holders.any(|node| self.is_lost(node) && self.nodes[&node].1 > since)
        };
        self.hung = self.copies.iter().filter(has_hung).map(|(&copy, _)| copy).collect();
        self.short_of_room.extend(self.hung.iter().map(|&(_, node)| (node, self.now)));
    }

    /// Whether a copy has outlasted the loss of another of its kernel's replicas. No newcomer gets a vote until all
    /// are ready, so it is begun again elsewhere. A copy that is merely long suffers that only once for each loss.
    pub fn has_hung(&self, kernel: KernelId, node: NodeId) -> bool {
        self.hung.contains(&(kernel, node))
    }

    /// Whether a node has been up for a while.
    pub fn is_steady(&self, node: NodeId) -> bool {
        self.nodes.get(&node).is_some_and(|&(is_up, since)| is_up && self.now - since >= STEADY)
    }

    /// Whether a node has been down for longer than the grace.
    pub fn is_lost(&self, node: NodeId) -> bool {
        self.nodes.get(&node).is_some_and(|&(is_up, since)| !is_up && self.now - since > self.grace)
    }

    /// Whether a node's disk has had room throughout the grace. One that a replica filled has room again
    /// once that is gone, and must not be given it straight back.
    pub fn has_room(&self, node: NodeId) -> bool {
        self.short_of_room.get(&node).is_none_or(|&last| self.now - last > self.grace)
    }

    /// Whether a kernel's move has lasted so long that it may never end.
    pub fn is_overdue(&self, kernel: KernelId) -> bool {
        let patience = self.grace.max(MOVE_PATIENCE);
        self.moves.get(&kernel).is_some_and(|&(_, since)| self.now - since > patience)
    }

    /// Whether more newcomers may be on their way.
    pub fn is_growing(&self) -> bool {
        self.now - self.grew < STEADY
    }
}
