//! The node: its replicas, its door, and the sorting of events between them.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crank_kernel::{BatchIndex, Era, Hash, KernelId, Query};
use rand_core::Rng;

use crate::archive::{Order, Recorded};
use crate::cluster_rules::ClusterRules;
use crate::context::Context;
use crate::date::Arrival;
use crate::door::Door;
use crate::message::Body;
use crate::replica::{Replica, is_bare_ack};
use crate::replicas::Replicas;
use crate::routes::{Ask, Leader};
use crate::sizes::BATCH_BYTES_MAX;
use crate::timing::TIDY_INTERVAL;
use crate::way::{Detour, Way};
use crate::{
    Config, Effect, Event, Freshness, Instant, Message, NodeId, Now, Operation, ReplicaStatus,
    Reply, Run, SavedLog, Stop, Tally,
};

/// A crowded stream gets a packet every so many of the shortest beats.
const STREAM_BEATS: u32 = 4;

/// A carrier sends its leader at most so many packets of answers in the shortest beat.
const ANSWERS_A_BEAT: u32 = 4;

/// Hosts replicas. A driver loops: `handle` all that has happened, `poll` once, carry out the
/// effects, and sleep until the next event or the `deadline`.
pub struct Node {
    cx: Context,
    door: Door,
    replicas: Replicas,
    /// No replica's deadline is earlier.
    next_wake: Instant,
    next_tick: Instant,
    next_tidy: Instant,
    is_sealed: bool,
}

impl Node {
    /// A node that has just started, with whatever logs its disk held.
    pub fn new(config: Config, mut logs: BTreeMap<KernelId, SavedLog>, now: Now) -> Self {
        assert!(config.limits.batch_bytes <= BATCH_BYTES_MAX, "a batch must fit in a frame");
        let hosts = |id: &KernelId| {
            let is_saved = logs.get(id).is_some_and(|log| log.label.is_some() || log.damaged);
            config.shard.has(*id) && (is_saved || config.placement.group(*id).contains(&config.me))
        };
        let hosted: Vec<_> = config.placement.kernels().filter(hosts).collect();
        let mut cx = Context::new(config, now);
        let mut replicas = Replicas::default();
        for id in hosted {
            replicas.host(id, || Replica::new(&mut cx, id, logs.remove(&id).unwrap_or_default()));
        }
        Self {
            cx,
            door: Door::default(),
            replicas,
            next_wake: now.steady,
            next_tick: now.steady,
            next_tidy: now.steady + TIDY_INTERVAL,
            is_sealed: false,
        }
    }

    /// Takes note of the time, so that a status is not as of the last event.
    pub fn set_time(&mut self, now: Now) {
        self.cx.set_time(now);
    }

