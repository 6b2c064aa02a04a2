//! Followers that carry their leader's traffic with other kernels.
//!
//! Among dozens of kernels, nearly every message between two of them has a packet of its own, and then an
//! acknowledgement. On a small machine those cost a leader more than its kernel does, while its followers have time to
//! spare. So a leader with more packets than [its limit](crate::Limits::direct_packets) makes its followers *carriers*:
//!
//! - What it has for other kernels rides to a carrier with the next batch, and the carrier sends it on.
//! - Other leaders send to a carrier, and that rides to the leader with the carrier's next acknowledgement.
//!
//! A leader then exchanges one packet a batch with each follower, however many peers and messages it has.
//!
//! A carrier is a [relay](crate::way), which keeps nothing and is trusted with nothing. It must be near, about as quick as
//! the others, and not meant to lead a kernel itself. One that has just started begins only once it has caught up and has its
//! connections. `journal/packets.md` has the other designs.

use std::collections::BTreeMap;
use std::time::Duration;

use crank_kernel::KernelId;

use crate::context::Context;
use crate::message::StatusReport;
use crate::{Instant, NodeId};

/// Carrying ends once the packets have been under half of the limit for so many heartbeats.
const TICKS_TO_STOP: u32 = 10;

/// A follower whose quickest round trip takes longer is in another data centre.
const ROUND_TRIP_MAX: Duration = Duration::from_millis(6);

/// A follower's delay is averaged over about this long, and no single one counts for more than the second.
const DELAY_SPAN: Duration = Duration::from_secs(1);
const DELAY_MAX: Duration = Duration::from_millis(100);

/// A smaller difference between two followers' delays is noise.
const DELAY_MARGIN: Duration = Duration::from_millis(1);

/// A carrier is silent once so many batches have been released without a word from it, and enough time has passed.
/// Under load, batches are slow and so is every answer.
const SILENT_BATCHES: u32 = 12;

/// With more packets than this many times the limit, even the carriers have too many, and streams get a beat.
const CROWDED_FACTOR: u64 = 6;

/// A leader's choice of carriers.
pub struct Carriers {
    kernel: KernelId,
    followers: BTreeMap<NodeId, Follower>,
    /// Since the last heartbeat: the packets to and from nodes outside the group.
    packets: u64,
    is_on: bool,
    is_crowded: bool,
    quiet_ticks: u32,
}

struct Follower {
    /// The latest reading of the leader's clock that it is known to have had, and when it said so.
    echo: Instant,
    heard: Instant,
    round_trip: Duration,
    /// How old that reading is when the next comes, on average over time.
    delay: Duration,
    /// When the first batch was released since it was heard, and how many have been.
    unanswered: Option<(Instant, u32)>,
    is_able: bool,
}

impl Carriers {
    pub fn new(kernel: KernelId) -> Self {
        let (followers, packets, is_on, is_crowded, quiet_ticks) = Default::default();
        Self { kernel, followers, packets, is_on, is_crowded, quiet_ticks }
    }

    /// The carrier for a peer. Both ends choose by the same sum, so each carrier has few connections in use.
    pub fn to(&self, peer: KernelId) -> Option<NodeId> {
        let (sum, count) = (self.kernel.0 as usize + peer.0 as usize, self.followers.len());
        let (&usual, follower) = self.followers.iter().nth(sum.checked_rem(count)?)?;
        match follower.is_able {
            true => self.is_on.then_some(usual),
            false => self.chosen().nth((sum / count).checked_rem(self.chosen().count())?),
        }
    }

    pub fn are_at_work(&self) -> bool {
        self.chosen().next().is_some()
    }

    pub fn are_crowded(&self) -> bool {
        self.is_crowded
    }

    /// Counts a packet to or from a node outside the group. Carrying begins as soon as there are too many.
    pub fn count_packet(&mut self, cx: &mut Context) {
        self.packets += 1;
        if !self.is_on && self.packets > limit(cx) {
            self.is_on = true;
            self.announce(cx);
        }
    }

    /// A follower has spoken, and had had this reading of the leader's clock.
    pub fn hear(&mut self, node: NodeId, echo: Instant, now: Instant) {
        let follower = self.followers.entry(node).or_insert(Follower {
            echo,
            heard: now,
            round_trip: Duration::MAX,
            delay: (now - echo).min(DELAY_MAX),
            unanswered: None,
            is_able: false,
        });
        let weight = (now - follower.heard).min(DELAY_MAX).div_duration_f64(DELAY_SPAN);
        let delay = (now - follower.echo).min(DELAY_MAX);
        follower.delay = follower.delay.mul_f64(1.0 - weight) + delay.mul_f64(weight);
        follower.round_trip = follower.round_trip.min(now - echo);
        (follower.echo, follower.heard, follower.unanswered) = (echo, now, None);
    }

    /// A batch was released. Returns a carrier that has fallen silent, if there is one.
    pub fn count_batch(&mut self, cx: &Context) -> Option<NodeId> {
        let mut silent = None;
        for (&node, follower) in &mut self.followers {
            let (since, batches) = follower.unanswered.get_or_insert((cx.now.steady, 0));
            *batches = batches.saturating_add(1);
            let is_silence =
                *batches >= SILENT_BATCHES && cx.since(*since) > cx.config.timing.carrier_silence();
            if self.is_on && follower.is_able && is_silence {
                silent = Some(node);
            }
        }
        silent
    }

