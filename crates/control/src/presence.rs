//! For how long each node has been up, down or free of a full disk, and each move under way.
//!
//! Only the steward keeps this, and only in memory. A new steward starts every clock afresh, which can
//! delay healing but never hasten it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crank_kernel::KernelId;
use crank_node::{Instant, NodeId};

use crate::copies::Copies;
use crate::role::Role;
use crate::{Group, Map, Sites, Standing, Survey, is_outage};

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
    /// Each group that is moving, and since when it has been just so.
    moves: BTreeMap<(KernelId, Role), (Group, Instant)>,
    copies: BTreeMap<Role, Copies>,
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
        let mut before = std::mem::take(&mut self.moves);
        for role in Role::BOTH {
            for (kernel, group) in role.groups(map).filter(|(_, group)| group.is_moving()) {
                let known = before.remove(&(kernel, role)).filter(|(timed, _)| *timed == *group);
                self.moves.insert((kernel, role), known.unwrap_or((group.into_owned(), now)));
            }
        }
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
        // Only a kernel that is short of a replica, or must leave a node, is worth a new start.
        let (sites, mut all_copies) = (Sites::of(map), std::mem::take(&mut self.copies));
        let must_go = |node| {
            self.is_lost(node)
                || sites.has_lost(node)
                || map.node(node).is_none_or(|it| it.standing != Standing::Active)
        };
        let (patience, mut hung) = (self.patience(), BTreeSet::new());
        for role in Role::BOTH {
            let is_urgent = |kernel| role.group(map, kernel).holders().any(must_go);
            let copies = all_copies.entry(role).or_default();
            copies.note((map, role), survey, now, patience);
            hung.extend(copies.stalled().filter(|&(kernel, _)| is_urgent(kernel)));
        }
        (self.copies, self.hung) = (all_copies, hung);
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

    /// Whether a group's move has lasted so long that it may never end.
    pub fn is_overdue(&self, kernel: KernelId, role: Role) -> bool {
        self.moves
            .get(&(kernel, role))
            .is_some_and(|&(_, since)| self.now - since > self.patience())
    }

    /// Whether more newcomers may be on their way.
    pub fn is_growing(&self) -> bool {
        self.now - self.grew < STEADY
    }
}