    /// Takes note of an event.
    pub fn handle(&mut self, now: Now, event: Event) {
        self.cx.set_time(now);
        match event {
            Event::Client { ticket, .. } if self.is_sealed => {
                let detail = "the cluster is being recovered; retry later";
                let problem = crank_kernel::Problem::new(crank_kernel::Code::Unavailable, detail);
                self.cx.effects.push(Effect::Reply(ticket, Reply::Refused(problem)));
            }
            _ if self.is_sealed => {}
            Event::Seal => {
                self.is_sealed = true;
                self.door.dismiss_clients(&mut self.cx);
            }
            Event::Client { ticket, kernel, operation, age, patience } => {
                if let Some(replica) = self.replicas.get_mut(kernel)
                    && let Some(problem) = replica.refuse_early(&mut self.cx, &operation, patience)
                {
                    return self.cx.effects.push(Effect::Reply(ticket, Reply::Refused(problem)));
                }
                let here = match (&operation, self.replicas.get(kernel)) {
                    // The leader has the latest events.
                    (Operation::Read(Query::Events(_), _), _) => false,
                    (Operation::Read(_, Freshness::AtLeast(batch)), Some(replica)) => {
                        replica.can_read(&self.cx, *batch)
                    }
                    _ => false,
                };
                let arrival = Arrival { at: now, age, patience };
                self.door.admit(&mut self.cx, (ticket, arrival), kernel, operation, here);
            }
            Event::Message(from, message) => self.receive(from, message),
            Event::PeerLost(peer) => {
                self.with_each(|replica, cx| replica.peer_lost(cx, peer));
                for kernel in self.cx.routes.lost(peer) {
                    self.door.lost(&mut self.cx, kernel, peer);
                }
            }
            Event::PeerSending(peer) => self.with_each(|replica, cx| replica.await_peer(cx, peer)),
            Event::PeerSuperseded(peer) => {
                if self.cx.lost_disks.remove(&peer) {
                    self.with_each(Replica::follow_lost_disks);
                }
                self.with_each(|replica, cx| replica.doubt(cx, peer));
            }
            Event::DiskLost(peer) => {
                self.cx.lost_disks.insert(peer);
                self.with_each(Replica::follow_lost_disks);
            }
            Event::Written(synced) => {
                while let Some((id, kernel, _)) =
                    self.cx.unsynced.pop_front_if(|write| write.0 <= synced)
                {
                    self.with(kernel, |replica, cx| replica.written(cx, id));
                }
            }
            Event::Usage(usage) => {
                self.cx.speedometer.note(usage, now.steady);
                self.cx.beat.set_contended(self.cx.is_contended());
            }
            Event::Read(kernel, entry) => {
                self.with(kernel, |replica, cx| replica.take_read(cx, entry))
            }
            Event::Revoked(number) => self.cx.revocations.heed(number, now.steady),
            Event::DiskFull(full) => self.cx.disk_full = full,
            Event::Cold(is_cold) => self.cx.is_cold = is_cold,
            Event::Rules(version) => self.cx.rules = ClusterRules::new(version, now.steady),
            Event::Memory(memory) => self.cx.memory = memory,
            Event::Ran(ran) => self.with(ran.id, |replica, cx| replica.ran(cx, ran)),
            Event::Fetched { kernel, term, fetched } => {
                self.with(kernel, |replica, _| replica.take_fetched(term, *fetched))
            }
            Event::Archive(kernel, report) => {
                self.with(kernel, |replica, cx| replica.hear_archive(cx, report))
            }
            Event::Reached(kernel, at) => self.with(kernel, |it, cx| it.hear_of_reach(cx, at)),
            Event::Intervene(kernel, what) => {
                self.with(kernel, |replica, cx| replica.intervene(cx, what))
            }
            Event::Place(kernel, wanted) => {
                let is_here = wanted.members.contains(&self.cx.config.me);
                if self.cx.config.placement.place(kernel, wanted) {
                    if is_here {
                        self.host(kernel);
                    }
                    self.with(kernel, Replica::placed);
                }
            }
            Event::Drain => {
                self.cx.draining = true;
                self.with_each(|_, _| {});
            }
            Event::Farewell => self.door.dismiss_clients(&mut self.cx),
            Event::Stop(step) => self.with_each(|replica, _| replica.prepare_to_stop(step)),
        }
    }

    /// Acts on the events so far and on the time, and appends what is to be done.
    pub fn poll(&mut self, now: Now, effects: &mut Vec<Effect>) {
        self.cx.set_time(now);
        if self.is_sealed {
            return effects.append(&mut self.cx.effects);
        }
        self.keep_time();
        loop {
            while let Some(message) = self.cx.loopback.pop_front() {
                self.receive(self.cx.config.me, message);
            }
            self.door.poll(&mut self.cx);
            self.replicas.poll_stirred(|replica| {
                replica.poll(&mut self.cx);
                let deadline = replica.deadline();
                self.next_wake = self.next_wake.min(deadline);
                deadline
            });
            self.follow_routes();
            let is_done = self.cx.loopback.is_empty() && self.cx.step_replies.is_empty();
            if is_done && !self.replicas.any_is_stirred() {
                break;
            }
        }
        self.cx.outbox.poll(now.steady, &mut self.cx.effects);
        effects.append(&mut self.cx.effects);
    }

