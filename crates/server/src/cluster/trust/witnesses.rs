//! Asking other nodes whether this node's map is current, before anything is granted on it.
//!
//! A node that was down, paused or cut off may have missed a removal, and a certificate alone then proves
//! nothing. So it asks the control kernel's replicas, the seeds and a few others, and weighs their
//! [`Testimony`]. It does so before it hears a new process of a peer, before it takes a peer's news of the map,
//! and before it signs anything. The questions have [connections of their own](super::witness_line), which grant nothing, so nodes
//! that all start at once can ask each other.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use crank_control::Map;
use crank_node::NodeId;
use crank_trust::now_ms;
use futures_util::future::join_all;
use futures_util::stream::{FuturesUnordered, StreamExt};
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use rustls::ClientConfig;
use tokio::time::{Instant, timeout_at};

use super::Lease;
use super::testimony::{Clocks, Statement, Testimony};
use super::witness_line::{Answer, Heard, Inquiry, WitnessLine};
use crate::Settings;
use crate::absence::Moment;
use crate::cluster::control::Control;
use crate::peer::is_removed;
use crate::timeouts::trust_witnesses::{BELIEF, FRESH, LEASE_PAUSE, LONG_PATIENCE, PATIENCE};

/// Besides the control kernel's replicas and the seeds, which may all be down.
const BYSTANDERS: usize = 5;
/// The lease is renewed when this much of it has passed, so an outage may last for nearly all of it.
const LEASE_USED_MAX: f64 = 0.01;

/// A map that has just been confirmed, and the time by most of the clocks.
pub struct Confirmed {
    pub map: Arc<Map>,
    pub clocks: Clocks,
}

/// Decides which peers a node of a secure cluster hears, and which it believes.
pub struct Witnesses {
    me: NodeId,
    control: Arc<Control>,
    settings: Settings,
    tls: Arc<ClientConfig>,
    lease: Arc<Lease>,
    /// Locked while a round is under way, so that all who wait share the next.
    latest: tokio::sync::Mutex<Option<Round>>,
    processes: Mutex<BTreeMap<NodeId, Process>>,
    /// The peers about which a long round is under way.
    unadmitted: Mutex<BTreeSet<NodeId>>,
    /// To those that were last asked. Each leads to one disk of its node, which also fixes the address.
    lines: Mutex<BTreeMap<NodeId, (u64, Arc<WitnessLine>)>>,
}

struct Round {
    began: Instant,
    dated: Moment,
    testimony: Arc<Testimony>,
}

/// The process of a peer that was last admitted.
#[derive(Clone, Copy)]
struct Process {
    /// It is on no disk, so a thief's process has another.
    secret: u64,
    is_issuer: bool,
    /// When others last spoke for it, if it has ever been seen to be a member on a confirmed map.
    vouched: Option<Moment>,
    /// Others are being asked about it, and nobody waits for their answer.
    is_in_question: bool,
}

impl Witnesses {
    pub fn new(
        me: NodeId,
        control: Arc<Control>,
        settings: Settings,
        tls: Arc<ClientConfig>,
    ) -> Self {
        let (latest, processes, unadmitted, lines) = Default::default();
        let lease = Arc::new(Lease::load(&settings.data_dir, settings.security.map_lease));
        Self { me, control, settings, tls, lease, latest, processes, unadmitted, lines }
    }

    pub fn lease(&self) -> &Arc<Lease> {
        &self.lease
    }

    /// Renews the lease whenever that is due, and keeps it on the disk.
    pub async fn keep_lease(self: Arc<Self>) {
        let (mut saved, mut warned_halves) = (None::<Moment>, 0);
        let between_saves = self.settings.security.map_lease.mul_f64(LEASE_USED_MAX);
        loop {
            if self.lease.review() > LEASE_USED_MAX {
                self.ask_around(Instant::now() + LONG_PATIENCE).await;
            }
            if saved.is_none_or(|at| at.elapsed() > between_saves) {
                let lease = Arc::clone(&self.lease);
                if let Ok(Ok(())) = tokio::task::spawn_blocking(move || lease.save()).await {
                    saved = Some(Moment::now());
                }
            }
            let halves = (2.0 * self.lease.review()).min(2.0) as u8;
            if halves > std::mem::replace(&mut warned_halves, halves) {
                tracing::error!(
                    "most of the control kernel's nodes have not been heard for {}% of \
                     --map-lease, after which this node serves nobody",
                    50 * halves
                );
            }
            tokio::time::sleep(LEASE_PAUSE).await;
        }
    }

