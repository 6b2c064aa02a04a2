//! Carries a leader's packets to other kernels, through loss and changes of leader.
//!
//! The streams themselves are kernel state, and exactly-once is the kernel's doing. This only decides
//! when to speak: it sends each packet once, holds bare acks back in the hope of a ride, and asks where
//! the receiver stands when acks stop coming or either side has a new leader. All that it knows has
//! passed the gate.
//!
//! A busy kernel goes on reporting a gap long after the missing messages have reached its leader. To send them again
//! each time would make it busier still. So a leader notes what it has queued, and neither asks for that nor logs it twice.
//! Nor does it log the messages that come after a gap, which the kernel would only turn down.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use crank_kernel::{BatchIndex, Era, KernelId, Packet, Query, StreamPosition};
use rustc_hash::FxHashMap;

use super::carriers::Carriers;
use super::path::{Arrivals, Carriage, Path};
use crate::context::Context;
use crate::id::era_of;
use crate::message::Body;
use crate::way::Way;
use crate::{Instant, NodeId, Remark, StuckStream};

/// A bare ack for this many messages or bytes does not wait, for the sender's window may depend on it.
const URGENT_ACK: u64 = 256;
const URGENT_ACK_BYTES: usize = 256 << 10;

/// With less than this unacknowledged, no window is anywhere near full.
const TRICKLE_BYTES: usize = 8 << 10;

/// A smaller repeat costs the log next to nothing, and is left to the kernel.
const REPEAT_BYTES_MIN: usize = 1 << 10;

pub struct Streams {
    me: KernelId,
    term: u64,
    /// The last batch that anything here was learned from.
    batch: BatchIndex,
    /// The start of its hash.
    hash: u64,
    /// The number of the kernel's last cut, as of that batch.
    cut: u64,
    streams: FxHashMap<KernelId, Stream>,
    carriers: Carriers,
    /// The peers of which a packet may be waiting for one that it has overtaken.
    unsettled: BTreeSet<KernelId>,
    /// When the bare acks that wait are sent anyway.
    acks_due: Option<Instant>,
    /// Bare acks from peers, which wait for a batch to ride in.
    idle_acks: BTreeMap<KernelId, Packet>,
    /// Until it is known what earlier leaders have sent: each peer's last packet that acknowledges any of that.
    early: Option<BTreeMap<KernelId, Packet>>,
}

#[derive(Default)]
struct Stream {
    /// As far as the gate has released, so no other leader can have sent other messages under these numbers.
    sent: u64,
    /// As heard, so it may be ahead of the kernel.
    acked: u64,
    received: u64,
    /// The messages up to this one are on their way to the kernel, and since when `received` has been short of that.
    queued: (u64, Instant),
    /// The peer's, as heard.
    era: Era,
    /// About how much of the kernel's window is in use: what was sent since an ack last went in.
    unlogged_bytes: usize,
    /// The ack that the peer was last sent, and whether it is owed another.
    told: u64,
    owes_ack: bool,
    /// What has come since, and whether the ack that is owed has been put off once.
    untold_bytes: usize,
    is_ack_put_off: bool,
    path: Path,
    arrivals: Arrivals,
    /// The route's, when the last packet was sent.
    edition: u64,
    /// When to probe, if `acked` is still short of `sent` then.
    probe_at: Instant,
    probes: u32,
    /// Since when `acked` has been what it is, and short of `sent`.
    waits_since: Instant,
    /// From where messages were last sent again, and until when that is the answer. Every packet that was under
    /// way when one was lost asks for the same.
    resent: Option<(u64, Instant)>,
}

impl Streams {
    pub fn new(me: KernelId, term: u64) -> Self {
        let (batch, hash, cut, streams, unsettled, acks_due, idle_acks) = Default::default();
        let (carriers, early) = (Carriers::new(me), Some(BTreeMap::new()));
        Self {
            me,
            term,
            batch,
            hash,
            cut,
            streams,
            carriers,
            unsettled,
            acks_due,
            idle_acks,
            early,
        }
    }

    /// Learns the number of the last cut, which must come before [`take_over`](Self::take_over) and be of the same batch.
    pub fn hear_of_cut(&mut self, number: u64) {
        self.cut = self.cut.max(number);
    }

