//! What all parts of a node share: its settings, the time, and the way out.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use crank_kernel::{KernelId, Memory, Time};
use rand_pcg::Pcg64Mcg;

use crate::beat::Beat;
use crate::cluster_rules::ClusterRules;
use crate::date::KernelTimes;
use crate::message::{Body, Response, Slip};
use crate::outbox::Outbox;
use crate::revocations::Revocations;
use crate::routes::Routes;
use crate::speed::{Speed, Speedometer};
use crate::step::StepId;
use crate::way::{Detour, Way};
use crate::{Config, Effect, Instant, Message, NodeId, Now, Remark, Reply, Tally, Write, WriteId};

/// A message waits for a ride until so many of the shortest beats have passed since the last packet.
const RIDE_BEATS: u32 = 5;

pub struct Context {
    pub config: Config,
    pub now: Now,
    /// When the wall clock last leapt ahead of the steady one, as it does when a suspended machine wakes.
    pub woke_at: Option<Instant>,
    pub random: Pcg64Mcg,
    pub routes: Routes,
    pub kernel_times: KernelTimes,
    pub revocations: Revocations,
    pub rules: ClusterRules,
    /// The nodes whose disks an operator has given up, and that have not started since.
    pub lost_disks: BTreeSet<NodeId>,
    pub disk_full: bool,
    /// The node has just started, and is still opening its connections to the rest of the cluster.
    pub is_cold: bool,
    pub memory: Memory,
    pub draining: bool,
    pub effects: Vec<Effect>,
    pub outbox: Outbox,
    /// Messages from this node to itself, which take the same path as any other but for the wire.
    pub loopback: VecDeque<Message>,
    /// The replies to steps of combined reads, until the door is polled.
    pub step_replies: VecDeque<(StepId, Reply)>,
    /// Writes that are not yet durable, oldest first, with whose they are and when they were made.
    pub unsynced: VecDeque<(WriteId, KernelId, Instant)>,
    pub speedometer: Speedometer,
    pub beat: Beat,
    pub tally: Tally,
    /// The followers that carry for the leaders here, with their kernels.
    carriers: Vec<(KernelId, NodeId)>,
    next_write: WriteId,
}

impl Context {
    pub fn new(config: Config, now: Now) -> Self {
        Self {
            random: rand_core::SeedableRng::seed_from_u64(config.boot ^ config.shard.index as u64),
            routes: Routes::new(&config),
            kernel_times: KernelTimes::new(now),
            revocations: Revocations::default(),
            rules: ClusterRules::new(config.rules, now.steady),
            config,
            now,
            woke_at: None,
            lost_disks: BTreeSet::new(),
            disk_full: false,
            is_cold: false,
            memory: Memory::Enough,
            draining: false,
            effects: Vec::new(),
            outbox: Outbox::default(),
            loopback: VecDeque::new(),
            step_replies: VecDeque::new(),
            unsynced: VecDeque::new(),
            speedometer: Speedometer::new(now.steady),
            beat: Beat::default(),
            tally: Tally::default(),
            carriers: Vec::new(),

            next_write: WriteId(1),
        }
    }

    pub fn set_time(&mut self, now: Now) {
        let expected = (now.steady - self.now.steady) + self.config.timing.election;
        if u128::from(now.wall.0.saturating_sub(self.now.wall.0)) > expected.as_millis() {
            self.woke_at = Some(now.steady);
        }
        self.now = now;
    }

    pub fn send(&mut self, to: NodeId, kernel: KernelId, body: Body) {
        self.send_by(Way::Direct, to, kernel, body);
    }

    pub fn send_by(&mut self, way: Way, to: NodeId, kernel: KernelId, body: Body) {
        let (first_hop, detour) = (way.first_hop(to), Detour::new(self.config.me, way, to));
        self.post(first_hop, Message { kernel, body, detour });
    }

    /// The same by a way that begins with a carrier of this node, which the message reaches with the next batch.
    pub fn send_riding(&mut self, way: Way, to: NodeId, kernel: KernelId, body: Body) {
        let (first_hop, detour) = (way.first_hop(to), Detour::new(self.config.me, way, to));
        self.post_paced(first_hop, self.longest_ride_wait(), Message { kernel, body, detour });
    }

    /// Names the followers that now carry for a kernel's leader.
    pub fn set_carriers(&mut self, kernel: KernelId, carriers: impl Iterator<Item = NodeId>) {
        self.carriers.retain(|&(it, _)| it != kernel);
        self.carriers.extend(carriers.map(|carrier| (kernel, carrier)));
        self.beat.set_contended(self.is_contended());
    }

