//! Who leads each kernel, as far as this node knows.
//!
//! Nothing is broadcast. A node learns of leaders from the traffic that it has with them, and asks a
//! kernel's replicas only while it has something for that kernel and has not heard from its leader.
//!
//! Replicas move, and the placement may be out of date. So any that is asked, even one that has left its
//! group, refers the asker to the latest members that it knows of, and those are asked in turn.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use crank_kernel::{BatchIndex, KernelId};

use crate::{Config, Instant, Members, NodeId, Timing};

/// A leader that is heard all the time is still asked this often, in election timeouts. If it dies, its
/// members of a moment ago are the ones to ask.
const REFRESH_ELECTIONS: u32 = 8;

/// A leader, and the term in which it leads.
#[derive(Debug, Clone, Copy, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Leader {
    pub node: NodeId,
    pub term: u64,
}

/// Whom to ask who leads.
#[derive(Debug, PartialEq, Eq)]
pub enum Ask {
    Leader(NodeId),
    Group,
}

#[derive(Clone, Default)]
struct Route {
    /// With when it last spoke as the leader.
    leader: Option<(Leader, Instant)>,
    /// Earlier terms are known to be over.
    least_term: u64,
    /// When this node last had a use for the route.
    wanted: Instant,
    /// Since when it has had one, and has not heard from a leader.
    unanswered_since: Option<Instant>,
    next_ask: Instant,
    last_ask: Instant,
    /// The latest members heard of, and the last leader, whose term may be over.
    members: Arc<Members>,
    last_leader: Option<Leader>,
}

pub struct Routes {
    timing: Timing,
    routes: Vec<Route>,
    wanted: BTreeSet<KernelId>,
    /// Kernels whose leader has changed, or can be reached again.
    found: Vec<KernelId>,
    next_ask: Option<Instant>,
}

impl Routes {
    pub fn new(config: &Config) -> Self {
        Self {
            timing: config.timing,
            routes: vec![Route::default(); config.placement.kernels().len()],
            wanted: BTreeSet::new(),
            found: Vec::new(),
            next_ask: None,
        }
    }

    /// The last leader heard of, however long ago.
    pub fn leader(&self, kernel: KernelId) -> Option<Leader> {
        self.routes.get(kernel.0 as usize)?.leader.map(|(leader, _)| leader)
    }

    /// The last leader, even if its connection has closed: a relay may still reach it. Its term may be over.
    pub fn last_leader(&self, kernel: KernelId) -> Option<Leader> {
        self.routes.get(kernel.0 as usize)?.last_leader
    }

    /// The leader, if it has spoken lately. What is sent to a silent leader can never be called
    /// `refused`, so a door sends only to these.
    pub fn live_leader(&self, kernel: KernelId, now: Instant) -> Option<Leader> {
        let (leader, heard) = self.routes[kernel.0 as usize].leader?;
        (now - heard < self.timing.election / 2).then_some(leader)
    }

    /// Whether the search for a leader has taken longer than an election should. With the half of a timeout for
    /// which a leader counts as live, and one tick, this must stay within the two seconds in which refusals begin.
    pub fn is_hopeless(&self, kernel: KernelId, now: Instant) -> bool {
        let since = self.routes[kernel.0 as usize].unanswered_since;
        since.is_some_and(|since| now - since > self.timing.election * 7 / 4)
    }

    /// Keeps a route fresh, or searches for it, for the next while.
    pub fn want(&mut self, kernel: KernelId, now: Instant) {
        let live = self.live_leader(kernel, now).is_some();
        let route = &mut self.routes[kernel.0 as usize];
        route.wanted = now;
        self.wanted.insert(kernel);
        let due = route.next_ask.max(now);
        if !live {
            route.unanswered_since.get_or_insert(now);
        }
        self.next_ask = Some(self.next_ask.map_or(due, |next| next.min(due)));
    }

