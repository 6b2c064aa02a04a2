//! Followers that carry their leader's traffic with other kernels.
//!
//! Among dozens of kernels, nearly every message between two of them has a packet of its own, and then an
//! acknowledgement. On a small machine those cost a leader more than its kernel does, and delay its batches, while its
//! followers have time to spare. So a leader with more packets than [its limit](crate::Limits::direct_packets) sends and
//! receives them through *carriers*. How many it needs follows from the packets:
//!
//! - **One,** as long as that can manage. The leader hands it all of a batch's packets at once, and is sent what has come
//!   for it a few times between two batches. That costs the leader about three packets a batch, and a message little time.
//! - **All,** beyond that. A packet for each would then be too many, so messages ride to a carrier with the next batch, and back
//!   with the next acknowledgement. That costs the leader no packet, and a message a batch's time.
//!
//! A carrier is a [relay](crate::way), which keeps nothing and is trusted with nothing. It must be near, about as quick as
//! the others, and not meant to lead a kernel itself. One that has just started begins only once it has caught up and has its
//! connections. `journal/rides-and-bytes.md` has the other designs.

use std::collections::BTreeMap;
use std::time::Duration;

use crank_kernel::KernelId;

use crate::context::Context;
use crate::message::StatusReport;
use crate::speed::Speed;
use crate::{Instant, NodeId};

/// One carrier can manage this many times the leader's limit, since it has no clients.
const ONE_CARRIER_FACTOR: u64 = 3;

/// With more packets than this many times the limit, even all carriers have too many, and streams get a beat.
const CROWDED_FACTOR: u64 = 6;

/// A leader goes back to fewer carriers once, for so many heartbeats, those could have managed a third more packets.
const TICKS_TO_EASE: u32 = 10;

/// A lone carrier sends its leader at most so many packets between two batches, or in two of the shortest beats.
const PACKETS_A_BATCH: u32 = 4;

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

/// A leader's choice of carriers.
///
/// Invariant: `lone` is an able follower, if there is any.
pub struct Carriers {
    kernel: KernelId,
    followers: BTreeMap<NodeId, Follower>,
    /// Since the last heartbeat: the packets to and from nodes outside the group, and the batches.
    packets: u64,
    batches: u32,
    need: Need,
    /// For how many heartbeats fewer carriers would have done, and the most that any of those needed.
    eased: (u32, Need),
    /// The one that carries while one is needed.
    lone: Option<NodeId>,
    /// The time between the last heartbeat's batches.
    batch_gap: Duration,
    is_crowded: bool,
}

/// How many carriers some traffic needs.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Need {
    #[default]
    None,
    One,
    All,
}

struct Follower {
    /// The latest reading of the leader's clock that it is known to have had, and when it said so.
    echo: Instant,
    heard: Instant,
    round_trip: Duration,
    /// How old that reading is when the next comes, on average over time.
    delay: Duration,
    speed: Option<Speed>,
    /// When the first batch was released since it was heard, and how many have been.
    unanswered: Option<(Instant, u32)>,
    is_able: bool,
}

impl Carriers {
    pub fn new(kernel: KernelId) -> Self {
        let (followers, packets, batches, need, eased, lone, batch_gap, is_crowded) =
            Default::default();
        Self { kernel, followers, packets, batches, need, eased, lone, batch_gap, is_crowded }
    }

    /// The carrier for a peer. Among several, both ends choose by the same sum, so each has few connections in use.
    pub fn to(&self, peer: KernelId) -> Option<NodeId> {
        if self.need != Need::All {
            return self.lone.filter(|_| self.need == Need::One);
        }
        let (sum, count) = (self.kernel.0 as usize + peer.0 as usize, self.followers.len());
        let (&usual, follower) = self.followers.iter().nth(sum.checked_rem(count)?)?;
        match follower.is_able {
            true => Some(usual),
            false => self.able().nth((sum / count).checked_rem(self.able().count())?),
        }
    }

    pub fn are_at_work(&self) -> bool {
        self.need > Need::None && self.lone.is_some()
    }

    /// Whether messages wait for the next batch to take them to their carriers.
    pub fn wait_for_rides(&self) -> bool {
        self.need == Need::All
    }

    pub fn are_crowded(&self) -> bool {
        self.is_crowded
    }