    /// The runs that events have called for since the last poll. A driver may start them ahead of the next, which otherwise gives them.
    pub fn take_runs(&mut self) -> impl Iterator<Item = Run> {
        let runs = self.cx.effects.extract_if(.., |effect| matches!(effect, Effect::Run(_)));
        runs.filter_map(|effect| if let Effect::Run(run) = effect { Some(run) } else { None })
    }

    /// When to poll if nothing happens before.
    pub fn deadline(&self) -> Instant {
        if self.is_sealed {
            return self.cx.now.steady + TIDY_INTERVAL;
        }
        let beat = self.cx.beat.deadline(self.cx.now.steady);
        let others =
            [beat, self.cx.routes.deadline(), self.door.deadline(), self.cx.outbox.deadline()];
        others.into_iter().flatten().fold(self.next_tick.min(self.next_wake), Ord::min)
    }

    /// Whether a busy node is between two beats. Until the deadline it then has no use for clients' operations,
    /// or for messages that [are inputs](Message::is_input).
    pub fn awaits_beat(&self) -> bool {
        !self.is_sealed && self.cx.beat.deadline(self.cx.now.steady).is_some()
    }

    /// Until when its driver had better let events gather after a poll. Unless it is busy, that is the time of the poll.
    pub fn rests_until(&self) -> Instant {
        (self.cx.now.steady + self.cx.beat.rest(self.cx.now.steady)).min(self.deadline())
    }

    /// Whether its threads wait for cores, so that it pays to send fewer packets even if something waits for that.
    pub fn is_contended(&self) -> bool {
        self.cx.is_contended()
    }

    /// How each replica here is doing. One that its group has dismissed is no longer here.
    pub fn status(&self) -> Vec<ReplicaStatus> {
        let status = |replica: &Replica| {
            let mut status = replica.status(&self.cx);
            if let Some(reason) = status.reason.as_mut().filter(|_| self.cx.disk_full) {
                *reason += " (this node's disk is short of room)";
            }
            if self.is_sealed && status.state != crate::ReplicaState::Halted {
                let reason = crate::status::SEALED.to_owned();
                (status.state, status.leader, status.reason) =
                    (crate::ReplicaState::CatchingUp, None, Some(reason));
                (status.answers, status.shut) = (false, true);
            }
            status
        };
        self.replicas.values().filter(|it| !it.is_retired()).map(status).collect()
    }

    /// Whether a step of a clean stop is over, which it was told to take.
    pub fn has_done(&self, step: Stop) -> bool {
        self.is_sealed
            || self.replicas.values().all(|replica| replica.is_prepared_to_stop(&self.cx, step))
    }

    /// What it has counted since it started.
    pub fn tally(&self) -> &Tally {
        &self.cx.tally
    }

    /// How many places at its door the steps of combined reads have.
    pub fn read_steps(&self) -> usize {
        self.door.read_steps()
    }

    /// The leader of a kernel, as last heard.
    pub fn leader(&self, kernel: KernelId) -> Option<NodeId> {
        match self.replicas.get(kernel).filter(|it| !it.is_retired()) {
            Some(replica) => replica.leader().map(|(node, _)| node),
            None => self.cx.routes.leader(kernel).map(|leader| leader.node),
        }
    }

    /// This node's own chain hash for a batch that has passed its gate, if it still has that in
    /// memory. It does for every batch since the checkpoint that it loaded, up to the last 10,000.
    pub fn hash(&self, kernel: KernelId, batch: BatchIndex) -> Option<Hash> {
        self.replicas.get(kernel)?.hash(batch)
    }

    /// The batches that have passed the gate here since the newest kept checkpoint. With the history
    /// that the archive holds by then, they make up all there is so far. Nothing, if some are damaged in memory.
    pub fn tail(&self, kernel: KernelId) -> Option<Vec<Recorded>> {
        self.replicas.get(kernel).map_or(Some(Vec::new()), Replica::tail)
    }