    pub fn map(&self) -> Arc<Map> {
        self.control.map()
    }

    /// Asks now, and returns the map if that confirms it. The word of the node that is left out does not count.
    pub async fn confirm(&self, left_out: Option<NodeId>) -> Option<Confirmed> {
        let testimony = self.consult(Duration::ZERO).await;
        let map = self.map();
        let clocks = testimony.clocks(&map, now_ms());
        testimony.confirms(&map, left_out).then_some(Confirmed { map, clocks })
    }

    /// Has the control kernel's replicas read the map from it. Says whether this node now has every change from before that moment.
    pub async fn catch_up_with(&self, moment: Moment) -> bool {
        let testimony = self.ask_around_for(true, Instant::now() + self.patience()).await;
        testimony.is_current_at(&self.map(), moment)
    }

    /// The time by most of the clocks, so that one wrong clock dates no revocation.
    pub async fn now_ms(&self) -> u64 {
        self.consult(Duration::ZERO).await.clocks(&self.map(), now_ms()).late_ms
    }

    /// Whether any node answered when this one last asked.
    pub async fn were_heard(&self) -> bool {
        self.latest.lock().await.as_ref().is_some_and(|round| !round.testimony.is_empty())
    }

    /// The seeds, each with whether it has just shown that it has the authority's key.
    pub async fn seeds(&self, am_issuer: bool) -> Vec<(NodeId, bool)> {
        let (map, deadline) = (self.map(), Instant::now() + self.patience());
        let ask = async |seed| match seed == self.me {
            true => (seed, am_issuer),
            false => {
                let heard = timeout_at(deadline, self.ask(&map, seed, false)).await;
                (seed, matches!(heard, Ok(Some(Heard { is_issuer: true, .. }))))
            }
        };
        let seeds = self.settings.seeds.iter().filter_map(|seed| map.node_at(seed));
        join_all(seeds.map(ask).collect::<Vec<_>>()).await
    }

    /// Whether to hear the process at the other end of a connection, which has proved to be this peer.
    pub async fn admit(self: &Arc<Self>, peer: NodeId, secret: u64, is_issuer: bool) -> bool {
        if is_removed(&self.map(), peer) {
            return false;
        }
        if self.processes.lock().get(&peer).is_some_and(|known| known.secret == secret) {
            return true;
        }
        let mut vouched = None;
        if !is_issuer {
            let Some(testimony) = self.find(|it, map| it.admits(map, peer)).await else {
                tokio::spawn(Arc::clone(self).admit_late(peer, secret));
                return false;
            };
            vouched = testimony.confirms(&self.map(), None).then(Moment::now);
        }
        self.processes
            .lock()
            .insert(peer, Process { secret, is_issuer, vouched, is_in_question: false });
        true
    }

    /// Asks about a process again, and waits for slow answers too. If they speak for it, its next call is taken.
    async fn admit_late(self: Arc<Self>, peer: NodeId, secret: u64) {
        if !self.unadmitted.lock().insert(peer) {
            return;
        }
        let known = |all: &BTreeMap<NodeId, Process>| all.get(&peer).map(|it| it.secret);
        let (before, began) = (known(&self.processes.lock()), Moment::now());
        let testimony = self.ask_around(Instant::now() + LONG_PATIENCE).await;
        let (map, mut processes) = (self.map(), self.processes.lock());
        if testimony.admits(&map, peer) && known(&processes) == before {
            let earlier = processes.get(&peer).filter(|it| it.secret == secret);
            let earlier = earlier.and_then(|it| it.vouched);
            let vouched = testimony.confirms(&map, None).then_some(began).or(earlier);
            processes
                .insert(peer, Process { secret, is_issuer: false, vouched, is_in_question: false });
        }
        self.unadmitted.lock().remove(&peer);
    }

