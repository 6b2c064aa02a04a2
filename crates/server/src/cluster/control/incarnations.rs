//! Which process is each node now, and where.
//!
//! Recovery makes up for a node that has forgotten its promises, but not for two processes that make
//! promises under one number. So every start of a node is an [`Incarnation`], all incarnations of a node
//! have one order, and a node hears only the latest that it knows of. Four rules make that safe without
//! the control plane:
//!
//! 1. A node speaks to a peer's new disk only once its own disk has a record of it.
//! 2. A node passes on all that it knows, on every connection, ahead of whatever it says next.
//! 3. A node that learns of a later incarnation first stops counting what the earlier one promised.
//! 4. A node that learns of its own successor speaks to nobody.
//!
//! A replica counts only after it has heard witnesses who overlap every majority. So every majority
//! with the earlier process in it holds a witness who bars that process, and who tells the leader so.
//! `docs/internals/rejoin.md` has the whole argument.
//!
//! An operator's order to move a node, or to give up its disk, is a *vacancy*: an incarnation that no process has.
//! It bars all earlier ones by the same rules, and any start at its address outranks it.
//!
//! In a secure cluster a peer may be heard before it is known not to have been removed. What it says of
//! other nodes is then a *rumour*. That bars an earlier process here, which is all that the argument needs.
//! But it is neither saved nor passed on, so a lie ends when the liar is found out.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::time::SystemTime;

use crank_control::Map;
use crank_node::{Event, NodeId};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use crate::runtime::inbox::Inbox;

/// The `boot` of a vacancy whose disk an operator has given up.
const DISK_LOST: u64 = 1;

/// One start of a node, or a vacancy. A later disk outranks every start of an earlier disk.
///
/// The numbers follow the clock, so that a start usually outranks even those that its disk has never
/// heard of. Safety needs only that all nodes agree on the order.
#[derive(Debug, Clone, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Incarnation {
    /// Rises whenever a disk takes the node's place, and with every vacancy.
    pub disk: u64,
    /// Rises at every start. It is 0 in a vacancy.
    pub start: u64,
    /// Random, except in a vacancy.
    pub boot: u64,
    /// Where its peers dial it.
    pub address: String,
    /// Whether another disk is known to have been this node before.
    pub is_replacement: bool,
}

/// The latest incarnation of some nodes.
pub type Latest = BTreeMap<NodeId, Incarnation>;

/// The latest incarnation of each node, as far as this process has heard.
pub struct Incarnations {
    pub me: NodeId,
    /// This process.
    pub own: Incarnation,
    /// Each with the edition that brought it.
    known: watch::Sender<BTreeMap<NodeId, (u64, Incarnation)>>,
    /// Rises with every change, under the lock of `known`.
    edition: AtomicU64,
    /// What is on the disk.
    saved: watch::Sender<Latest>,
    /// By who told them.
    rumours: Mutex<BTreeMap<NodeId, Latest>>,
    /// Spares every message the lock of `rumours`.
    has_rumours: AtomicBool,
    inbox: Inbox,
}

impl Incarnation {
    /// The first start of an empty disk.
    pub fn first_at(address: &str) -> Self {
        Self { address: address.to_owned(), ..Self::default() }.replaced()
    }

    /// The next start of the same disk.
    pub fn restarted(&self) -> Self {
        Self { start: later_than(self.start), boot: rand::random(), ..self.clone() }
    }

    /// The first start of a disk that takes this one's place.
    pub fn replaced(&self) -> Self {
        Self { disk: later_than(self.disk), is_replacement: self.disk > 0, ..self.restarted() }
    }

    /// The vacancy that bars this start, and every other at its address.
    pub fn moved_to(&self, address: &str) -> Self {
        let boot = if self.is_lost() { DISK_LOST } else { 0 };
        Self { disk: later_than(self.disk), start: 0, boot, address: address.to_owned(), ..*self }
    }