    /// Takes over the streams that earlier leaders left. The probes also tell peers who leads now.
    ///
    /// Returns the packets that have waited for this.
    pub fn take_over(
        &mut self,
        cx: &mut Context,
        positions: Vec<StreamPosition>,
        (batch, hash): (BatchIndex, u64),
    ) -> Vec<Packet> {
        (self.batch, self.hash) = (self.batch, self.hash).max((batch, hash));
        for StreamPosition { peer, sent, acked, received } in positions {
            let stream = self.streams.entry(peer).or_default();
            stream.sent = stream.sent.max(sent);
            stream.acked = stream.acked.max(acked);
            stream.received = stream.received.max(received);
            stream.waits_since = cx.now.steady;
            self.probe(cx, peer);
        }
        self.early.take().into_iter().flat_map(BTreeMap::into_values).collect()
    }

    pub fn send_batch(&mut self, cx: &mut Context, packets: Vec<Packet>) {
        if let Some(silent) = self.carriers.count_batch(cx) {
            self.node_lost(cx, silent);
        }
        packets.into_iter().for_each(|packet| self.send(cx, packet));
    }

    pub fn send(&mut self, cx: &mut Context, mut packet: Packet) {
        (self.batch, self.hash) = (self.batch, self.hash).max((packet.batch, packet.hash));
        self.cut = self.cut.max(packet.cut);
        let stream = self.streams.entry(packet.to).or_default();
        if packet.ack > stream.received {
            (stream.received, stream.queued.1) = (packet.ack, cx.now.steady);
        }
        packet.resend &= stream.queued_through(cx) <= packet.ack;
        if let Some((_, until)) = &mut stream.resent
            && packet.count > 0
            && packet.first <= stream.sent
        {
            *until = cx.now.steady + cx.config.timing.heartbeat;
        }
        if stream.acked >= stream.sent {
            stream.await_progress(cx);
        }
        stream.sent = stream.sent.max(packet.first + u64::from(packet.count) - 1);
        stream.unlogged_bytes += packet.messages.len();
        let bare = packet.count == 0 && !packet.resend;
        let is_urgent =
            stream.received - stream.told >= URGENT_ACK || stream.untold_bytes >= URGENT_ACK_BYTES;
        if bare && !is_urgent {
            stream.owes_ack = true;
            self.acks_due.get_or_insert(cx.now.steady + cx.config.timing.ack_delay());
        } else {
            self.transmit(cx, packet);
        }
    }

    /// Notes from which node a packet has come, and how. Gives it back unless it has overtaken another.
    pub fn arrive(
        &mut self,
        cx: &mut Context,
        packet: Packet,
        (node, way, carriage): (NodeId, Way, Carriage),
    ) -> Option<Packet> {
        let peer = packet.from;
        if !self.is_near(cx, node) {
            self.carriers.count_packet(cx);
        }
        let carrier = carriage.carrier.filter(|&it| it != cx.config.me);
        if self.streams.entry(peer).or_default().path.hear(Carriage { carrier, ..carriage }) {
            self.probe(cx, peer);
        }
        let stream = self.streams.entry(peer).or_default();
        let expects_loss = packet.probe && !carriage.is_patient;
        let may_wait = self.early.is_none() && packet.era == stream.era && !expects_loss;
        let next = if may_wait { stream.queued_through(cx) + 1 } else { u64::MAX };
        let admitted = stream.arrivals.admit(cx, (packet, way), next);
        self.unsettled.extend(admitted.is_none().then_some(peer));
        admitted
    }

    /// A packet that had overtaken another, and need wait no longer.
    pub fn pass_early(&mut self, cx: &Context) -> Option<Packet> {
        self.unsettled.retain(|peer| self.streams[peer].arrivals.deadline().is_some());
        self.unsettled.iter().find_map(|peer| {
            let stream = self.streams.get_mut(peer)?;
            stream.arrivals.pass(stream.queued_through(cx) + 1, cx.now.steady)
        })
    }

    /// Gives back a packet unless it acknowledges more than is known to have left.
    ///
    /// A leader that has been deposed without knowing it may be sent the ack of its successor's message, and replies to that. It
    /// would take them for those of its own message of that number. Should its log be the only one to survive, the reopened kernel
    /// would believe that this message had arrived.
    pub fn admit(&mut self, packet: Packet) -> Option<Packet> {
        let sent = self.streams.get(&packet.from).map_or(0, |stream| stream.sent);
        if packet.ack <= sent {
            return Some(packet);
        }
        if let Some(early) = &mut self.early {
            early.insert(packet.from, packet);
        }
        None
    }