    /// Whether a peer is [believed](Self::believe) without asking anybody.
    pub fn believe_at_once(&self, peer: NodeId) -> bool {
        let is_fresh = |vouched: Moment| vouched.elapsed() < BELIEF;
        let process = self.processes.lock().get(&peer).copied();
        process.is_some_and(|it| it.is_issuer || it.vouched.is_some_and(is_fresh))
            && !is_removed(&self.map(), peer)
    }

    /// Whether this process of a peer has ever been believed. If not it asks, so that a later call may say so.
    pub fn have_believed(self: &Arc<Self>, peer: NodeId) -> bool {
        let mut processes = self.processes.lock();
        let Some(process) = processes.get_mut(&peer) else { return false };
        let was_believed = process.is_issuer || process.vouched.is_some();
        if !was_believed && !std::mem::replace(&mut process.is_in_question, true) {
            let (witnesses, secret) = (Arc::clone(self), process.secret);
            tokio::spawn(async move {
                let is_same = |it: &Process| it.secret == secret;
                if !witnesses.believe(peer).await
                    && witnesses.processes.lock().get(&peer).is_some_and(is_same)
                {
                    Arc::clone(&witnesses).admit_late(peer, secret).await;
                }
                witnesses.processes.lock().entry(peer).and_modify(|it| it.is_in_question = false);
            });
        }
        was_believed
    }

    /// Whether to take news of the map, or of other nodes, from a peer that has been admitted.
    pub async fn believe(&self, peer: NodeId) -> bool {
        let process = self.processes.lock().get(&peer).copied();
        let Some(Process { secret, vouched, .. }) = process else { return false };
        if self.believe_at_once(peer) {
            return true;
        }
        let is_member = |it: &Testimony, map: &Map| {
            (vouched.is_some() || it.confirms(map, None)) && it.admits(map, peer)
        };
        if self.find(is_member).await.is_none() {
            return false;
        }
        let mut processes = self.processes.lock();
        let same = processes.get_mut(&peer).filter(|it| it.secret == secret);
        same.map(|it| it.vouched = Some(Moment::now())).is_some()
    }

    /// Testimony that passes a test: the last, if it is fresh, or else the next.
    async fn find(&self, test: impl Fn(&Testimony, &Map) -> bool) -> Option<Arc<Testimony>> {
        let asked = Instant::now();
        let last = self.consult(FRESH).await;
        if test(&last, &self.map()) {
            return Some(last);
        }
        Some(self.consult(asked.elapsed()).await).filter(|next| test(next, &self.map()))
    }

    /// The testimony of a round that began no longer than this before the call.
    async fn consult(&self, age_max: Duration) -> Arc<Testimony> {
        let called = Instant::now();
        let mut latest = self.latest.lock().await;
        let serves = |round: &&Round| round.began >= called || round.dated.elapsed() < age_max;
        if let Some(round) = latest.as_ref().filter(serves) {
            return Arc::clone(&round.testimony);
        }
        let (began, dated) = (Instant::now(), Moment::now());
        let testimony = Arc::new(self.ask_around(began + self.patience()).await);
        Arc::clone(&latest.insert(Round { began, dated, testimony }).testimony)
    }

    async fn ask_around(&self, deadline: Instant) -> Testimony {
        self.ask_around_for(false, deadline).await
    }