    /// A leader has spoken as such.
    pub fn heard(&mut self, kernel: KernelId, leader: Leader, now: Instant) {
        // Terms go back if a whole group is restored from older disks, so even a later one is
        // not believed for ever.
        let hopeless = self.is_hopeless(kernel, now);
        let changed = self.live_leader(kernel, now) != Some(leader);
        let route = &mut self.routes[kernel.0 as usize];
        if leader.term < route.least_term && !hopeless {
            return;
        }
        let awaited = route.unanswered_since.take().is_some();
        let known = route.leader.replace((leader, now)).map(|(known, _)| known);
        route.least_term = leader.term;
        route.last_leader = Some(leader);
        if now - route.last_ask < self.timing.election * REFRESH_ELECTIONS {
            route.next_ask = now + self.timing.heartbeat * 2;
        }
        if known != Some(leader) || (changed && awaited) {
            self.found.push(kernel);
        }
    }

    /// A replica has named the members.
    pub fn referred(&mut self, kernel: KernelId, members: Arc<Members>) {
        let route = &mut self.routes[kernel.0 as usize];
        if members.since > route.members.since {
            (route.members, route.next_ask) = (members, Instant::default());
        }
    }

    /// The batch from which the latest members heard of date.
    pub fn members_since(&self, kernel: KernelId) -> BatchIndex {
        self.routes[kernel.0 as usize].members.since
    }

    /// Whom it has heard of as holding a kernel.
    pub fn holders(&self, kernel: KernelId) -> impl Iterator<Item = NodeId> {
        let route = &self.routes[kernel.0 as usize];
        route.members.all().chain(route.last_leader.map(|leader| leader.node))
    }

    /// A leader says that its term is over.
    pub fn ended(&mut self, kernel: KernelId, term: u64) {
        let route = &mut self.routes[kernel.0 as usize];
        if route.leader.take_if(|(leader, _)| leader.term <= term).is_some() {
            route.least_term = term.saturating_add(1);
            route.next_ask = Instant::default();
        }
    }

    /// Forgets that a node leads anything, and returns what it did lead.
    pub fn lost(&mut self, node: NodeId) -> Vec<KernelId> {
        let routes = self.routes.iter_mut().zip((0..).map(KernelId));
        let led = routes.filter_map(|(route, kernel)| {
            route.leader.take_if(|(leader, _)| leader.node == node)?;
            route.next_ask = Instant::default();
            Some(kernel)
        });
        led.collect()
    }

    pub fn take_found(&mut self) -> Vec<KernelId> {
        std::mem::take(&mut self.found)
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.next_ask
    }

    /// The questions that are due.
    pub fn poll(&mut self, now: Instant) -> Vec<(KernelId, Ask)> {
        let mut asks = Vec::new();
        if self.next_ask.take_if(|due| *due <= now).is_none() {
            return asks;
        }
        for kernel in std::mem::take(&mut self.wanted) {
            let live = self.live_leader(kernel, now);
            let pause = self.pause_between_asks(kernel, now);
            let route = &mut self.routes[kernel.0 as usize];
            if now - route.wanted > self.timing.election * 2 {
                route.unanswered_since = None;
                continue;
            }
            if route.next_ask <= now {
                (route.last_ask, route.next_ask) = (now, now + pause);
                if live.is_none() {
                    route.unanswered_since.get_or_insert(now);
                }
                asks.push((kernel, live.map_or(Ask::Group, |leader| Ask::Leader(leader.node))));
            }
            self.wanted.insert(kernel);
            self.next_ask = Some(self.next_ask.map_or(route.next_ask, |at| at.min(route.next_ask)));
        }
        asks
    }

    /// Short while an election may be about to end, since clients wait for it.
    fn pause_between_asks(&self, kernel: KernelId, now: Instant) -> Duration {
        let searching = self.live_leader(kernel, now).is_none() && !self.is_hopeless(kernel, now);
        self.timing.heartbeat / if searching { 4 } else { 1 }
    }
}

/// The old leader would answer that a later term is over, and its successor would then be ignored.
#[test]
fn a_leader_whose_term_has_ended_is_remembered_with_that_term() {
    let config = Config {
        me: NodeId(1),
        boot: 1,
        placement: crate::Placement::spread(&[NodeId(1)], 1, 1),
        shard: crate::Shard::whole(),
        timing: Timing::default(),
        limits: crate::Limits::default(),
    };
    let (mut routes, leader) = (Routes::new(&config), Leader { node: NodeId(2), term: 7 });
    routes.heard(KernelId(0), leader, Instant::default());
    routes.ended(KernelId(0), leader.term);
    assert_eq!(routes.last_leader(KernelId(0)), Some(leader));
}
