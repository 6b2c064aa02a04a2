//! How far a kernel had got, by all that lies outside its own logs.
//!
//! A group whose members have all restarted asks this before it goes on, since most of its disks may be old copies.
//! Every packet names a released batch of its sender, so the other kernels' logs and checkpoints are proof. So are
//! the shared store, and replicas of which an old copy has never heard.
//!
//! After a power cut every node asks, and must not dial every other for that. So it asks each [squad](super::survey) through the
//! node that has its own place there.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use crank_kernel::{Batch, Input, KernelId};
use crank_node::{Entry, Event, NodeId, Position};
use crank_storage::{Moment, SharedStore};
use futures_util::future::join_all;
use futures_util::stream::{FuturesUnordered, StreamExt};
use serde::{Deserialize, Serialize};
use tokio::runtime::Handle;
use tokio::sync::{Mutex, Semaphore};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::control::Control;
use super::desk::{Question, Response};
use super::survey::SQUAD;
use crate::peer::Peers;
use crate::runtime::archives::Histories;
use crate::runtime::inbox::Inbox;
use crate::timeouts::inquiry::{
    AGAIN_PAUSE, NODE_TRIES, RELAY_PAUSE, RELAY_SLACK, SHELF_LIFE, STORE_PATIENCE,
};

/// How many of a squad's nodes are asked to ask the rest, one after another.
const RELAYS: usize = 3;
/// How often they are asked while their handshakes last.
const RELAY_ROUNDS: usize = 3;

/// What this node knows of how far each kernel has got.
#[derive(Default)]
pub struct Proofs {
    histories: Histories,
    shelf: Mutex<Shelf>,
}

#[derive(Default)]
struct Shelf {
    /// When it was last brought up to date. All who ask meanwhile share that look through the logs.
    gathered: Option<Instant>,
    reached: BTreeMap<KernelId, Moment>,
    /// How far each log has been read.
    read: BTreeMap<KernelId, Position>,
}

/// What some nodes have said of a kernel.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Findings {
    pub reached: Moment,
    pub silent: Vec<NodeId>,
}

/// Asks for this node's replicas.
pub struct Inquirer {
    pub runtime: Handle,
    pub control: Arc<Control>,
    pub peers: Arc<Peers>,
    pub store: Option<SharedStore>,
    pub inbox: Inbox,
}

impl Proofs {
    pub fn new(histories: Histories) -> Self {
        Self { histories, shelf: Mutex::default() }
    }

    pub async fn of(&self, kernel: KernelId, inbox: &Inbox) -> Moment {
        let mut shelf = self.shelf.lock().await;
        if shelf.gathered.is_none_or(|at| at.elapsed() > SHELF_LIFE) {
            self.gather(&mut shelf, inbox).await;
            shelf.gathered = Some(Instant::now());
        }
        shelf.reached.get(&kernel).copied().unwrap_or_default()
    }

    #[cfg(test)]
    pub fn note(&self, kernel: KernelId, reached: Moment) {
        self.shelf.blocking_lock().reached.insert(kernel, reached);
    }

    async fn gather(&self, shelf: &mut Shelf, inbox: &Inbox) {
        for (kernel, committed) in inbox.reaches().await {
            let entries = inbox.inspect(kernel, move |node| node.entries(kernel)).await;
            let (read, last) =
                (shelf.read.get(&kernel).copied(), entries.last().map(|it| it.position));
            // The log comes first, since it is cut only up to a checkpoint that is kept.
            let history = self.histories.get(kernel);
            let look = move || {
                let kept = history.and_then(|it| it.summary()).unwrap_or_default();
                let own = [(kernel, committed.max(kept.moment()))];
                let unread = entries.iter().filter(|entry| Some(entry.position) > read);
                let mut found = BTreeMap::new();
                raise(&mut found, unread.flat_map(senders).chain(kept.heard).chain(own));
                found
            };
            if let Ok(found) = spawn_blocking(look).await {
                raise(&mut shelf.reached, found);
                shelf.read.extend(last.map(|last| (kernel, last)));
            }
        }
    }
}

fn raise(all: &mut BTreeMap<KernelId, Moment>, news: impl IntoIterator<Item = (KernelId, Moment)>) {
    for (kernel, at) in news {
        all.entry(kernel).and_modify(|it| *it = at.max(*it)).or_insert(at);
    }
}

fn senders(entry: &Entry) -> impl Iterator<Item = (KernelId, Moment)> + use<> {
    let inputs = Batch::decode(&entry.batch).unwrap_or_default().inputs;
    inputs.into_iter().filter_map(|input| match input {
        Input::Packet(packet) => Some((packet.from, (packet.era, packet.batch))),
        _ => None,
    })
}

/// Asks nodes directly, each until it answers or has had its tries.
pub async fn ask_each(
    peers: &Arc<Peers>,
    kernel: KernelId,
    nodes: Vec<NodeId>,
    patience: Duration,
) -> Findings {
    let deadline = Instant::now() + patience.min(NODE_TRIES.iter().sum());
    let ask = async |node| {
        for patience in NODE_TRIES {
            let answer = peers.ask(node, Question::Reach(kernel), patience).await;
            if let Some(Response::Reach(moment)) = answer
                && is_member(peers, node, patience).await
            {
                return Some(moment);
            }
        }
        None
    };
    let said =
        join_all(Vec::from_iter(nodes.iter().map(|&it| timeout_at(deadline, ask(it))))).await;
    let said = Vec::from_iter(said.into_iter().map(|it| it.ok().flatten()));
    Findings {
        reached: said.iter().flatten().max().copied().unwrap_or_default(),
        silent: nodes.into_iter().zip(said).filter(|it| it.1.is_none()).map(|it| it.0).collect(),
    }
}