    /// Also takes in the news of those that it believes.
    async fn ask_around_for(&self, wants_latest: bool, deadline: Instant) -> Testimony {
        let (map, mut testimony, mut news) = (self.map(), Testimony::new(self.me), Vec::new());
        let began_ms = now_ms();
        let ask = async |node| (node, self.ask(&map, node, wants_latest).await);
        let mut awaited = self.choose(&map);
        let mut asked: FuturesUnordered<_> = awaited.iter().copied().map(ask).collect();
        // A thief may be the one who makes up a majority, so every replica gets its time to contradict it.
        awaited.retain(|&node| map.group(map.control()).is_some_and(|group| group.holds(node)));
        while !(awaited.is_empty() && testimony.confirms(&map, None))
            && let Ok(Some((node, answer))) = timeout_at(deadline, asked.next()).await
        {
            awaited.remove(&node);
            let Some(Heard { answer, is_issuer, asked }) = answer else { continue };
            let Answer { news: delta, clock_ms, behind_by } = answer;
            let removed = delta.as_ref().map_or([self.me].into(), |it| it.removed().collect());
            testimony.add(
                node,
                Statement { is_issuer, clock_ms, removed, behind: behind_by.map(|by| (asked, by)) },
            );
            news.extend(delta.map(|delta| (is_issuer, node, delta)));
        }
        // What issuers say may show others to be no members.
        news.sort_by_key(|(is_issuer, ..)| !is_issuer);
        for (_, node, delta) in news {
            if testimony.believes(&self.map(), node) {
                self.control.learn(delta);
            }
        }
        if testimony.confirms(&self.map(), None) {
            self.lease.renew(began_ms);
        }
        testimony
    }

    /// How long a round may take: twice what it last took to hear a majority of the control kernel, within bounds.
    pub fn patience(&self) -> Duration {
        let (map, lines) = (self.map(), self.lines.lock());
        let voters = map.group(map.control()).map_or(&[][..], |group| &group.wanted);
        let delay = |node: &NodeId| match *node == self.me {
            true => Some(Duration::ZERO),
            false => lines.get(node)?.1.delay(),
        };
        let mut known = Vec::from_iter(voters.iter().filter_map(delay));
        known.sort_unstable();
        let needed = known.get(voters.len() / 2).copied().unwrap_or_default();
        (2 * needed).clamp(PATIENCE, LONG_PATIENCE)
    }

    /// A bystander that has answered is asked again, since it takes no handshake.
    fn choose(&self, map: &Map) -> BTreeSet<NodeId> {
        let replicas = map.group(map.control()).into_iter().flat_map(|group| group.holders());
        let seeds =
            self.settings.seeds.iter().filter_map(|it| self.control.incarnations.node_at(map, it));
        let is_other = |node: &NodeId| *node != self.me && !is_removed(map, *node);
        let mut chosen = BTreeSet::from_iter(replicas.chain(seeds).filter(is_other));
        let nodes = map.nodes().map(|(node, _)| node);
        let mut bystanders =
            Vec::from_iter(nodes.filter(|it| is_other(it) && !chosen.contains(it)));
        bystanders.shuffle(&mut rand::rng());
        let mut lines = self.lines.lock();
        // One that is being asked has another holder.
        let is_in_use =
            |(_, line): &(_, Arc<WitnessLine>)| line.is_open() || Arc::strong_count(line) > 1;
        bystanders.sort_by_key(|node| !lines.get(node).is_some_and(is_in_use));
        chosen.extend(bystanders.into_iter().take(BYSTANDERS));
        lines.retain(|node, _| chosen.contains(node));
        chosen
    }

    async fn ask(&self, map: &Map, node: NodeId, wants_latest: bool) -> Option<Heard> {
        let latest = self.control.incarnations.of_member(map, node)?;
        let line = {
            let mut lines = self.lines.lock();
            if lines.get(&node).is_none_or(|(disk, _)| *disk != latest.disk) {
                let address = self.settings.dial(&latest.address).to_owned();
                let line = WitnessLine::new(node, address, Arc::clone(&self.tls));
                lines.insert(node, (latest.disk, Arc::new(line)));
            }
            Arc::clone(&lines[&node].1)
        };
        let (cluster, version) = (map.charter().id, map.version());
        line.ask(Inquiry { cluster, node: self.me, version, wants_latest }).await
    }
}