    /// The vacancy that bars this start, and tells replicas not to wait for the next.
    pub fn given_up(&self) -> Self {
        Self { boot: DISK_LOST, ..self.moved_to(&self.address) }
    }

    pub fn is_vacancy(&self) -> bool {
        self.start == 0
    }

    pub fn is_lost(&self) -> bool {
        self.is_vacancy() && self.boot == DISK_LOST
    }
}

fn later_than(number: u64) -> u64 {
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    number.saturating_add(1).max(now.as_micros() as u64)
}

impl Incarnations {
    /// Starts from what the disk remembers.
    pub fn new(me: NodeId, own: Incarnation, saved: Latest, inbox: Inbox) -> Self {
        let known = saved.clone().into_iter().chain([(me, own.clone())]);
        let known = watch::Sender::new(known.map(|(node, it)| (node, (1, it))).collect());
        let (edition, saved) = (AtomicU64::new(1), watch::Sender::new(saved));
        let (rumours, has_rumours) = Default::default();
        Self { me, own, known, edition, saved, rumours, has_rumours, inbox }
    }

    /// Takes in news. The node is told of it ahead of any message that is delivered afterwards.
    pub fn learn(&self, news: impl IntoIterator<Item = (NodeId, Incarnation)>) {
        self.known.send_if_modified(|known| {
            let before = self.edition();
            for (node, heard) in news {
                if known.get(&node).is_none_or(|(_, latest)| *latest < heard) {
                    let edition = self.edition.fetch_add(1, SeqCst) + 1;
                    if known.insert(node, (edition, heard)).is_some() && node != self.me {
                        self.inbox.announce(|| Event::PeerSuperseded(node));
                    }
                }
            }
            self.edition() != before
        });
    }

    /// Tells the node of each disk that was given up, once a crash would not take that back.
    pub async fn announce_lost(self: Arc<Self>) {
        let (mut saved, mut told) = (self.saved.subscribe(), Latest::new());
        loop {
            let mut lost = saved.borrow_and_update().clone();
            lost.retain(|&node, it| it.is_lost() && node != self.me);
            // Under this lock, no later start can be announced ahead of the loss.
            self.known.send_if_modified(|known| {
                for (&node, it) in &lost {
                    if told.get(&node) != Some(it) && known[&node].1 == *it {
                        self.inbox.announce(|| Event::DiskLost(node));
                    }
                }
                false
            });
            told = lost;
            let _ = saved.changed().await;
        }
    }

    /// Takes in rumours. Returns whether they are the teller's first, and so have yet to be [settled](Self::settle).
    pub fn suspect(&self, teller: NodeId, mut news: Latest) -> bool {
        let mut are_first = false;
        self.known.send_if_modified(|known| {
            news.retain(|node, heard| known.get(node).is_none_or(|(_, latest)| latest < heard));
            if news.is_empty() {
                return false;
            }
            let mut rumours = self.rumours.lock();
            are_first = !rumours.contains_key(&teller);
            self.has_rumours.store(true, SeqCst);
            let told = rumours.entry(teller).or_default();
            for (node, heard) in news {
                if told.get(&node).is_none_or(|before| *before < heard) {
                    told.insert(node, heard);
                    if known.contains_key(&node) && node != self.me {
                        self.inbox.announce(|| Event::PeerSuperseded(node));
                    }
                }
            }
            true
        });
        are_first
    }

    /// Learns a teller's rumours, or forgets them.
    pub fn settle(&self, teller: NodeId, are_true: bool) {
        loop {
            // They are learned before they are dropped, so that no earlier process is heard in between.
            let told = self.rumours.lock().get(&teller).cloned();
            self.learn(told.iter().filter(|_| are_true).flat_map(Latest::clone));
            let mut rumours = self.rumours.lock();
            if rumours.get(&teller) == told.as_ref() {
                rumours.remove(&teller);
                return self.has_rumours.store(!rumours.is_empty(), SeqCst);
            }
        }
    }