    /// Notes a packet from a peer. Returns the query for what it missed, if it asks for that.
    pub fn hear(&mut self, cx: &mut Context, packet: &Packet) -> Option<Query> {
        let stream = self.streams.entry(packet.from).or_default();
        if packet.era < stream.era {
            return None;
        }
        stream.untold_bytes += packet.messages.len();
        if packet.probe {
            // It may be our acks that are lost.
            stream.path.doubt(cx);
            cx.routes.want(packet.from, cx.now.steady);
        }
        // A peer that was reopened may have forgotten what it acknowledged.
        if packet.ack > stream.acked || packet.era > stream.era {
            (stream.era, stream.acked) = (packet.era, packet.ack);
            stream.await_progress(cx);
        }
        let answered = |(after, until)| packet.ack == after && cx.now.steady < until;
        if !packet.resend || packet.ack < stream.acked || stream.resent.is_some_and(answered) {
            return None;
        }
        // The messages leave only once the kernel has found them, and the gate has let them go.
        stream.resent = Some((packet.ack, cx.now.steady + cx.config.timing.election));
        stream.path.fail(cx.now.steady);
        cx.remark(self.me, Remark::StreamResent(packet.from));
        Some(Query::Resend { to: packet.from, after: packet.ack })
    }

    /// Gives back a packet that is worth a batch. One that only acknowledges a trickle is kept.
    pub fn sift(&mut self, cx: &Context, mut packet: Packet) -> Option<Packet> {
        let stream = self.streams.entry(packet.from).or_default();
        let mut shows_gap = false;
        if packet.count > 0 && packet.era == stream.era {
            let (through, next) =
                (stream.queued_through(cx), packet.first + u64::from(packet.count));
            shows_gap = packet.first > through + 1 && self.early.is_none();
            if shows_gap || (next <= through + 1 && packet.messages.len() >= REPEAT_BYTES_MIN) {
                (packet.first, packet.count, packet.messages) = (next, 0, Bytes::new());
            } else if packet.first <= through + 1 {
                let since = if through > stream.received { stream.queued.1 } else { cx.now.steady };
                stream.queued = (through.max(next - 1), since);
            }
        }
        let asks = packet.probe || packet.resend || shows_gap;
        let bare = packet.count == 0 && !asks && packet.era == stream.era;
        if bare
            && packet.ack >= stream.sent.max(stream.acked)
            && stream.unlogged_bytes < TRICKLE_BYTES
        {
            self.idle_acks.insert(packet.from, packet);
            return None;
        }
        if packet.ack >= stream.sent {
            stream.unlogged_bytes = 0;
        }
        Some(packet)
    }

    /// The acks that were kept.
    pub fn take_idle_acks(&mut self) -> impl Iterator<Item = Packet> {
        std::mem::take(&mut self.idle_acks).into_values().inspect(|packet| {
            self.streams.entry(packet.from).or_default().unlogged_bytes = 0;
        })
    }

    /// A peer has a new leader, or there is a new way to it. It may have missed anything.
    pub fn peer_found(&mut self, cx: &mut Context, peer: KernelId) {
        // What is carried has not depended on the link that works again.
        let edition = cx.routes.edition(peer);
        let is_affected = |it: &&mut Stream| !it.path.has_carriers() || it.edition != edition;
        if let Some(stream) = self.streams.get_mut(&peer).filter(is_affected) {
            (stream.resent, stream.probes) = (None, 0);
            stream.path.hear(Carriage::default());
            if stream.acked < stream.sent || stream.owes_ack {
                self.probe(cx, peer);
            }
        }
    }

    pub fn carriers(&self) -> &Carriers {
        &self.carriers
    }

    pub fn carriers_mut(&mut self) -> &mut Carriers {
        &mut self.carriers
    }

    /// If the node was a carrier, tells its peers of another, and finds out what was lost with it.
    pub fn node_lost(&mut self, cx: &mut Context, node: NodeId) {
        self.carriers.lose(cx, node);
        for peer in self.peers(|_| true) {
            if self.streams.entry(peer).or_default().path.lose(node) {
                self.probe(cx, peer);
            }
        }
    }

    pub fn prove_way(&mut self, peer: KernelId, way: Way) {
        self.streams.entry(peer).and_modify(|stream| stream.path.prove(way));
    }

    pub fn deadline(&self) -> Option<Instant> {
        let early = self.unsettled.iter().filter_map(|peer| self.streams[peer].arrivals.deadline());
        early.chain(self.acks_due).min()
    }

    pub fn poll(&mut self, cx: &mut Context) {
        if self.acks_due.take_if(|due| *due <= cx.now.steady).is_some() {
            for peer in self.peers(|stream| stream.owes_ack) {
                let stream = self.streams.entry(peer).or_default();
                if cx.is_contended() && !std::mem::replace(&mut stream.is_ack_put_off, true) {
                    self.acks_due = Some(cx.now.steady + cx.config.timing.ack_delay());
                } else {
                    self.transmit(cx, self.bare_packet(peer));
                }
            }
        }
    }

