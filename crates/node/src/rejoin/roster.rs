//! Knows which boot of each peer is alive, and shuts out the promises of dead ones.
//!
//! In a group of five, a restarted replica may join without hearing from one peer. Suppose that
//! peer leads, and has counted the old boot's acknowledgement of an entry. The three witnesses
//! truthfully say that they lack the entry; then one of them receives and acknowledges it, and it is
//! committed by a majority of which one member has forgotten it for good. Votes go the same way.
//!
//! So the witnesses spread the news, ahead of anything that they promise later:
//!
//! - A replica gives each peer a **pass**, and hears only Raft messages that show it. To renew a
//!   pass is to forget what that peer has promised, and to void all that it has in flight.
//! - A replica's **roster** lists the boot of each peer that it has met. It meets a boot that shows
//!   the current pass, and then renews the pass. So it only ever moves on to later boots, although
//!   boots are random and have no order.
//! - A Raft message names the **edition** of its sender's roster, and is heard only once that
//!   roster has been read. If the reader finds news of a third member in it that differs from its
//!   own, it renews that member's pass.
//!
//! Nothing here is saved, and replicas never need to agree. An ordinary restart renews the passes
//! of the restarted replica and of no other, so the rest of the group does not notice.
//!
//! A replica cannot tell a stranger from a member that its own log has yet to name, so it keeps a link
//! to whoever speaks to it. No link is ever dropped, or an old pass would become valid again.

#[cfg(test)]
pub(super) mod counters;

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{Hello, Testimony};
use crate::NodeId;

/// Names one start of one replica. It must be random, never derived from what a disk holds.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Boot(pub u64);

/// Whoever shows a pass has been alive since it was issued.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Pass {
    issuer: Boot,
    serial: u64,
}

/// What a message says of its own age.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Stamp {
    sender: Boot,
    edition: u64,
    pass: Option<Pass>,
}

/// The part of a [`Hello`] that keeps passes and rosters up to date.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Greeting {
    stamp: Stamp,
    /// The serial of the pass that the receiver is to show.
    issued: u64,
    met: Met,
    wants_answer: bool,
}

/// The boots that a replica has met.
type Met = BTreeMap<NodeId, Boot>;

/// One replica's links to its peers.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub(super) struct Roster {
    me: NodeId,
    boot: Boot,
    met: Met,
    /// How often `met` has changed.
    edition: u64,
    /// At most one for each node of the cluster.
    links: BTreeMap<NodeId, Link>,
    /// Those that it speaks to unasked.
    peers: Vec<NodeId>,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
struct Link {
    /// The serial of the pass that the peer must show.
    issued: u64,
    /// The pass to show to the peer.
    held: Option<Pass>,
    /// The latest edition read of the peer's roster, in the boot last met.
    read: Option<(u64, Met)>,
    /// Given since the pass was issued.
    testimony: Option<Testimony>,
    owed: Owed,
}

/// What is waiting to be sent on a link. Only the latest word matters, so there is no queue.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Owed {
    #[default]
    Nothing,
    Word,
    Question,
}

impl Roster {
    pub fn new(me: NodeId, boot: Boot) -> Self {
        Self { me, boot, met: Met::new(), edition: 0, links: BTreeMap::new(), peers: Vec::new() }
    }

    pub fn me(&self) -> NodeId {
        self.me
    }

    /// Sets whom it speaks to unasked. Any that are new to it are greeted.
    pub fn turn_to(&mut self, nodes: impl Iterator<Item = NodeId>) {
        self.peers.clear();
        for node in nodes.filter(|&node| node != self.me) {
            if !self.peers.contains(&node) {
                self.peers.push(node);
            }
            self.links.entry(node).or_insert(Link { owed: Owed::Question, ..Link::default() });
        }
    }

    pub fn edition(&self) -> u64 {
        self.edition
    }

    /// Takes in a peer's greeting, and returns the members whose passes that has renewed.
    pub fn greet(&mut self, from: NodeId, hello: &Hello) -> Vec<NodeId> {
        let Greeting { stamp, issued, met, wants_answer } = &hello.greeting;
        let shows_pass = self.shows_pass(from, *stamp);
        let link = self.link(from);

        let offered = Pass { issuer: stamp.sender, serial: *issued };
        let is_new_pass =
            link.held.is_none_or(|held| held.issuer != offered.issuer || held.serial < *issued);
        if is_new_pass {
            link.held = Some(offered);
        }
        if is_new_pass || !shows_pass || *wants_answer {
            link.owe(Owed::Word);
        }

        let mut renewed = Vec::new();
        if shows_pass && !self.has_met(from, stamp.sender) {
            self.meet(from, stamp.sender);
            renewed.push(from);
        }
        // A replica that abstains promises nothing, and its half-filled roster would only cause
        // false alarms.
        if self.has_met(from, stamp.sender) && hello.testimony.floor.is_some() {
            renewed.extend(self.read(from, stamp.edition, met));
        }
        renewed
    }

