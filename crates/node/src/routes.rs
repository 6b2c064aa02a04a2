//! Who leads each kernel, as far as this node knows, and by which way it is reached.
//!
//! Nothing is broadcast. A node learns of leaders from the traffic that it has with them, and asks a
//! kernel's replicas only while it has something for that kernel and its leader does not answer.
//!
//! Replicas move, and the placement may be out of date. So any that is asked, even one that has left its
//! group, refers the asker to the latest members that it knows of, and those are asked in turn.
//!
//! A leader that reaches its followers stays leader, though it may not reach this node. So if questions go unanswered,
//! they are also sent [through other nodes](crate::way), and the way by which an answer comes is taken for calls and
//! streams alike. Only an answer proves a way, since a link can be cut in one direction.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use crank_kernel::{BatchIndex, KernelId};

use crate::way::Way;
use crate::{Config, Instant, Members, NodeId, Timing};

/// Further searches that fail share the questions of so many. Otherwise, once a large cluster had lost all its leaders, every
/// node's questions for every kernel would keep the network too busy for any election.
const SEARCHES_AT_FULL_PACE: usize = 2;

/// A leader, and the term in which it leads.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Leader {
    pub node: NodeId,
    pub term: u64,
}

/// Whom to ask who leads.
#[derive(Debug, PartialEq, Eq)]
pub enum Ask {
    /// By this way, and directly.
    Leader(NodeId, Way),
    /// Only the one that is meant to lead. A new leader looks for all kernels at once, and should send few packets for that.
    Preferred,
    Group,
    /// The group, directly and through a neighbour. Its followers are to pass the question on.
    Around,
}

#[derive(Clone, Default)]
struct Route {
    /// With when it last spoke as the leader.
    leader: Option<(Leader, Instant)>,
    way: Way,
    /// When the first question was asked that has had no answer by that way.
    asked_since: Option<Instant>,
    /// The same, if only a question's own answer counts.
    open_question: Option<Instant>,
    /// Rises whenever what was sent before may be lost: with another leader or way, and with a lost question.
    edition: u64,
    /// While the way is a detour: when the present run of direct answers began, and when its last came.
    direct_answers: Option<(Instant, Instant)>,
    /// Earlier terms are known to be over.
    least_term: u64,
    /// When this node last had a use for the route.
    wanted: Instant,
    /// Whether it is among those that are kept fresh.
    is_listed: bool,
    /// Since when it has had one, and has not heard from a leader.
    unanswered_since: Option<Instant>,
    /// When all the replicas that have answered that search will have been without a leader for too long.
    overdue_at: Option<Instant>,
    next_ask: Instant,
    last_ask: Instant,
    /// The latest members heard of, and the last leader, whose term may be over.
    members: Arc<Members>,
    last_leader: Option<NodeId>,
}

pub struct Routes {
    timing: Timing,
    /// About how many groups there are that share no node.
    separate_groups: usize,
    routes: Vec<Route>,
    wanted: BTreeSet<KernelId>,
    /// Kernels whose leader or way has changed, or that can be reached again.
    found: Vec<KernelId>,
    next_ask: Option<Instant>,
    /// For each door, named by its node and shard, whose latest try for a kernel came by a detour: the way back.
    ways_back: BTreeMap<((NodeId, usize), KernelId), Way>,
}

impl Routes {
    pub fn new(config: &Config) -> Self {
        let groups = || config.placement.kernels().map(|kernel| config.placement.group(kernel));
        let replicas = groups().map(<[_]>::len).fold(1, usize::max);
        Self {
            timing: config.timing,
            separate_groups: BTreeSet::from_iter(groups().flatten()).len() / replicas,
            routes: vec![Route::default(); config.placement.kernels().len()],
            wanted: BTreeSet::new(),
            found: Vec::new(),
            next_ask: None,
            ways_back: BTreeMap::new(),
        }
    }

    /// The last leader heard of, however long ago.
    pub fn leader(&self, kernel: KernelId) -> Option<Leader> {
        self.routes.get(kernel.0 as usize)?.leader.map(|(leader, _)| leader)
    }

    /// The way to that leader.
    pub fn way(&self, kernel: KernelId) -> Way {
        self.routes[kernel.0 as usize].way
    }

    /// If this has changed, what was sent to the leader before may be lost.
    pub fn edition(&self, kernel: KernelId) -> u64 {
        self.routes[kernel.0 as usize].edition
    }

    pub fn way_back(&self, door: (NodeId, usize), kernel: KernelId) -> Way {
        self.ways_back.get(&(door, kernel)).copied().unwrap_or_default()
    }

    pub fn note_way_back(&mut self, door: (NodeId, usize), kernel: KernelId, way: Way) {
        match way {
            Way::Direct => self.ways_back.remove(&(door, kernel)),
            _ => self.ways_back.insert((door, kernel), way),
        };
    }