    /// Called once a heartbeat, with the followers that are here to stay.
    pub fn tick(&mut self, cx: &mut Context, followers: &[(NodeId, &StatusReport)]) {
        let (packets, limit) = (std::mem::take(&mut self.packets), limit(cx));
        self.quiet_ticks = if packets < limit / 2 { self.quiet_ticks + 1 } else { 0 };
        self.is_on &= self.quiet_ticks < TICKS_TO_STOP;
        self.quiet_ticks %= TICKS_TO_STOP;
        self.is_crowded = packets > limit.saturating_mul(CROWDED_FACTOR);

        self.followers.retain(|node, _| followers.iter().any(|it| it.0 == *node));
        let robbed = if self.is_crowded { Vec::new() } else { most_robbed(followers) };
        let is_cold = cx.is_cold;
        let is_candidate = |node: NodeId, follower: &Follower| {
            follower.is_able
                || followers.iter().any(|(it, said)| *it == node && said.may_take_work(is_cold))
        };
        let candidates = self.followers.iter().filter(|(node, it)| is_candidate(**node, it));
        let least = candidates.map(|(_, it)| it.delay).min().unwrap_or_default();
        for (&node, follower) in &mut self.followers {
            // One that carries may be slower than one that is to begin, or the carriers would change all the time.
            let slack = (least / 4 + DELAY_MARGIN) * if follower.is_able { 2 } else { 1 };
            let is_quick = follower.delay <= least + slack && follower.round_trip <= ROUND_TRIP_MAX;
            let is_there = cx.since(follower.heard) < cx.config.timing.live_for()
                && follower
                    .unanswered
                    .is_none_or(|(_, batches)| follower.is_able || batches < SILENT_BATCHES);
            follower.is_able = is_candidate(node, follower)
                && is_quick
                && is_there
                && !robbed.contains(&node)
                && !cx.config.placement.is_to_lead(node);
        }
        self.announce(cx);
    }

    /// A follower may have died or stalled. It carries again only once it has been heard.
    pub fn lose(&mut self, cx: &mut Context, node: NodeId) {
        if let Some(follower) = self.followers.get_mut(&node) {
            (follower.is_able, follower.unanswered) = (false, Some((cx.now.steady, u32::MAX)));
            self.announce(cx);
        }
    }

    fn chosen(&self) -> impl Iterator<Item = NodeId> {
        self.followers.iter().filter(|(_, it)| self.is_on && it.is_able).map(|(&node, _)| node)
    }

    fn announce(&self, cx: &mut Context) {
        cx.set_carriers(self.kernel, self.chosen());
    }
}

/// Those of the worse half whose hosts take much more time than the best one's. Their stalls are too rare to show in a mean.
fn most_robbed(followers: &[(NodeId, &StatusReport)]) -> Vec<NodeId> {
    let mut known =
        Vec::from_iter(followers.iter().filter_map(|&(node, said)| Some((node, said.speed?))));
    known.sort_by_key(|(_, speed)| speed.stolen_ppm());
    let worse = known.iter().skip(known.len().div_ceil(2));
    worse.filter(|(_, speed)| speed.is_robbed_much_more_than(known[0].1)).map(|it| it.0).collect()
}

/// The packets of one heartbeat, in both directions together.
fn limit(cx: &Context) -> u64 {
    let each_way = u128::from(cx.config.limits.direct_packets);
    (2 * each_way * cx.config.timing.heartbeat.as_millis() / 1000) as u64
}

#[test]
fn a_follower_that_has_just_started_carries_only_once_it_is_fit_and_warm() {
    use crate::{Config, Limits, Now, Placement, Shard};

    let (nodes, (build, timing)) = (Vec::from_iter((1..=5).map(NodeId)), Default::default());
    let (placement, shard) = (Placement::spread(&nodes, 1, 5), Shard::whole());
    let (limits, rules) = (Limits { direct_packets: 0, ..Limits::default() }, crank_kernel::RULES);
    let config = Config { me: nodes[0], boot: 1, build, placement, shard, rules, timing, limits };
    let cx =
        &mut Context::new(config, Now { steady: Instant::default(), wall: Default::default() });
    let mut carriers = Carriers::new(KernelId(0));
    let mut chosen = |followers: &[(u64, bool, bool)]| {
        let said = |&(node, fit, is_cold): &(u64, _, _)| {
            (NodeId(node), StatusReport { fit, is_cold, ..StatusReport::default() })
        };
        let said = Vec::from_iter(followers.iter().map(said));
        for _ in 0..20 {
            let echo = cx.now.steady + Duration::from_millis(95);
            cx.now.steady = cx.now.steady + Duration::from_millis(100);
            said.iter().for_each(|(node, _)| carriers.hear(*node, echo, cx.now.steady));
        }
        carriers.count_packet(cx);
        carriers.tick(cx, &Vec::from_iter(said.iter().map(|(node, said)| (*node, said))));
        Vec::from_iter(carriers.chosen().map(|node| node.0))
    };
    assert_eq!(chosen(&[(2, true, false), (3, false, false), (4, true, true)]), [2]);
    assert_eq!(chosen(&[(2, true, false), (3, true, false), (4, true, true)]), [2, 3]);
    // One that falls behind under load goes on carrying.
    assert_eq!(chosen(&[(2, false, false), (3, true, false), (4, true, false)]), [2, 3, 4]);
}
