//! For how long each node has been up, down or free of a full disk, and each move under way.
//!
//! Only the steward keeps this, and only in memory. A new steward starts every clock afresh, which can
//! delay healing but never hasten it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crank_kernel::KernelId;
use crank_node::{Instant, NodeId};

use crate::copies::Copies;
use crate::{Map, Sites, Standing, Survey, is_outage};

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
    copies: Copies,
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
        self.copies.note(map, survey, now, self.patience());
        // Only a kernel that is short of a replica, or must leave a node, is worth a new start.
        let sites = Sites::of(map);
        let must_go = |node| {
            self.is_lost(node)
                || sites.has_lost(node)
                || map.node(node).is_none_or(|it| it.standing != Standing::Active)
        };
        let is_urgent = |kernel| map.group(kernel).is_some_and(|it| it.holders().any(must_go));
        self.hung = self.copies.stalled().filter(|&(kernel, _)| is_urgent(kernel)).collect();
        self.short_of_room.extend(self.hung.iter().map(|&(_, node)| (node, now)));
    }

    fn patience(&self) -> Duration {
        self.grace.max(MOVE_PATIENCE)
    }

    /// Whether a copy should be begun again elsewhere. No newcomer gets a vote until all are ready.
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
        self.moves.get(&kernel).is_some_and(|&(_, since)| self.now - since > self.patience())
    }

    /// Whether more newcomers may be on their way.
    pub fn is_growing(&self) -> bool {
        self.now - self.grew < STEADY
    }
}