    /// Those of [`tail`](Self::tail) that follow a batch, and those that it had released before a restart and has run
    /// again alike. Nothing, if the replica has no kernel to tell them by.
    pub fn tail_after(&self, kernel: KernelId, batch: BatchIndex) -> Option<Vec<Recorded>> {
        self.replicas.get(kernel)?.tail_after(batch)
    }

    /// A replica's log as it is in memory, for mending the copy on the disk.
    pub fn entries(&self, kernel: KernelId) -> Vec<crate::Entry> {
        self.replicas.get(kernel).map(Replica::entries).unwrap_or_default()
    }

    /// What a replica here has for a forced recovery.
    pub fn remnant(&self, kernel: KernelId) -> crate::Remnant {
        self.replicas.get(kernel).map(Replica::remnant).unwrap_or_default()
    }

    /// The last batch that each replica here knows to be committed, even one that has left its group.
    pub fn reaches(&self) -> Vec<(KernelId, (Era, BatchIndex))> {
        self.replicas.values().map(Replica::reach).collect()
    }

    /// Whether its replica lacks no batch that the kernel had committed a few seconds ago.
    pub fn is_level(&self, kernel: KernelId) -> bool {
        self.replicas.get(kernel).is_some_and(Replica::is_level)
    }

    fn keep_time(&mut self) {
        let now = self.cx.now.steady;
        if now >= self.next_tick {
            self.next_tick = self.cx.next_tick();
            self.with_each(Replica::tick);
            self.door.tick(&mut self.cx);
        }
        if now >= self.next_tidy {
            self.next_tidy = now + TIDY_INTERVAL;
            self.with_each(Replica::tidy);
            self.cx.outbox.tidy();
        }
        if now >= self.next_wake {
            self.next_wake = self.replicas.stir_due(now).min(self.next_tick);
        }
    }

    /// Tells those who wait for a leader that one was found, and looks for those that are missing.
    fn follow_routes(&mut self) {
        for kernel in self.cx.routes.take_found() {
            self.door.review(&mut self.cx, kernel);
            self.with_each(|replica, cx| replica.peer_found(cx, kernel));
        }
        for (kernel, ask) in self.cx.routes.poll(self.cx.now.steady) {
            let (me, routes) = (self.cx.config.me, &self.cx.routes);
            let wanted = self.cx.config.placement.group(kernel).iter().copied();
            let group = || wanted.chain(routes.holders(kernel)).collect::<BTreeSet<_>>();
            let directly = |node| (node, Way::Direct);
            let (since, asked_ms) = (routes.members_since(kernel), self.cx.now.steady.ms());
            let question = Body::WhoLeads { since, pass_on: ask == Ask::Around, asked_ms };
            let asked: Vec<_> = match ask {
                Ask::Leader(node, Way::Direct) => vec![directly(node)],
                Ask::Leader(node, way) => vec![directly(node), (node, way)],
                Ask::Preferred => {
                    let preferred = self.cx.config.placement.group(kernel).first().copied();
                    BTreeSet::from([preferred.unwrap_or(me), me])
                        .into_iter()
                        .map(directly)
                        .collect()
                }
                Ask::Group => (&group() | &[me].into()).into_iter().map(directly).collect(),
                Ask::Around => {
                    let (group, neighbour) = (group(), self.pick_neighbour());
                    let others = group.iter().filter(|&&it| it != me && Some(it) != neighbour);
                    let round = others.filter_map(|&it| Some((it, Way::Through(neighbour?))));
                    (&group | &[me].into()).into_iter().map(directly).chain(round).collect()
                }
            };
            for (node, way) in asked {
                self.cx.send_by(way, node, kernel, question.clone());
            }
        }
    }

    /// A peer of one of the replicas here. A leader reaches most of those, whoever else it is cut off from.
    fn pick_neighbour(&mut self) -> Option<NodeId> {
        let peers: Vec<_> = self.replicas.values().flat_map(Replica::peers).collect();
        (self.cx.random.next_u32() as usize).checked_rem(peers.len()).map(|pick| *peers[pick])
    }

