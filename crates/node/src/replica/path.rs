//! How one stream's packets travel: directly, or through the [carriers](super::carriers) that its two ends have named.
//!
//! A stream takes its carriers at once, and changes them freely. A packet may then overtake an earlier one, so for a moment
//! after each change the receiver puts them back in order. Only a way that has lost something must prove itself again.

use crank_kernel::Packet;
use serde::{Deserialize, Serialize};

use crate::context::Context;
use crate::way::Way;
use crate::{Instant, NodeId};

/// What a packet says of carriers.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Carriage {
    /// Its sender wants to be sent to through this node.
    pub carrier: Option<NodeId>,
    /// The one that it named before has died or stalled.
    pub is_replacement: bool,
    /// Its sender's carriers have too many packets.
    pub is_crowded: bool,
    /// Those of either end have, so this packet may wait for the stream's next.
    pub may_wait: bool,
    /// It is a probe, but only because an acknowledgement is late. What it has overtaken may yet come.
    pub is_patient: bool,
}

/// The sending side.
#[derive(Default)]
pub struct Path {
    /// What each end has last said.
    ours: Carriage,
    theirs: Carriage,
    /// Until then an acknowledgement is overdue, and the carriers may be the cause.
    direct_until: Instant,
    /// A way that may have lost something, and when to try it next.
    failed: Option<(Way, Instant)>,
}

/// The receiving side.
#[derive(Default)]
pub struct Arrivals {
    way: Way,
    /// Until then, what came by the way before may still be under way.
    settled_at: Instant,
    /// The packets that have overtaken another.
    early: Vec<Packet>,
}

impl Path {
    /// The way for the next packet, which names this carrier, and what it is to say.
    pub fn take(
        &mut self,
        carrier: Option<NodeId>,
        is_crowded: bool,
        now: Instant,
    ) -> (Way, Carriage) {
        let Carriage { is_replacement, is_patient, .. } = self.ours;
        let may_wait = is_crowded || self.theirs.is_crowded;
        self.ours = Carriage { carrier, is_crowded, may_wait, ..Carriage::default() };
        let best = self.best();
        self.failed.take_if(|(way, _)| *way != best);
        let way = if now < self.direct_until || self.failed.is_some() { Way::Direct } else { best };
        (way, Carriage { is_replacement, is_patient, ..self.ours })
    }

    /// Notes what the other end says. True if what was sent before may be lost.
    pub fn hear(&mut self, theirs: Carriage) -> bool {
        std::mem::replace(&mut self.theirs, theirs).carrier.is_some() && theirs.is_replacement
    }

    /// Whether the other end was told to send through this node, which the next packet is then to take back.
    pub fn lose(&mut self, node: NodeId) -> bool {
        self.ours.is_replacement |= self.ours.carrier == Some(node);
        self.ours.is_replacement
    }

    /// The next packet is a probe for no other reason than a late acknowledgement.
    pub fn be_patient(&mut self) {
        self.ours.is_patient = true;
    }

    pub fn has_carriers(&self) -> bool {
        self.best() != Way::Direct
    }

    /// One end waits for an acknowledgement, so the answer had better go directly.
    pub fn doubt(&mut self, cx: &Context) {
        self.direct_until = cx.now.steady + cx.config.timing.heartbeat;
    }

    /// The other end has missed something.
    pub fn fail(&mut self, now: Instant) {
        self.failed = Some((self.best(), now)).filter(|&(way, _)| way != Way::Direct);
    }

    /// The way by which to ask for an answer, if it is time for that.
    pub fn begin_trial(&mut self, cx: &Context) -> Option<Way> {
        let (way, due) = self.failed.as_mut().filter(|(_, due)| *due <= cx.now.steady)?;
        *due = cx.now.steady + cx.config.timing.way_trial_pause();
        Some(*way)
    }

    /// An answer has come by this way.
    pub fn prove(&mut self, way: Way) {
        self.failed.take_if(|(failed, _)| *failed == way);
    }

    fn best(&self) -> Way {
        Way::carried_by(self.ours.carrier, self.theirs.carrier)
    }
}

impl Arrivals {
    /// Takes a packet that has come by a way, and gives it back unless it has probably overtaken message `next`.
    pub fn admit(
        &mut self,
        cx: &Context,
        (packet, way): (Packet, Way),
        next: u64,
    ) -> Option<Packet> {
        if std::mem::replace(&mut self.way, way) != way && self.early.is_empty() {
            self.settled_at = cx.now.steady + cx.config.timing.overtaken_within();
        }
        if packet.first <= next || cx.now.steady >= self.settled_at {
            return Some(packet);
        }
        let place = self.early.partition_point(|it| it.first <= packet.first);
        self.early.insert(place, packet);
        None
    }

    /// A packet that was kept, if it no longer has to wait for message `next`.
    pub fn pass(&mut self, next: u64, now: Instant) -> Option<Packet> {
        let is_due = self.early.first()?.first <= next || now >= self.settled_at;
        is_due.then(|| self.early.remove(0))
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.early.first().map(|_| self.settled_at)
    }
}

#[test]
fn a_path_takes_its_carriers_at_once_but_a_way_that_has_failed_only_after_a_proof() {
    let (mut path, ours, theirs) = (Path::default(), Some(NodeId(2)), Some(NodeId(7)));
    let now = Instant::default();
    assert_eq!(path.take(ours, false, now).0, Way::carried_by(ours, None));
    assert!(!path.hear(Carriage { carrier: theirs, ..Carriage::default() }));
    let both = Way::carried_by(ours, theirs);
    assert_eq!(path.take(ours, false, now).0, both);
    path.fail(now);
    assert_eq!(path.take(ours, false, now).0, Way::Direct);
    path.prove(both);
    assert_eq!(path.take(ours, false, now).0, both);

    assert!(!path.lose(NodeId(3)) && path.lose(NodeId(2)));
    let said = [(); 2].map(|()| path.take(None, false, now).1);
    assert_eq!(said.map(|it| it.is_replacement), [true, false]);
    assert!(path.hear(said[0]), "its carrier may have died");
}
