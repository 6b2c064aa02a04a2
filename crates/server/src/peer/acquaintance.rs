//! How a node makes itself known, and decides whether a peer is the process that it should hear.

use std::convert::Infallible;
use std::sync::Arc;

use crank_control::Profile;
use crank_node::sizes::encoded_bytes;
use crank_node::{Message, NodeId};
use futures_util::stream::{FuturesUnordered, StreamExt};
use tokio::time::{sleep, timeout};

use super::handshake::Hello;
use super::{HANDSHAKE_LIMIT, PeerError, Peers, Socket, is_removed, within};
use crate::cluster::control::Latest;
use crate::cluster::join::knock::{self, Knock, Member, Purpose, Reception};
use crate::cluster::survey::SQUAD;
use crate::timeouts::peer_acquaintance::{CALL_LIMIT, CALL_PAUSE, RUMOUR_PAUSE};

impl Peers {
    /// Keeps calling on the seeds that this node has no connection to, so that wiped ones join this cluster
    /// and found no other. If one belongs to this cluster's successor, this node is dismissed.
    pub async fn call_on_seeds(&self, profile: &Profile) -> Infallible {
        let (control, me) = (&self.desk.control, self.hello.node);
        let member = Member { cluster: self.hello.charter.id, node: me };
        let shape = self.settings.shape();
        let ours = Knock {
            shape,
            profile: profile.clone(),
            is_blank: false,
            member: Some(member),
            purpose: Purpose::Visit,
            clock_ms: 0,
        };
        let call = async |seed: &str| {
            let knocked =
                knock::at(self.settings.dial(seed), self.trust.as_deref(), &ours, |_| false);
            match within(CALL_LIMIT, knocked).await {
                Ok(Reception::Refused(why)) => {
                    tracing::warn!("the seed {seed} turns this node away: {why}");
                }
                Ok(Reception::Succeeded(successor)) => {
                    if let Some(why) = crate::succession::give_way(control, &successor).await {
                        self.dismiss(why);
                    }
                }
                _ => {}
            }
        };
        let call_on = async |seed| {
            // A seed that has hung never answers, and its successor must be called all the same.
            let mut calls = FuturesUnordered::new();
            loop {
                let map = control.map();
                // A seed is called about as often in a large cluster as in a small one.
                let squads = map.nodes().count().div_ceil(SQUAD);
                let pause = CALL_PAUSE.mul_f64(squads as f64 * rand::random_range(0.5..1.0));
                let answers = async { while calls.next().await.is_some() {} };
                let _ = tokio::join!(sleep(pause), timeout(pause, answers));
                let is_linked = |node| node != me && self.is_linked(node);
                if !control.incarnations.node_at(&map, seed).is_some_and(is_linked) {
                    calls.push(call(seed));
                }
            }
        };
        let others = self.settings.seeds.iter().filter(|seed| **seed != profile.peer);
        let calls: Vec<_> = others.map(String::as_str).map(call_on).collect();
        futures_util::future::join_all(calls).await;
        std::future::pending().await
    }

    /// What this node says of itself to a peer.
    pub(super) fn hello_to(&self, to: NodeId) -> Hello {
        Hello { to, knows: self.desk.control.incarnations.of(to), ..self.hello.clone() }
    }

    /// This node's map may be too old to say that the peer was removed.
    pub(super) async fn check_membership(
        &self,
        stream: &Socket,
        theirs: &Hello,
    ) -> Result<(), PeerError> {
        let Some(trust) = &self.trust else { return Ok(()) };
        let is_admitted = trust.witnesses().admit(theirs.node, theirs.secret, stream.is_issuers());
        if is_admitted.await { Ok(()) } else { Err(PeerError::Unconfirmed) }
    }

    /// Takes in what a peer says of other nodes' starts.
    pub(super) fn hear_news(&self, teller: NodeId, news: Latest) {
        let control = &self.desk.control;
        let witnesses = self.trust.as_ref().map(|trust| trust.witnesses());
        let Some(witnesses) = witnesses.filter(|it| !it.believe_at_once(teller)) else {
            return control.incarnations.learn(news);
        };
        if control.incarnations.suspect(teller, news) {
            let (control, witnesses) = (Arc::clone(control), Arc::clone(witnesses));
            self.runtime.spawn(async move {
                let is_out = || is_removed(&control.map(), teller);
                while !is_out() && !witnesses.believe(teller).await {
                    sleep(RUMOUR_PAUSE).await;
                }
                control.incarnations.settle(teller, !is_out());
            });
        }
    }

    /// Holds back a reply of the control kernel until its sender is believed, since the map follows such
    /// replies and any peer can pose as that kernel's leader. One that is dropped is asked for again.
    /// The map also follows that kernel's log, so its replica hears no process that has never been believed.
    /// Drops whatever a removed node has written or passed on, and everything while the map is too old to say who that is.
    pub(super) fn screen(self: &Arc<Self>, from: NodeId, message: Message) -> Option<Message> {
        if !message.is_admissible(from, |node| is_removed(&self.desk.control.map(), node)) {
            return None;
        }
        let Some(trust) = &self.trust else { return Some(message) };
        if trust.witnesses().lease().has_lapsed() {
            return None;
        }
        let control = self.hello.charter.kernel.control();
        if message.is_within_group_of(control) {
            return trust.witnesses().have_believed(from).then_some(message);
        }
        if !message.is_reply_of(control) || trust.witnesses().believe_at_once(from) {
            return Some(message);
        }
        let (peers, place) =
            (Arc::clone(self), Arc::clone(&self.answering).try_acquire_owned().ok()?);
        self.runtime.spawn(async move {
            if peers.believes(from).await {
                let bytes = encoded_bytes(&message);
                peers.desk.inbox.deliver(from, vec![message], bytes).await;
            }
            drop(place);
        });
        None
    }

    /// The seconds that this node's certificate has left, if it should have been renewed long ago.
    pub fn certificate_overdue_s(&self) -> Option<u64> {
        self.trust.as_ref()?.overdue_s()
    }

    /// Whether this node is a seed with the authority's key.
    pub fn is_issuing_seed(&self) -> bool {
        self.trust.as_ref().is_some_and(|trust| trust.is_issuer())
            && self.settings.seeds.contains(&self.hello.incarnation.address)
    }

    /// Ends a handshake: takes in what the peer has said, and fails unless messages may pass.
    pub(super) async fn admit(&self, theirs: &Hello) -> Result<(), PeerError> {
        let Hello { node, incarnation, to, knows, generation, .. } = theirs;
        if *generation != self.hello.generation {
            if generation.number > self.hello.generation.number {
                let (control, later) = (self.desk.control.clone(), *generation);
                let decided =
                    tokio::task::spawn_blocking(move || control.generations().move_on_to(later));
                if let Ok(Err(error)) = decided.await {
                    tracing::error!("cannot leave a generation that has ended: {error}");
                }
            }
            return Err(PeerError::Stranger(format!("it is of generation {generation}")));
        }
        let incarnations = &self.desk.control.incarnations;
        incarnations.learn([(*node, incarnation.clone())]);
        // A copy that is turned away may know of a copy of this node.
        if incarnations.of(*node).as_ref() == Some(incarnation) {
            self.hear_news(*node, knows.iter().map(|it| (*to, it.clone())).collect());
        }
        if !incarnations.may_hear(*node, incarnation) {
            return Err(PeerError::Superseded);
        }
        let saved = incarnations.until_saved(*node, |it| it.disk >= incarnation.disk);
        timeout(HANDSHAKE_LIMIT, saved).await.map_err(|_| PeerError::Unrecorded)
    }
}
