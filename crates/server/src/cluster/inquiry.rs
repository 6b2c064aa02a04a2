//! How far a kernel had got, by all that lies outside its own logs.
//!
//! A group whose members have all restarted asks this before it goes on, since most of its disks may be old copies.
//! Every packet names a released batch of its sender, so the other kernels' logs and checkpoints are proof. So are
//! the shared store, and replicas of which an old copy has never heard.

use std::collections::BTreeMap;
use std::sync::Arc;

use crank_kernel::{Batch, Input, KernelId};
use crank_node::{Entry, Event, NodeId};
use crank_storage::{Moment, SharedStore};
use futures_util::future::join_all;
use tokio::runtime::Handle;
use tokio::sync::{Mutex, Semaphore};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, timeout};

use super::control::Control;
use super::desk::{Question, Response};
use crate::peer::Peers;
use crate::runtime::archives::Histories;
use crate::runtime::inbox::Inbox;
use crate::timeouts::inquiry::{AGAIN_PAUSE, NODE_TRIES, SHELF_LIFE, STORE_PATIENCE};

/// What this node knows of how far each kernel has got.
#[derive(Default)]
pub struct Proofs {
    histories: Histories,
    /// When they were last gathered. All who ask meanwhile share that look through the logs.
    shelf: Mutex<Option<(Instant, BTreeMap<KernelId, Moment>)>>,
}

/// Asks for this node's replicas.
pub struct Inquirer {
    pub runtime: Handle,
    pub control: Arc<Control>,
    pub peers: Arc<Peers>,
    pub store: Option<SharedStore>,
    pub inbox: Inbox,
}

#[derive(Clone, Copy)]
enum Witness {
    Node(NodeId),
    Store,
}

impl Proofs {
    pub fn new(histories: Histories) -> Self {
        Self { histories, shelf: Mutex::default() }
    }

    pub async fn of(&self, kernel: KernelId, inbox: &Inbox) -> Moment {
        let mut shelf = self.shelf.lock().await;
        if shelf.as_ref().is_none_or(|(at, _)| at.elapsed() > SHELF_LIFE) {
            let all = self.gather(inbox).await;
            *shelf = Some((Instant::now(), all));
        }
        shelf.as_ref().and_then(|(_, all)| all.get(&kernel).copied()).unwrap_or_default()
    }

    async fn gather(&self, inbox: &Inbox) -> BTreeMap<KernelId, Moment> {
        let mut all = BTreeMap::<_, Moment>::new();
        for (kernel, committed) in inbox.reaches().await {
            let entries = inbox.inspect(kernel, move |node| node.entries(kernel)).await;
            // The log comes first, since it is cut only up to a checkpoint that is kept.
            let history = self.histories.get(kernel);
            let look = move || {
                let kept = history.and_then(|it| it.summary()).unwrap_or_default();
                let own = [(kernel, committed.max(kept.moment()))];
                for (kernel, at) in entries.iter().flat_map(senders).chain(kept.heard).chain(own) {
                    all.entry(kernel).and_modify(|it| *it = at.max(*it)).or_insert(at);
                }
                all
            };
            all = spawn_blocking(look).await.unwrap_or_default();
        }
        all
    }
}

fn senders(entry: &Entry) -> impl Iterator<Item = (KernelId, Moment)> + use<> {
    let inputs = Batch::decode(&entry.batch).unwrap_or_default().inputs;
    inputs.into_iter().filter_map(|input| match input {
        Input::Packet(packet) => Some((packet.from, (packet.era, packet.batch))),
        _ => None,
    })
}

impl Inquirer {
    /// Reports to the replica once all have answered or have had their time, and again as the silent ones answer.
    pub fn begin(self: &Arc<Self>, kernel: KernelId) {
        let this = Arc::clone(self);
        self.runtime.spawn(async move {
            let nodes =
                Vec::from_iter(this.control.map().nodes().map(|(node, _)| Witness::Node(node)));
            let mut silent = [nodes, vec![Witness::Store]].concat();
            while !silent.is_empty() {
                let asked = Vec::from_iter(silent.iter().map(|&it| this.ask(it, kernel)));
                let said = join_all(asked).await;
                let reached = said.iter().flatten().max().copied().unwrap_or_default();
                this.inbox.report(kernel, Event::Reached(kernel, reached));
                let mut said = said.into_iter();
                silent.retain(|_| said.next().flatten().is_none());
                sleep(AGAIN_PAUSE).await;
            }
        });
    }

    /// Nothing, if it may yet have an answer.
    async fn ask(&self, witness: Witness, kernel: KernelId) -> Option<Moment> {
        let map = self.control.map();
        match (witness, &self.store) {
            (Witness::Node(node), _) if map.node(node).is_some() => {
                self.ask_node(node, kernel).await
            }
            (Witness::Store, Some(store)) if kernel != map.control() => {
                Self::ask_store(store.clone(), kernel).await
            }
            _ => Some(Moment::default()),
        }
    }

    async fn ask_node(&self, node: NodeId, kernel: KernelId) -> Option<Moment> {
        let is_own = node == self.control.incarnations.me;

        for patience in NODE_TRIES {
            let ask = async |question| {
                let response = self.peers.ask(node, question, patience).await?;
                // A node that was removed must not shut a kernel.
                (is_own || timeout(patience, self.peers.believes(node)).await == Ok(true))
                    .then_some(response)
            };
            if let Some(Response::Reach(moment)) = ask(Question::Reach(kernel)).await {
                return Some(moment);
            }
        }
        None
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