    /// The leader, if it has spoken lately. What is sent to a silent leader can never be called
    /// `refused`, so a door sends only to these.
    pub fn live_leader(&self, kernel: KernelId, now: Instant) -> Option<Leader> {
        let (leader, heard) = self.routes[kernel.0 as usize].leader?;
        (now - heard < self.timing.live_for()).then_some(leader)
    }

    /// Whether the search for a leader has taken longer than an election should. With the half of a timeout for
    /// which a leader counts as live, and one tick, this must stay within the two seconds in which refusals begin.
    ///
    /// A search that began late ends when the replicas have been as long without a leader. It still leaves a leader time
    /// to answer, also by a detour, since those replicas may only be cut off.
    pub fn is_hopeless(&self, kernel: KernelId, now: Instant) -> bool {
        let Route { unanswered_since, overdue_at, .. } = self.routes[kernel.0 as usize];
        let is_overdue = overdue_at.is_some_and(|at| now >= at);
        let limit =
            if is_overdue { self.timing.shortest_search() } else { self.timing.hopeless_after() };
        unanswered_since.is_some_and(|since| now - since > limit)
    }

    /// A replica has known no leader for so long.
    pub fn leaderless(&mut self, kernel: KernelId, span: Duration, now: Instant) {
        let overdue_at = now + (self.timing.leaderless_limit()).saturating_sub(span);
        let route = &mut self.routes[kernel.0 as usize];
        if route.unanswered_since.is_some() {
            route.overdue_at = route.overdue_at.max(Some(overdue_at));
        }
    }

    /// Keeps a route fresh, or searches for it, for the next while.
    pub fn want(&mut self, kernel: KernelId, now: Instant) {
        let live = self.live_leader(kernel, now).is_some();
        let route = &mut self.routes[kernel.0 as usize];
        route.wanted = now;
        if !std::mem::replace(&mut route.is_listed, true) {
            self.wanted.insert(kernel);
        }
        let due = route.next_ask.max(now);
        if !live {
            route.unanswered_since.get_or_insert(now);
        }
        self.next_ask = Some(self.next_ask.map_or(due, |next| next.min(due)));
    }

    /// A leader has spoken as such, by this way. True if that is now the route.
    pub fn heard(&mut self, kernel: KernelId, leader: Leader, way: Way, now: Instant) -> bool {
        if way.is_carried() {
            return false;
        }
        // Terms go back if a whole group is restored from older disks, so even a later one is
        // not believed for ever.
        let hopeless = self.is_hopeless(kernel, now);
        let was_live = self.live_leader(kernel, now) == Some(leader);
        let route = &mut self.routes[kernel.0 as usize];
        if (leader.term < route.least_term && !hopeless) || (was_live && way != route.way) {
            return false;
        }
        let awaited = route.unanswered_since.take().is_some();
        let known = route.leader.replace((leader, now)).map(|(known, _)| known);
        (route.least_term, route.overdue_at) = (leader.term, None);
        route.last_leader = Some(leader.node);
        if known != Some(leader) || way != route.way {
            self.take_way(kernel, way);
        } else if !was_live && awaited {
            self.found.push(kernel);
        }
        true
    }

    /// A leader has answered this node, so this way works in both directions.
    pub fn answered(&mut self, kernel: KernelId, leader: Leader, way: Way, now: Instant) {
        let election = self.timing.election;
        let is_other =
            way != self.way(kernel) && !way.is_carried() && self.leader(kernel) == Some(leader);
        let is_failing = self.is_failing(kernel, now);
        let route = &mut self.routes[kernel.0 as usize];
        if is_other && way == Way::Direct {
            let run = route
                .direct_answers
                .filter(|&(_, last)| now - last < self.timing.direct_answer_gap());
            route.direct_answers = Some((run.map_or(now, |(first, _)| first), now));
        }
        // A link that comes and goes must not take the traffic back each time.
        let is_mended = route.direct_answers.is_some_and(|(first, last)| last - first >= election);
        if is_other && (is_failing || (is_mended && way == Way::Direct)) {
            self.take_way(kernel, way);
        }
        if self.heard(kernel, leader, way, now) {
            let route = &mut self.routes[kernel.0 as usize];
            route.asked_since = None;
            let is_sure = way == Way::Direct && route.open_question.is_none();
            if is_sure && now - route.last_ask < self.timing.route_refresh() {
                route.next_ask = now + self.timing.answer_within();
            }
        }
    }