    /// The time after one of its packets in which a carrier is to begin no other, only to hand over what it has been sent.
    pub fn packet_gap(&self, cx: &Context) -> Duration {
        let gap = self.batch_gap.max(cx.config.limits.beat * 2) / PACKETS_A_BATCH;
        if self.wait_for_rides() { cx.longest_ride_wait() } else { gap.min(cx.longest_ride_wait()) }
    }

    /// Counts a packet to or from a node outside the group. More carriers begin as soon as there are too many.
    pub fn count_packet(&mut self, cx: &mut Context) {
        self.packets += 1;
        let need = Need::of(self.packets, limit(cx));
        if need > self.need {
            self.need = need;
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
            speed: None,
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
        self.batches += 1;
        for (&node, follower) in &mut self.followers {
            let (since, batches) = follower.unanswered.get_or_insert((cx.now.steady, 0));
            *batches = batches.saturating_add(1);
            let is_silence =
                *batches >= SILENT_BATCHES && cx.since(*since) > cx.config.timing.carrier_silence();
            if self.need > Need::None && follower.is_able && is_silence {
                silent = Some(node);
            }
        }
        silent
    }

    /// Called once a heartbeat, with the followers that are here to stay.
    pub fn tick(&mut self, cx: &mut Context, followers: &[(NodeId, &StatusReport)]) {
        let (packets, limit) = (std::mem::take(&mut self.packets), limit(cx));
        self.ease(Need::of(packets + packets / 3, limit));
        self.is_crowded = packets > limit.saturating_mul(CROWDED_FACTOR);
        self.batch_gap = cx.config.timing.heartbeat / std::mem::take(&mut self.batches).max(1);

        self.followers.retain(|node, follower| {
            let staying = followers.iter().find(|it| it.0 == *node);
            staying.inspect(|(_, said)| follower.speed = said.speed).is_some()
        });
        let robbed = if self.is_crowded { Vec::new() } else { most_robbed(followers) };
        let is_cold = cx.is_cold;
        let is_candidate = |node: NodeId, follower: &Follower| {
            follower.is_able
                || followers.iter().any(|(it, said)| *it == node && said.may_take_work(is_cold))
        };
        let candidates = self.followers.iter().filter(|(node, it)| is_candidate(**node, it));
        let least = candidates.map(|(_, it)| it.delay).min().unwrap_or_default();
        for (&node, follower) in &mut self.followers {
            // One that is able may be slower than one that is to begin, or the carriers would change all the time.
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

    /// A heartbeat has passed in which so many carriers would have been plenty.
    fn ease(&mut self, plenty: Need) {
        let (ticks, most) = (self.eased.0 + 1, self.eased.1.max(plenty));
        self.eased = Default::default();
        if ticks == TICKS_TO_EASE {
            self.need = self.need.min(most);
        } else if most < self.need {
            self.eased = (ticks, most);
        }
    }

    fn able(&self) -> impl Iterator<Item = NodeId> {
        self.followers.iter().filter(|(_, it)| it.is_able).map(|(&node, _)| node)
    }

    /// No majority hides a carrier's stall, so the lone one is the follower whose host takes least of its time. It stays until
    /// another's takes far less.
    fn choose_lone(&self) -> Option<NodeId> {
        let speed = |node: &NodeId| self.followers[node].speed;
        let rank = |node: &_| (speed(node).map(Speed::stolen_ppm), self.followers[node].delay);
        let best = self.able().min_by_key(|node| (speed(node).is_none(), rank(node)))?;
        let is_far_worse = |node: &_| {
            speed(node)
                .zip(speed(&best))
                .is_some_and(|(it, best)| it.is_robbed_much_more_than(best))
        };
        self.able().find(|node| self.lone == Some(*node) && !is_far_worse(node)).or(Some(best))
    }

    /// The steps of combined reads are few and come all at once, so every able follower carries those.
    fn announce(&mut self, cx: &mut Context) {
        self.lone = self.choose_lone();
        cx.set_carriers(self.kernel, self.able().filter(|_| self.need > Need::None));
    }
}

impl Need {
    fn of(packets: u64, limit: u64) -> Self {
        match packets {
            _ if packets <= limit => Self::None,
            _ if packets <= limit.saturating_mul(ONE_CARRIER_FACTOR) => Self::One,
            _ => Self::All,
        }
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

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::Usage;
    use crate::speed::Speedometer;

    /// A leader of four followers, with the default limit of 1,000 packets a second each way.
    struct Leader {
        cx: Context,
        carriers: Carriers,
        stolen_percent: [u32; 4],
        is_fit: [bool; 4],
        is_cold: [bool; 4],
    }

    impl Leader {
        fn new(stolen_percent: [u32; 4]) -> Self {
            let (cx, carriers) = (Context::for_tests(), Carriers::new(KernelId(0)));
            Self { cx, carriers, stolen_percent, is_fit: [true; 4], is_cold: [false; 4] }
        }

        /// Who carries after so many heartbeats with so many packets and batches a second.
        fn after(&mut self, heartbeats: u32, packets: u32, batches: u32) -> Vec<u64> {
            let Self { cx, carriers, .. } = self;
            let said = [0, 1, 2, 3].map(|it| StatusReport {
                speed: speed(self.stolen_percent[it]),
                fit: self.is_fit[it],
                is_cold: self.is_cold[it],
                ..StatusReport::default()
            });
            let followers = Vec::from_iter((2..).map(NodeId).zip(&said));
            for _ in 0..heartbeats {
                cx.now.steady = cx.now.steady + cx.config.timing.heartbeat;
                (0..2 * packets / 10).for_each(|_| carriers.count_packet(cx));
                (0..batches / 10).for_each(|_| _ = carriers.count_batch(cx));
                followers.iter().for_each(|it| carriers.hear(it.0, cx.now.steady, cx.now.steady));
                carriers.tick(cx, &followers);
            }
            let all = (1..64).filter_map(|peer| Some(carriers.to(KernelId(peer))?.0));
            Vec::from_iter(BTreeSet::from_iter(all))
        }
    }

    fn speed(stolen_percent: u32) -> Option<Speed> {
        let mut meter = Speedometer::default();
        let stolen = Usage::WINDOW * stolen_percent / 100;
        let usage = Usage { stolen, ..Usage::of_sync(Duration::from_millis(1)) };
        (1..=5).for_each(|window| meter.note(usage, Instant(Usage::WINDOW * window)));
        meter.read(Instant(Usage::WINDOW * 5))
    }

    #[test]
    fn carriers_begin_at_once_and_end_after_a_second_with_room_to_spare() {
        let mut leader = Leader::new([0; 4]);
        let spells = [(5, 1_000), (1, 1_100), (1, 3_100), (30, 2_500), (9, 2_000), (1, 2_000)];
        let count = |leader: &mut Leader, (ticks, packets)| leader.after(ticks, packets, 250).len();
        assert_eq!(spells.map(|it| count(&mut leader, it)), [0, 1, 4, 4, 4, 1]);
        assert_eq!([(30, 900), (10, 700)].map(|it| count(&mut leader, it)), [1, 0]);
    }

    #[test]
    fn a_follower_that_has_just_started_carries_only_once_it_is_fit_and_warm() {
        let mut leader = Leader::new([0; 4]);
        (leader.is_fit[0], leader.is_cold[1]) = (false, true);
        assert_eq!(leader.after(2, 4_000, 250), [4, 5]);
        // One that falls behind under load goes on carrying.
        leader.is_fit = [true, true, false, true];
        assert_eq!(leader.after(2, 4_000, 250), [2, 4, 5]);
        leader.is_cold[1] = false;
        assert_eq!(leader.after(2, 4_000, 250), [2, 3, 4, 5]);
    }

    #[test]
    fn the_lone_carrier_is_the_least_robbed_and_stays_until_it_is_far_worse_or_lost() {
        let mut leader = Leader::new([4, 3, 1, 2]);
        assert_eq!(leader.after(2, 2_000, 250), [4]);
        leader.stolen_percent = [1, 3, 5, 2];
        assert_eq!(leader.after(2, 2_000, 250), [4]);
        leader.stolen_percent = [1, 30, 20, 25];
        assert_eq!(leader.after(2, 2_000, 250), [2]);
        leader.carriers.lose(&mut leader.cx, NodeId(2));
        assert_eq!(leader.carriers.to(KernelId(1)), Some(NodeId(4)));
    }

    #[test]
    fn a_carrier_sends_fewer_packets_as_batches_grow_and_only_rides_once_all_carry() {
        let mut leader = Leader::new([0; 4]);
        let gaps =
            [(2_000, 500), (2_000, 250), (2_000, 50), (4_000, 250)].map(|(packets, batches)| {
                leader.after(2, packets, batches);
                leader.carriers.packet_gap(&leader.cx).as_millis()
            });
        assert_eq!(gaps, [1, 1, 5, 10]);
    }
}