    /// Probes the streams whose acks are overdue. An ack takes about two of the peer's batches, and
    /// while our own batches wait for `busy`, the peer's probably do too.
    pub fn tick(&mut self, cx: &mut Context, busy: Duration) {
        let (now, slack) = (cx.now.steady, (busy * 2).min(cx.config.timing.election));
        for peer in self.peers(|it| it.acked < it.sent && it.probe_at + slack <= now) {
            cx.routes.want(peer, now);
            cx.remark(self.me, Remark::StreamStalled(peer));
            self.streams.entry(peer).or_default().path.be_patient();
            self.probe(cx, peer);
        }
        for peer in self.peers(|_| true) {
            let way = self.streams.entry(peer).or_default().path.begin_trial(cx);
            if let Some((way, leader)) = way.zip(cx.routes.leader(peer)) {
                let trial = Body::WayTrial { from: self.me, is_answer: false };
                cx.send_by(way, leader.node, peer, trial);
            }
        }
    }

    pub fn stuck(&self, cx: &Context) -> impl Iterator<Item = StuckStream> {
        let is_long = |since| cx.since(since) > cx.config.timing.stream_stuck_after();
        let stuck = self.peers(|stream| stream.acked < stream.sent && is_long(stream.waits_since));
        stuck.into_iter().map(|to| {
            let reason = match cx.routes.live_leader(to, cx.now.steady) {
                Some(_) => {
                    "that kernel's leader answers, but takes no input; mend what its status says"
                }
                None => {
                    "no leader of that kernel answers; start a majority of its replicas, or mend \
                         the links to them"
                }
            };
            StuckStream { to, reason: reason.to_owned() }
        })
    }

    fn peers(&self, chosen: impl Fn(&Stream) -> bool) -> Vec<KernelId> {
        let chosen = self.streams.iter().filter(|(_, stream)| chosen(stream));
        let mut peers: Vec<_> = chosen.map(|(&peer, _)| peer).collect();
        peers.sort_unstable();
        peers
    }

    fn probe(&mut self, cx: &mut Context, peer: KernelId) {
        let stream = self.streams.entry(peer).or_default();
        stream.probes = stream.probes.saturating_add(1);
        stream.probe_at = cx.now.steady + patience(cx, stream.probes);
        stream.path.doubt(cx);
        let probe = stream.acked < stream.sent;
        self.transmit(cx, Packet { probe, ..self.bare_packet(peer) });
    }

    /// A node of this group gets a packet with each batch anyway.
    fn is_near(&self, cx: &Context, node: NodeId) -> bool {
        node == cx.config.me || cx.config.placement.group(self.me).contains(&node)
    }

    fn bare_packet(&self, to: KernelId) -> Packet {
        let Stream { sent, received, .. } = self.streams[&to];
        let (first, messages) = (sent + 1, Bytes::new());
        Packet {
            from: self.me,
            to,
            era: era_of(self.term),
            batch: self.batch,
            hash: self.hash,
            cut: self.cut,
            ack: received,
            first,
            count: 0,
            messages,
            probe: false,
            resend: false,
        }
    }

    fn transmit(&mut self, cx: &mut Context, packet: Packet) {
        let (peer, leader) = (packet.to, cx.routes.leader(packet.to));
        let is_near = leader.is_some_and(|it| self.is_near(cx, it.node));
        let stream = self.streams.entry(peer).or_default();
        match leader {
            Some(receiver) => {
                stream.edition = cx.routes.edition(peer);
                stream.told = stream.told.max(packet.ack);
                stream.owes_ack &= stream.told < stream.received;
                (stream.untold_bytes, stream.is_ack_put_off) = (0, false);
                let (way, carriage) = match cx.routes.way(peer) {
                    Way::Direct if !is_near => {
                        self.carriers.count_packet(cx);
                        let carriers = &self.carriers;
                        stream.path.take(carriers.to(peer), carriers.are_crowded(), cx.now.steady)
                    }
                    way => {
                        stream.path = Path::default();
                        (way, Carriage::default())
                    }
                };
                cx.tally.carried_packets += u64::from(way.is_carried());
                let (term, receiver_term) = (self.term, receiver.term);
                let rides = carriage.carrier == Some(way.first_hop(receiver.node))
                    && (self.carriers.wait_for_rides() || is_bare_ack(&packet));
                let body = Body::Stream { term, receiver_term, packet, carriage };
                match rides {
                    true => cx.send_riding(way, receiver.node, peer, body),
                    false => cx.send_by(way, receiver.node, peer, body),
                }
                if cx.routes.way(peer) != Way::Direct {
                    // Or nobody would notice that the direct way works again.
                    cx.routes.want(peer, cx.now.steady);
                }
            }
            // The kernel has the messages, and `peer_found` will take it from here.
            None => {
                (stream.owes_ack, stream.path) = (true, Path::default());
                cx.routes.want(peer, cx.now.steady);
            }
        }
    }
}