    /// Rises with every change. It is never 0.
    pub fn edition(&self) -> u64 {
        self.edition.load(SeqCst)
    }

    /// The present edition, and what has changed since another.
    pub fn since(&self, edition: u64) -> (u64, Latest) {
        let known = self.known.borrow();
        let news = known.iter().filter(|(_, (brought, _))| *brought > edition);
        (self.edition(), news.map(|(&node, (_, it))| (node, it.clone())).collect())
    }

    /// Returns once there is an edition after this one.
    pub async fn until_after(&self, edition: u64) {
        let _ = self.known.subscribe().wait_for(|_| self.edition() > edition).await;
    }

    pub fn of(&self, node: NodeId) -> Option<Incarnation> {
        self.known.borrow().get(&node).map(|(_, it)| it.clone())
    }

    /// The same for a member, even if it has never been heard.
    pub fn of_member(&self, map: &Map, node: NodeId) -> Option<Incarnation> {
        let address = map.node(node)?.profile.peer.clone();
        Some(self.of(node).unwrap_or(Incarnation { address, ..Incarnation::default() }))
    }

    /// Whether this process and that one are both the latest of their nodes.
    pub fn may_hear(&self, peer: NodeId, theirs: &Incarnation) -> bool {
        let known = self.known.borrow();
        let is_latest = |node, one| known.get(&node).is_some_and(|(_, latest)| latest == one);
        let outranks = |told: &Latest| told.get(&peer).is_some_and(|later| later > theirs);
        let is_doubted = peer != self.me
            && self.has_rumours.load(SeqCst)
            && self.rumours.lock().values().any(outranks);
        is_latest(peer, theirs) && is_latest(self.me, &self.own) && !is_doubted
    }

    /// Returns once this process [may not hear](Self::may_hear) that one.
    pub async fn until_barred(&self, peer: NodeId, theirs: &Incarnation) {
        let mut changes = self.known.subscribe();
        while self.may_hear(peer, theirs) {
            let _ = changes.changed().await;
        }
    }

    /// Waits for a process to take this one's place.
    pub async fn successor(&self) -> Incarnation {
        self.until_barred(self.me, &self.own).await;
        self.of(self.me).expect("a node knows of itself")
    }

    /// Notes what has been written to the disk.
    pub fn note_saved(&self, saved: Latest) {
        self.saved.send_replace(saved);
    }

    /// Returns once what the disk holds of a node passes a test.
    pub async fn until_saved(&self, node: NodeId, test: impl Fn(&Incarnation) -> bool) {
        let _ = self.saved.subscribe().wait_for(|it| it.get(&node).is_some_and(&test)).await;
    }

    /// Where a node is best dialled. This node's map may be too old to have heard of a move.
    pub fn address(&self, map: &Map, node: NodeId) -> Option<String> {
        Some(self.of_member(map, node)?.address)
    }

    /// The node that was last to start at an address, of those that have not left it.
    pub fn node_at(&self, map: &Map, address: &str) -> Option<NodeId> {
        let nodes = map.nodes().map(|(node, _)| node);
        let there = nodes.filter(|&node| self.address(map, node).as_deref() == Some(address));
        there.max_by_key(|&node| self.of(node).map(|it| it.start))
    }
}

#[test]
fn a_vacancy_outranks_every_start_of_the_old_folder_and_no_start_at_its_own_address() {
    let first = Incarnation::first_at("here:1");
    let (moved, lost) = (first.moved_to("there:1"), first.given_up());
    for vacancy in [&moved, &lost] {
        assert!(first.restarted().restarted() < *vacancy && *vacancy < vacancy.restarted());
        assert!(!vacancy.restarted().is_vacancy());
    }
    assert!(!moved.is_lost() && lost.is_lost() && lost.moved_to("there:1").is_lost());
}