/// A node that was removed must not shut a kernel.
async fn is_member(peers: &Peers, node: NodeId, patience: Duration) -> bool {
    node == peers.me() || timeout(patience, peers.believes(node)).await == Ok(true)
}

impl Inquirer {
    /// Reports to the replica once all have answered or have had their time, and again as the silent ones answer.
    pub fn begin(self: &Arc<Self>, kernel: KernelId) {
        let this = Arc::clone(self);
        self.runtime.spawn(async move {
            let mut silent = Vec::from_iter(this.control.map().nodes().map(|(node, _)| node));
            let mut store = this.store.clone().filter(|_| kernel != this.control.map().control());
            loop {
                let stored = async { Self::ask_store(store.clone()?, kernel).await };
                let (found, stored) = tokio::join!(this.ask_nodes(kernel, &silent), stored);
                let reached = found.reached.max(stored.unwrap_or_default());
                this.inbox.report(kernel, Event::Reached(kernel, reached));
                (silent, store) = (found.silent, store.filter(|_| stored.is_none()));
                if silent.is_empty() && store.is_none() {
                    return;
                }
                sleep(AGAIN_PAUSE).await;
            }
        });
    }

    /// Asks those of these nodes that are still members.
    pub async fn ask_nodes(&self, kernel: KernelId, asked: &[NodeId]) -> Findings {
        let nodes = Vec::from_iter(self.control.map().nodes().map(|(node, _)| node));
        let place = nodes.iter().position(|&node| node == self.peers.me()).unwrap_or(0) % SQUAD;
        let ask = async |squad: &[NodeId]| {
            let mut relays = squad.to_vec();
            relays.rotate_left(place % squad.len());
            relays.sort_by_key(|&node| self.peers.is_failing(node));
            relays.truncate(if squad.contains(&self.peers.me()) { 0 } else { RELAYS });
            let members = squad.iter().copied().filter(|it| asked.contains(it));
            self.ask_squad(kernel, members.collect(), relays).await
        };
        let squads = join_all(Vec::from_iter(nodes.chunks(SQUAD).map(ask))).await;
        Findings {
            reached: squads.iter().map(|it| it.reached).max().unwrap_or_default(),
            silent: squads.into_iter().flat_map(|it| it.silent).collect(),
        }
    }

    /// The members are asked directly only if the relays are down. If those are merely slow to meet, all would be.
    async fn ask_squad(
        &self,
        kernel: KernelId,
        members: Vec<NodeId>,
        relays: Vec<NodeId>,
    ) -> Findings {
        for _ in 0..RELAY_ROUNDS {
            if let Some(found) = self.ask_relays(kernel, &members, &relays).await {
                return found;
            }
            if !relays.iter().any(|&relay| self.peers.is_dialling(relay)) {
                break;
            }
        }
        ask_each(&self.peers, kernel, members, Duration::MAX).await
    }

    /// All have until the same moment. Nothing if none of them has answered.
    async fn ask_relays(
        &self,
        kernel: KernelId,
        members: &[NodeId],
        relays: &[NodeId],
    ) -> Option<Findings> {
        let ask = async |(turn, relay): (u32, NodeId)| {
            sleep(RELAY_PAUSE * turn).await;
            let left = NODE_TRIES.iter().sum::<Duration>() - RELAY_PAUSE * turn;
            let question = Question::SquadReach(kernel, members.to_vec(), left);
            let Response::SquadReach(said) =
                self.peers.ask(relay, question, left + RELAY_SLACK).await?
            else {
                return None;
            };
            Some(is_member(&self.peers, relay, NODE_TRIES[2]).await.then_some(said))
        };
        let turns = Vec::from_iter((0..).zip(relays.iter().copied()).map(ask));
        let (mut asked, mut has_any_answered) =
            (FuturesUnordered::from_iter(turns), members.is_empty());
        let mut found = Findings { silent: members.to_vec(), ..Findings::default() };
        while !found.silent.is_empty()
            && let Some(answer) = asked.next().await
        {
            has_any_answered |= answer.is_some();
            if let Some(said) = answer.flatten() {
                found.silent.retain(|node| said.silent.contains(node));
                found.reached = found.reached.max(said.reached);
            }
        }
        has_any_answered.then_some(found)
    }

    async fn ask_store(store: SharedStore, kernel: KernelId) -> Option<Moment> {
        /// A look at a store that hangs keeps its thread.
        static LOOKS: Semaphore = Semaphore::const_new(16);
        let look = async {
            let turn = LOOKS.acquire().await;
            spawn_blocking(move || {
                let _turn = turn;
                store.reach(kernel).map(Option::unwrap_or_default)
            })
            .await
        };
        timeout(STORE_PATIENCE, look).await.ok()?.ok()?.ok()
    }
}
