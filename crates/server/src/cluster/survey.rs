//! Asking the nodes how they are.
//!
//! One mechanism finds dead nodes for the steward, answers `/v1/cluster`, and spreads the map. It needs
//! no control plane, and nothing in it is all-to-all: the nodes form squads, in the order of their
//! numbers, and one node of each asks the rest. If some are silent, a second asks them too, since the fault may be the first's.
//! So whoever surveys a thousand nodes speaks to about 32, or 64 while some are down, and never dials those that return.
//!
//! Question and answer both carry the version of their sender's map. Whoever is behind fetches the rest.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU8, Ordering::Relaxed};
use std::time::Duration;

use crank_control::{Setting, Sites, Version};
use crank_kernel::KernelId;
use crank_node::{NodeId, ReplicaStatus};
use futures_util::future::join_all;
use futures_util::stream::{FuturesUnordered, StreamExt};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use crate::cluster::control::Control;
use crate::cluster::desk::{Question, Response};
use crate::cluster::links::Links;
use crate::peer::Peers;
use crate::pulse::Reading;
use crate::timeouts::survey::{FETCH_PATIENCE, SHELF_LIFE};

/// The most nodes in a squad. A cluster of one squad is asked directly.
pub const SQUAD: usize = 32;

/// When each of a squad's relays is asked, in quarters of a node's patience. The third is only for when another has failed.
const RELAY_TURNS: [u32; 3] = [0, 2, 7];

/// The nodes that answered.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Survey(BTreeMap<NodeId, NodeStatus>);

/// One node's view of itself.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct NodeStatus {
    pub version: Version,
    pub replicas: Vec<ReplicaStatus>,
    pub reading: Reading,
    /// The seconds that its certificate has left, if it should have been renewed long ago.
    pub certificate_left_s: Option<u64>,
    /// Whether it is a seed with the authority's key.
    pub is_issuer: bool,
    /// On its disk or in its memory.
    pub is_short_of_room: bool,
    /// How many files each archive has fetched from its peers, if any.
    pub fetched: BTreeMap<KernelId, u64>,
    /// By its [`Links`].
    pub unreached: BTreeSet<NodeId>,
    /// Those that it would use as a leader.
    pub settings: BTreeSet<Setting>,
}

/// Asks, and asks for others.
pub struct Surveyor {
    pub links: Links,
    control: Arc<Control>,
    /// The squad that was last asked for another, when that ended, and what it said.
    shelf: tokio::sync::Mutex<Option<(Vec<NodeId>, Instant, Survey)>>,
    fetching: tokio::sync::Mutex<()>,
    was_asked: AtomicBool,
    round_trip_ms: AtomicU8,
}

impl Surveyor {
    pub fn new(control: Arc<Control>) -> Self {
        let (links, shelf, fetching, was_asked, round_trip_ms) = Default::default();
        Self { links, control, shelf, fetching, was_asked, round_trip_ms }
    }

    /// Asks every node. A site that is silent is asked again through a third, since only the link to it may be cut.
    pub async fn ask_all(&self, peers: &Arc<Peers>, patience: Duration) -> Survey {
        let (mut survey, map) = (self.ask_squads(peers, patience).await, self.control.map());
        let (sites, me) = (Sites::of(&map), self.control.incarnations.me);
        let others = || sites.iter().filter(|site| !site.is_lost && !site.nodes.contains(&me));
        let relays = others().flat_map(|site| &site.nodes).filter(|&&node| survey.is_up(node));
        let silent = others().filter(|site| !site.nodes.iter().any(|&node| survey.is_up(node)));
        let ask = |(squad, &relay): (&[NodeId], &NodeId)| {
            peers.ask(relay, Question::Squad(map.version(), squad.to_vec(), patience), patience * 2)
        };
        let squads = silent.flat_map(|site| site.nodes.chunks(SQUAD));
        let asked: Vec<_> =
            squads.zip(Vec::from_iter(relays).into_iter().cycle()).map(ask).collect();
        for answer in join_all(asked).await {
            if let Some(Response::Squad(said)) = answer {
                survey.0.extend(said.0);
            }
        }
        survey
    }

    /// In a large cluster this may take four times the `patience` that each node is given.
    async fn ask_squads(&self, peers: &Arc<Peers>, patience: Duration) -> Survey {
        let nodes: Vec<_> = self.control.map().nodes().map(|(node, _)| node).collect();
        if nodes.len() <= SQUAD {
            return self.ask(peers, &nodes, patience).await;
        }
        let squads = nodes.chunks(SQUAD).map(|squad| self.ask_squad(peers, squad, patience));
        let squads = join_all(Vec::from_iter(squads)).await;
        let survey = Survey(squads.into_iter().flat_map(|squad| squad.0).collect());
        self.catch_up_with_newest(peers, &survey).await;
        survey
    }

    /// Ends once all have answered, or two relays have.
    async fn ask_squad(&self, peers: &Arc<Peers>, squad: &[NodeId], patience: Duration) -> Survey {
        let mut relays = squad.to_vec();
        relays.sort_by_key(|&node| peers.is_failing(node));
        let question = Question::Squad(self.control.map().version(), squad.to_vec(), patience);
        let ask = async |(quarters, relay): (u32, NodeId)| {
            sleep(patience * quarters / 4).await;
            peers.ask(relay, question.clone(), patience * 2 - patience * quarters / 8).await
        };
        let turns = Vec::from_iter(RELAY_TURNS.into_iter().zip(relays).map(ask));
        let (mut asked, mut answers) = (FuturesUnordered::from_iter(turns), 0);
        let mut survey = Survey::default();
        while answers < 2
            && !squad.iter().all(|&node| survey.is_up(node))
            && let Some(response) = asked.next().await
        {
            if let Some(Response::Squad(said)) = response {
                survey.0.extend(said.0);
                answers += 1;
            }
        }
        if answers > 0 {
            return survey;
        }
        // The relays of a node that has just started may only be slow to meet it, and all the others would be too.
        let direct = squad.iter().copied().filter(|&it| !peers.is_cold() || peers.is_linked(it));
        self.ask(peers, &Vec::from_iter(direct), patience).await
    }