    /// A carrier that is no member of that kernel, if there is one.
    pub fn carrier_to(&self, kernel: KernelId) -> Option<NodeId> {
        let (own, carrier) = self.carriers[(kernel.0 as usize).checked_rem(self.carriers.len())?];
        (own != kernel && !self.config.placement.group(kernel).contains(&carrier))
            .then_some(carrier)
    }

    /// How long a message between a leader and its carrier waits for the next batch or its acknowledgement.
    pub fn longest_ride_wait(&self) -> Duration {
        self.config.limits.beat * RIDE_BEATS
    }

    /// Answers a door, by the way that its latest try came. A leader gives its term and its time.
    pub fn respond(
        &mut self,
        (door, slip): (NodeId, Slip),
        kernel: KernelId,
        response: Response,
        (leading, time): (Option<u64>, Option<Time>),
    ) {
        let way = self.routes.way_back((door, slip.shard), kernel);
        self.send_by(way, door, kernel, Body::Return { slip, response, leading, time });
    }

    pub fn post(&mut self, to: NodeId, message: Message) {
        let shard = &self.config.shard;
        if to == self.config.me && shard.shards.of_message(&message) == Some(shard.index) {
            self.loopback.push_back(message);
        } else {
            self.outbox.send(to, message, self.now.steady, &mut self.effects);
        }
    }

    /// Sends another node a message that is [in no hurry](crate::outbox).
    pub fn post_paced(&mut self, to: NodeId, gap: Duration, message: Message) {
        self.outbox.send_paced((to, gap), message, self.now.steady, &mut self.effects);
    }

    pub fn remark(&mut self, kernel: KernelId, remark: Remark) {
        self.effects.push(Effect::Remark(kernel, remark));
    }

    /// The id that the next write must have.
    pub fn next_write(&self) -> WriteId {
        self.next_write
    }

    pub fn write(&mut self, write: Write) {
        assert_eq!(write.id, self.next_write);
        self.next_write.0 += 1;
        self.unsynced.push_back((write.id, write.kernel, self.now.steady));
        self.effects.push(Effect::Write(write));
    }

    /// Whether this node is a good place to lead from.
    pub fn is_fit(&self) -> bool {
        let stalled =
            |(.., since): &(_, _, Instant)| self.since(*since) > self.config.timing.election;
        !self.disk_full && !self.draining && !self.unsynced.front().is_some_and(stalled)
    }

    pub fn speed(&self) -> Option<Speed> {
        self.speedometer.read(self.now.steady)
    }

    /// Whether threads wait for cores here, or would without carriers, so that it pays to send fewer packets even if something waits for that.
    pub fn is_contended(&self) -> bool {
        self.speedometer.is_contended() || !self.carriers.is_empty()
    }

    /// The next multiple of the heartbeat. All replicas keep this beat, so that their heartbeats to a
    /// node share a packet and an idle node seldom wakes.
    pub fn next_tick(&self) -> Instant {
        let (now, beat) = (self.now.steady.0.as_nanos(), self.config.timing.heartbeat.as_nanos());
        self.now.steady + Duration::from_nanos((beat - now % beat) as u64)
    }

    /// Whether groups that have nothing to do keep this beat. They keep just enough of them for their leaders
    /// to count as live, which takes a word every half an election timeout.
    pub fn is_resting_heartbeat(&self) -> bool {
        let (timing, now) = (self.config.timing, self.now.steady.0.as_nanos());
        let beat = timing.heartbeat.as_nanos();
        let every = (timing.resting_heartbeat().as_nanos() / beat).max(1);
        (now / beat).is_multiple_of(every)
    }

    pub fn since(&self, earlier: Instant) -> Duration {
        self.now.steady - earlier
    }
}

#[cfg(test)]
impl Context {
    /// That of node 1, which is meant to lead three kernels, with the default settings.
    pub fn for_tests() -> Self {
        let me = NodeId(1);
        let (build, timing, limits) = Default::default();
        let (placement, shard) = (crate::Placement::spread(&[me], 3, 1), crate::Shard::whole());
        let rules = crank_kernel::RULES;
        let config = Config { me, boot: 1, build, placement, shard, rules, timing, limits };
        Self::new(config, Now { steady: Instant::default(), wall: Time(0) })
    }
}