    /// The question of that moment has had its answer. A way keeps its order, so if an earlier one has had
    /// none, it was not slow but lost, and other things with it.
    pub fn close_question(&mut self, kernel: KernelId, way: Way, asked_ms: u64) {
        let route = &mut self.routes[kernel.0 as usize];
        let Some(open) = route.open_question.take_if(|it| way == route.way && it.ms() <= asked_ms)
        else {
            return;
        };
        // Other shards ask too, and their questions of the same moment come in any order.
        if asked_ms > (open + self.timing.question_overtaken_by()).ms() {
            route.edition += 1;
            self.found.push(kernel);
        }
    }

    fn take_way(&mut self, kernel: KernelId, way: Way) {
        let route = &mut self.routes[kernel.0 as usize];
        (route.way, route.asked_since, route.direct_answers) = (way, None, None);
        (route.open_question, route.edition) = (None, route.edition + 1);
        self.found.push(kernel);
    }

    /// Whether questions have gone unanswered for longer than a sound link takes.
    fn is_failing(&self, kernel: KernelId, now: Instant) -> bool {
        let since = self.routes[kernel.0 as usize].asked_since;
        since.is_some_and(|since| now - since >= self.timing.answer_within())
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
        route.members.all().chain(route.last_leader)
    }

    /// A leader says that its term is over.
    pub fn ended(&mut self, kernel: KernelId, term: u64) {
        let route = &mut self.routes[kernel.0 as usize];
        if route.leader.take_if(|(leader, _)| leader.term <= term).is_some() {
            route.least_term = term.saturating_add(1);
            route.next_ask = Instant::default();
        }
    }

    /// Forgets the routes that begin with the link to a node, and returns their kernels.
    pub fn lost(&mut self, node: NodeId) -> Vec<KernelId> {
        let routes = self.routes.iter_mut().zip((0..).map(KernelId));
        let led = routes.filter_map(|(route, kernel)| {
            route.leader.take_if(|(leader, _)| route.way.first_hop(leader.node) == node)?;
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
        let failing = self.wanted.iter().filter(|&&it| self.is_failing(it, now)).count();
        let crowding = failing.min(self.separate_groups).div_ceil(SEARCHES_AT_FULL_PACE) as u32;
        for kernel in std::mem::take(&mut self.wanted) {
            let live = self.live_leader(kernel, now);
            let is_failing = self.is_failing(kernel, now);
            let mut pause = self.pause_between_asks(kernel, now);
            if is_failing {
                pause = pause.max((pause * crowding).min(self.timing.election));
            }
            let route = &mut self.routes[kernel.0 as usize];
            if now - route.wanted > self.timing.route_wanted_for() {
                (route.unanswered_since, route.asked_since, route.open_question) =
                    (None, None, None);
                (route.overdue_at, route.is_listed) = (None, false);
                continue;
            }
            if route.next_ask <= now {
                (route.last_ask, route.next_ask) = (now, now + pause);
                if live.is_none() {
                    route.unanswered_since.get_or_insert(now);
                }
                let is_first = route.last_leader.is_none() && route.asked_since.is_none();
                let search = if is_first { Ask::Preferred } else { Ask::Group };
                route.asked_since.get_or_insert(now);
                route.open_question.get_or_insert(now);
                let ask = live.map_or(search, |leader| Ask::Leader(leader.node, route.way));
                asks.push((kernel, if is_failing { Ask::Around } else { ask }));
            }
            self.wanted.insert(kernel);
            self.next_ask = Some(self.next_ask.map_or(route.next_ask, |at| at.min(route.next_ask)));
        }
        asks
    }

    /// Short while an election may be about to end, since clients wait for it.
    fn pause_between_asks(&self, kernel: KernelId, now: Instant) -> Duration {
        let searching = self.live_leader(kernel, now).is_none() && !self.is_hopeless(kernel, now);
        if searching { self.timing.search_pause() } else { self.timing.heartbeat }
    }
}

#[test]
fn a_node_that_misses_every_leader_of_a_large_cluster_asks_little_more_than_for_a_few() {
    let questions = |missed| {
        let nodes = Vec::from_iter((1..=320).map(NodeId));
        let (build, timing, limits) = Default::default();
        let (placement, shard) = (crate::Placement::spread(&nodes, 64, 5), crate::Shard::whole());
        let config = Config {
            me: nodes[0],
            boot: 1,
            build,
            placement,
            shard,
            rules: crank_kernel::RULES,
            timing,
            limits,
        };
        let mut routes = Routes::new(&config);
        let asked = (0..10_000).step_by(5).map(|ms| {
            let now = Instant(Duration::from_millis(ms));
            (0..missed).for_each(|kernel| routes.want(KernelId(kernel), now));
            routes.poll(now).len()
        });
        asked.skip(100).sum::<usize>()
    };
    let [few, all] = [2, 64].map(questions);
    assert!((64 * 10..4 * few).contains(&all), "{all} against {few}");
}