    /// Asks these nodes directly.
    pub async fn ask(&self, peers: &Arc<Peers>, nodes: &[NodeId], patience: Duration) -> Survey {
        let version = self.control.map().version();
        let ask = async |node| match peers.ask(node, Question::Status(version), patience).await? {
            Response::Status(status) => Some((node, status)),
            _ => None,
        };
        let asked: Vec<_> = nodes.iter().copied().map(ask).collect();
        let survey = Survey(join_all(asked).await.into_iter().flatten().collect());
        self.catch_up_with_newest(peers, &survey).await;
        survey
    }

    /// Asks a squad for another node.
    pub async fn relay(
        &self,
        peers: &Arc<Peers>,
        squad: Vec<NodeId>,
        patience: Duration,
    ) -> Survey {
        let mut shelf = self.shelf.lock().await;
        match &*shelf {
            Some((asked, at, survey)) if *asked == squad && at.elapsed() < SHELF_LIFE => {
                survey.clone()
            }
            _ => {
                let survey = self.ask(peers, &squad[..squad.len().min(SQUAD)], patience).await;
                shelf.insert((squad, Instant::now(), survey)).2.clone()
            }
        }
    }

    /// Fetches what a node knows beyond this one, if it does and is surely a member. One fetch at a time is enough.
    pub async fn catch_up(&self, peers: &Arc<Peers>, node: NodeId, theirs: Version) {
        let ours = self.control.map().version();
        if theirs > ours
            && let Ok(_fetching) = self.fetching.try_lock()
            && peers.believes(node).await
            && let Some(Response::News(delta)) =
                peers.ask(node, Question::News(ours), FETCH_PATIENCE).await
        {
            self.control.learn(delta);
        }
    }

    /// The longest round trip within a kernel that has a replica here, as of the last survey. None is noted without sites.
    pub fn round_trip(&self) -> Duration {
        Duration::from_millis(self.round_trip_ms.load(Relaxed).into())
    }

    pub fn note_round_trips(&self, replicas: &[ReplicaStatus]) {
        let has_sites = self.control.map().nodes().all(|(_, it)| !it.profile.zone.site.is_empty());
        let longest = replicas.iter().map(|replica| replica.round_trip_ms).max();
        longest.filter(|_| has_sites).inspect(|&it| self.round_trip_ms.store(it, Relaxed));
    }

    pub fn note_asked(&self) {
        self.was_asked.store(true, Relaxed);
    }

    /// Whether another node has asked this one since the last call.
    pub fn take_was_asked(&self) -> bool {
        self.was_asked.swap(false, Relaxed)
    }

    async fn catch_up_with_newest(&self, peers: &Arc<Peers>, survey: &Survey) {
        if let Some((&node, status)) = survey.0.iter().max_by_key(|(_, status)| status.version) {
            self.catch_up(peers, node, status.version).await;
        }
    }
}

impl Survey {
    pub fn is_up(&self, node: NodeId) -> bool {
        self.0.contains_key(&node)
    }

    pub fn nodes(&self) -> impl Iterator<Item = (NodeId, &[ReplicaStatus])> {
        self.0.iter().map(|(&node, status)| (node, &*status.replicas))
    }

    pub fn short_of_room(&self) -> impl Iterator<Item = NodeId> {
        self.0.iter().filter(|(_, status)| status.is_short_of_room).map(|(&node, _)| node)
    }

    pub fn issuers(&self) -> impl Iterator<Item = NodeId> {
        self.0.iter().filter(|(_, status)| status.is_issuer).map(|(&node, _)| node)
    }

    /// Each node with each that it cannot reach.
    pub fn unreached(&self) -> impl Iterator<Item = (NodeId, NodeId)> {
        self.0.iter().flat_map(|(&node, status)| status.unreached.iter().map(move |&it| (node, it)))
    }

    pub fn settings(&self) -> impl Iterator<Item = (NodeId, BTreeSet<Setting>)> {
        self.0.iter().map(|(&node, status)| (node, status.settings.clone()))
    }

    pub fn fetched(&self, node: NodeId, kernel: KernelId) -> u64 {
        self.0.get(&node).and_then(|status| status.fetched.get(&kernel)).copied().unwrap_or(0)
    }

    pub fn reading(&self, node: NodeId) -> Option<&Reading> {
        self.0.get(&node).map(|status| &status.reading)
    }

    pub fn certificate_left_s(&self, node: NodeId) -> Option<u64> {
        self.0.get(&node)?.certificate_left_s
    }

    pub fn replica(&self, node: NodeId, kernel: KernelId) -> Option<&ReplicaStatus> {
        self.0.get(&node)?.replicas.iter().find(|replica| replica.kernel == kernel)
    }

    /// The replica that itself claims the lead, in the latest term that any has reached.
    pub fn leader(&self, kernel: KernelId, group: &[NodeId]) -> Option<NodeId> {
        let replicas = group.iter().filter_map(|&node| Some((node, self.replica(node, kernel)?)));
        let claims = replicas.map(|(node, it)| (it.term, it.leader.filter(|&id| id == node)));
        claims.max()?.1
    }
}