    /// Keeps a peer's testimony, if it was given under the current pass.
    pub fn hear(&mut self, from: NodeId, hello: &Hello) {
        let Greeting { stamp, met, .. } = &hello.greeting;
        // Only a witness that has met this boot will spread the news of it.
        let has_met_me = met.get(&self.me) == Some(&self.boot);
        if self.shows_pass(from, *stamp) && self.has_met(from, stamp.sender) && has_met_me {
            self.link(from).testimony = Some(hello.testimony.clone());
        }
    }

    /// Whether a Raft message is current. If not, its sender is asked to greet this replica.
    pub fn check(&mut self, from: NodeId, stamp: Stamp) -> bool {
        let is_alive = self.shows_pass(from, stamp) && self.has_met(from, stamp.sender);
        let link = self.link(from);
        let is_current = is_alive && link.has_read(stamp.edition);
        if !is_current {
            link.owe(Owed::Question);
        }
        is_current
    }

    pub fn stamp(&self, to: NodeId) -> Stamp {
        // Until it has met a boot, a leader still believes that boot to hold its forerunner's log.
        let held = self.links.get(&to).and_then(|link| link.held);
        let pass = held.filter(|pass| self.has_met(to, pass.issuer));
        Stamp { sender: self.boot, edition: self.edition, pass }
    }

    pub fn poll_greeting(&mut self) -> Option<(NodeId, Greeting)> {
        let (&to, link) = self.links.iter_mut().find(|(_, link)| link.owed != Owed::Nothing)?;
        let greeting = Greeting {
            stamp: Stamp { sender: self.boot, edition: self.edition, pass: link.held },
            issued: link.issued,
            met: self.met.clone(),
            wants_answer: std::mem::take(&mut link.owed) == Owed::Question,
        };
        Some((to, greeting))
    }

    /// Renews a peer's pass, and returns that peer, if it has one.
    pub fn renew(&mut self, peer: NodeId) -> Vec<NodeId> {
        self.links.get_mut(&peer).map(Link::renew).map(|()| peer).into_iter().collect()
    }

    /// Renews every pass, and returns every peer.
    pub fn renew_all(&mut self) -> Vec<NodeId> {
        self.links.values_mut().for_each(Link::renew);
        self.links.keys().copied().collect()
    }

    pub fn tell_all(&mut self) {
        self.owe_all(Owed::Word);
    }

    pub fn ask_all(&mut self) {
        self.owe_all(Owed::Question);
    }

    pub fn ask(&mut self, peer: NodeId) {
        self.link(peer).owe(Owed::Question);
    }

    pub fn drop_testimonies(&mut self) {
        self.links.values_mut().for_each(|link| link.testimony = None);
    }

    pub fn testimonies(&self) -> Vec<(NodeId, Testimony)> {
        self.links
            .iter()
            .filter_map(|(&peer, link)| Some((peer, link.testimony.clone()?)))
            .collect()
    }

    pub fn is_peer(&self, node: NodeId) -> bool {
        self.peers.contains(&node)
    }

    pub fn has_heard(&self, node: NodeId) -> bool {
        node == self.me || self.links.get(&node).is_some_and(|link| link.testimony.is_some())
    }

    fn owe_all(&mut self, owed: Owed) {
        self.peers.iter().for_each(|&peer| self.links.entry(peer).or_default().owe(owed));
    }

    fn meet(&mut self, peer: NodeId, boot: Boot) {
        self.met.insert(peer, boot);
        self.edition += 1;
        let link = self.link(peer);
        link.read = None;
        link.renew();
        // Sent unasked, the new edition arrives ahead of the Raft messages that name it.
        self.tell_all();
    }

    /// Reads a peer's roster, and renews the pass of each member that it casts doubt on.
    fn read(&mut self, from: NodeId, edition: u64, theirs: &Met) -> Vec<NodeId> {
        if self.link(from).has_read(edition) {
            return Vec::new();
        }
        let before = self.link(from).read.replace((edition, theirs.clone()));
        let mut doubted = Vec::new();
        for (member, boot) in self.met.iter().filter(|&(&member, _)| member != from) {
            // A gap counts too: an earlier boot of the peer may have met a later one of the member.
            let differs = theirs.get(member) != Some(boot);
            let is_news =
                before.as_ref().is_none_or(|(_, old)| old.get(member) != theirs.get(member));
            if differs && is_news {
                doubted.push(*member);
            }
        }
        doubted.iter().for_each(|&member| self.link(member).renew());
        doubted
    }

    fn shows_pass(&self, from: NodeId, stamp: Stamp) -> bool {
        let issued = |link: &Link| Pass { issuer: self.boot, serial: link.issued };
        stamp.pass.is_some() && stamp.pass == self.links.get(&from).map(issued)
    }

    fn has_met(&self, peer: NodeId, boot: Boot) -> bool {
        self.met.get(&peer) == Some(&boot)
    }

    fn link(&mut self, peer: NodeId) -> &mut Link {
        self.links.entry(peer).or_default()
    }
}

impl Link {
    fn renew(&mut self) {
        self.issued += 1;
        self.testimony = None;
        self.owe(Owed::Word);
    }

    fn owe(&mut self, owed: Owed) {
        self.owed = self.owed.max(owed);
    }

    fn has_read(&self, edition: u64) -> bool {
        self.read.as_ref().is_some_and(|&(latest, _)| latest >= edition)
    }
}