    /// Starts a blank replica of a kernel, unless there is one here or it is for another shard.
    fn host(&mut self, kernel: KernelId) {
        if self.cx.config.shard.has(kernel) {
            let blank = || Replica::new(&mut self.cx, kernel, SavedLog::default());
            self.replicas.host(kernel, blank);
        }
    }

    fn receive(&mut self, from: NodeId, mut message: Message) {
        let is_known = self.cx.config.placement.wanted(message.kernel).is_some();
        match message.detour.as_deref_mut() {
            _ if !is_known => {}
            None => self.hear(from, Way::Direct, message),
            Some(_) if !message.body.may_detour() => {}
            Some(&mut Detour { from, way, has_arrived: true, .. }) => self.hear(from, way, message),
            Some(detour) => {
                let next = detour.pass(self.cx.config.me);
                match message.is_carried() {
                    true => self.carry(next, message),
                    false => self.cx.post(next, message),
                }
            }
        }
    }

    /// Passes a message on as a carrier, in as few packets as its hurry allows.
    fn carry(&mut self, next: NodeId, message: Message) {
        let beat = self.cx.config.limits.beat;
        let ours = self.replicas.get(message.kernel).filter(|it| it.peers().contains(&next));
        match &message.body {
            Body::Stream { packet, .. } if ours.is_some() && is_bare_ack(packet) => {
                self.cx.post_paced(next, self.cx.longest_ride_wait(), message)
            }
            Body::Stream { .. } if let Some(replica) = ours => {
                self.cx.post_paced(next, replica.carrier_gap(), message)
            }
            Body::Stream { carriage, .. } if carriage.may_wait => {
                self.cx.post_paced(next, beat * STREAM_BEATS, message)
            }
            // All kernels answer a combined read at about the same moment.
            Body::Return { .. } => self.cx.post_paced(next, beat / ANSWERS_A_BEAT, message),
            _ => self.cx.post(next, message),
        }
    }