impl Stream {
    /// The last message that the kernel has or is about to get. One that it is long in taking, it may have turned down.
    fn queued_through(&self, cx: &Context) -> u64 {
        let (through, since) = self.queued;
        let is_believed = cx.since(since) < cx.config.timing.queued_believed_for();
        self.received.max(if is_believed { through } else { 0 })
    }

    fn await_progress(&mut self, cx: &Context) {
        self.waits_since = cx.now.steady;
        (self.probes, self.probe_at) = (0, cx.now.steady + patience(cx, 0));
    }
}

/// Whether a packet has no message and asks nothing, so that no request waits for it.
pub fn is_bare_ack(packet: &Packet) -> bool {
    packet.count == 0 && !packet.probe && !packet.resend
}

/// How long to wait for an ack after so many probes have gone unanswered.
fn patience(cx: &Context, probes: u32) -> Duration {
    let timing = cx.config.timing;
    timing.heartbeat.saturating_mul(probes.saturating_add(2)).min(timing.election)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn acking(from: u32, ack: u64) -> Packet {
        let (era, batch, messages) = Default::default();
        let (from, to, probe, resend) = (KernelId(from), KernelId(0), false, false);
        Packet {
            from,
            to,
            era,
            batch,
            hash: 0,
            cut: 0,
            ack,
            first: 1,
            count: 0,
            messages,
            probe,
            resend,
        }
    }

    #[test]
    fn packets_are_put_in_order_for_a_moment_after_their_way_has_changed() {
        let (cx, mut streams) = (&mut Context::for_tests(), Streams::new(KernelId(0), 2));
        streams.take_over(cx, Vec::new(), (BatchIndex(9), 0));
        let mut taken = |cx: &mut Context, came: &[(u64, Way)]| {
            let mut firsts = Vec::new();
            for &(first, way) in came {
                let packet = Packet { first, count: 1, ..acking(1, 0) };
                let mut next = streams.arrive(cx, packet, (NodeId(2), way, Carriage::default()));
                while let Some(packet) = next.take().or_else(|| streams.pass_early(cx)) {
                    firsts.extend(streams.sift(cx, packet).map(|it| (it.first, it.count)));
                }
            }
            firsts
        };
        let (direct, carried) = (Way::Direct, Way::Carried(NodeId(3), None));
        let overtaking = [(1, direct), (4, carried), (3, carried), (2, direct)];
        assert_eq!(taken(cx, &overtaking), [1, 2, 3, 4].map(|first| (first, 1)));

        // Message 5 is lost. The kernel is shown the gap, and none of what follows it.
        assert_eq!(taken(cx, &[(6, carried)]), []);
        cx.now.steady = cx.now.steady + cx.config.timing.overtaken_within();
        assert_eq!(taken(cx, &[(7, carried)]), [(8, 0), (7, 0)]);
    }

    #[test]
    fn a_new_leader_keeps_each_peers_last_packet_until_it_knows_what_was_sent() {
        let cx = &mut Context::for_tests();
        let mut streams = Streams::new(KernelId(0), 2);
        for early in [acking(1, 4), acking(1, 5), acking(2, 6)] {
            assert_eq!(streams.admit(early), None);
        }

        let at = |peer| StreamPosition { peer: KernelId(peer), sent: 5, acked: 0, received: 0 };
        let kept = streams.take_over(cx, vec![at(1), at(2)], (BatchIndex(9), 0));
        assert_eq!(kept, [acking(1, 5), acking(2, 6)]);
        let admitted = Vec::from_iter(kept.into_iter().filter_map(|it| streams.admit(it)));
        assert_eq!(admitted, [acking(1, 5)]);

        // A reopened kernel moves its numbers on without a message, and says so in a bare packet.
        streams.send(cx, Packet { to: KernelId(2), first: 7, ..acking(0, 0) });
        assert_eq!(streams.admit(acking(2, 6)), Some(acking(2, 6)));
    }
}