    /// Takes a message that has come by some way from the node that wrote it.
    fn hear(&mut self, from: NodeId, way: Way, Message { kernel, body, .. }: Message) {
        let (me, back, now) = (self.cx.config.me, way.reversed(), self.cx.now.steady);
        match body {
            Body::Group { stamp, reading, speech } => match self.replicas.stir(kernel) {
                Some(replica) if !replica.is_retired() => {
                    replica.hear_peer(&mut self.cx, from, (stamp, reading), speech);
                }
                _ => self.cx.send(from, kernel, Body::Absent),
            },
            Body::Rejoin(hello, voter) => {
                if hello.summons {
                    self.host(kernel);
                }
                self.with(kernel, |replica, cx| replica.hear_hello(cx, from, &hello, voter))
            }
            Body::Absent => self.with(kernel, |replica, cx| replica.summon(cx, from)),
            Body::AmINeeded { boot } => {
                self.with(kernel, |replica, cx| replica.consider_dismissal(cx, from, boot))
            }
            Body::Dismissal(dismissal) => {
                self.with(kernel, |replica, cx| replica.hear_dismissal(cx, dismissal))
            }
            Body::Archive(bytes) => {
                self.with(kernel, |replica, cx| replica.order(cx, Order::Peer(from, bytes)))
            }
            Body::Forward(forward) => {
                self.cx.routes.note_way_back((from, forward.slip.shard), kernel, back);
                if let Some(forward) = self.door.combine(&mut self.cx, (from, kernel), forward) {
                    let only_queues = matches!(
                        *forward.operation,
                        Operation::Call(..) | Operation::Read(_, Freshness::Linearizable)
                    );
                    self.with_input(kernel, only_queues, |replica, cx| {
                        replica.take_forward(cx, from, forward)
                    })
                }
            }
            Body::Inquiry { slip, term } => {
                self.cx.routes.note_way_back((from, slip.shard), kernel, back);
                self.with(kernel, |replica, cx| replica.take_inquiry(cx, from, slip, term))
            }
            Body::Return { slip, response, leading, time } => {
                if let Some(time) = time {
                    self.cx.kernel_times.hear(kernel, time, self.cx.now);
                }
                if let Some(term) = leading {
                    self.cx.routes.answered(kernel, Leader { node: from, term }, back, now);
                }
                self.door.returned(&mut self.cx, kernel, slip, response);
            }
            Body::WhoLeads { since, pass_on, asked_ms } => {
                if self.replicas.get(kernel).is_some_and(|it| it.misses_standby(&self.cx, from)) {
                    self.with(kernel, |replica, cx| replica.hear_of_standby(cx, from));
                }
                let Some(replica) = self.replicas.get(kernel) else { return };
                replica.refer(&mut self.cx, (from, back), since);
                if let Some(span) = replica.leaderless_for(&self.cx) {
                    let for_ms = span.as_millis() as u64;
                    self.cx.send_by(back, from, kernel, Body::Leaderless { for_ms });
                }
                if let Some(term) = replica.leading() {
                    self.cx.send_by(back, from, kernel, Body::Leading { term, asked_ms });
                } else if let Some((to, _)) = replica.leader().filter(|_| pass_on && from != me)
                    && let Some(way) = way.and(me).filter(|way| to != from && !way.passes(to))
                {
                    let detour = Some(Box::new(Detour { from, way, to, has_arrived: true }));
                    let body = Body::WhoLeads { since, pass_on: false, asked_ms };
                    self.cx.post(to, Message { kernel, body, detour });
                }
            }
            Body::Leading { term, asked_ms } => {
                self.cx.routes.answered(kernel, Leader { node: from, term }, back, now);
                self.cx.routes.close_question(kernel, back, asked_ms);
            }
            Body::Leaderless { for_ms } => {
                self.cx.routes.leaderless(kernel, Duration::from_millis(for_ms), now)
            }
            Body::Referral { members, committed } => {
                self.cx.routes.referred(kernel, members);
                self.with(kernel, |replica, _| replica.hear_of_commit(committed));
            }
            Body::NotLeading { term } => {
                self.cx.routes.ended(kernel, term);
                self.cx.routes.want(kernel, now);
            }
            Body::Stream { term, receiver_term, packet, carriage } => {
                if packet.to != kernel || self.cx.config.placement.wanted(packet.from).is_none() {
                    return;
                }
                self.cx.routes.heard(packet.from, Leader { node: from, term }, back, now);
                self.with_input(kernel, !packet.resend, |replica, cx| match replica.leading() {
                    Some(_) => replica.receive_packet(cx, packet, (from, way, carriage)),
                    None => {
                        cx.send_by(back, from, kernel, Body::NotLeading { term: receiver_term })
                    }
                });
            }
            Body::WayTrial { from: peer, is_answer: false } => {
                self.cx.send_by(back, from, peer, Body::WayTrial { from: kernel, is_answer: true })
            }
            Body::WayTrial { from: peer, is_answer: true } => {
                self.with(kernel, |replica, _| replica.prove_way(peer, back))
            }
        }
    }

    /// Does something to the replica of a kernel, if there is one here.
    fn with(&mut self, kernel: KernelId, act: impl FnOnce(&mut Replica, &mut Context)) {
        if let Some(replica) = self.replicas.stir(kernel) {
            act(replica, &mut self.cx);
        }
    }

    /// The same for what may only have to wait for the next batch.
    fn with_input(
        &mut self,
        kernel: KernelId,
        only_queues: bool,
        act: impl FnOnce(&mut Replica, &mut Context),
    ) {
        match self.replicas.get_mut(kernel) {
            Some(replica) if only_queues && replica.has_inputs_waiting() => {
                act(replica, &mut self.cx)
            }
            _ => self.with(kernel, act),
        }
    }

    fn with_each(&mut self, act: impl Fn(&mut Replica, &mut Context)) {
        self.replicas.stir_all(|replica| act(replica, &mut self.cx));
    }
}
