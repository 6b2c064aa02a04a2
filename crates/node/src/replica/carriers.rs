//! Followers that carry their leader's streams.
//!
//! Among dozens of kernels, nearly every message between two of them has a packet of its own, and then an
//! acknowledgement. On a small machine those cost a leader more than its kernel does, while its followers have time to
//! spare. So a leader may name as many followers as a majority does not need as its *carriers*. It sends each of them one
//! packet a batch, and they pass the messages on. It also tells other leaders to send through them.
//!
//! That adds up to two links to each message, so a leader does it only if all of these hold:
//!
//! - Its batches have packets for several times as many other nodes as there would be carriers.
//! - Its threads [contend](crate::speed) for cores. Once begun, it goes on for as long as the packets are many.
//! - The carriers are not meant to lead any kernel themselves.
//!
//! A carrier is a [relay](crate::way), which keeps nothing and is trusted with nothing. A stream takes a way only after
//! an answer has come by it, and goes back to the direct one at the first sign of loss.

use crank_kernel::KernelId;
use serde::{Deserialize, Serialize};

use crate::context::Context;
use crate::way::Way;
use crate::{Instant, NodeId};

/// For so many heartbeats in a row there must be reason to begin, or to stop.
const TICKS_TO_BEGIN: u32 = 2;
const TICKS_TO_STOP: u32 = 10;
/// A heartbeat counts as having had at least so many batches, so that a lone broadcast is no reason.
const BATCHES_MIN: u64 = 8;

/// What a packet says of carriers.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Carriage {
    /// Its sender wants to be sent to through this node.
    pub carrier: Option<NodeId>,
    /// Its way is through carriers, and so says nothing of the links between the two leaders.
    pub is_carried: bool,
}

/// A leader's choice of carriers.
#[derive(Default)]
pub struct Carriers {
    is_on: bool,
    chosen: Vec<NodeId>,
    /// Since the last heartbeat: the batches that were released, and their packets for nodes outside the group.
    batches: u64,
    packets: u64,
    /// For how many heartbeats there has been reason to change `is_on`.
    streak: u32,
}

/// How one stream's packets travel.
#[derive(Default)]
pub struct Path {
    /// The carriers that each end has last named.
    ours: Option<NodeId>,
    theirs: Option<NodeId>,
    /// An answer has come by this way, unless it is direct.
    way: Way,
    /// A better way, which a packet would have taken since the last trial.
    untried: Option<Way>,
    next_trial: Instant,
}

impl Carriers {
    /// The same for both directions of a stream, so that acknowledgements share their connection with replies.
    pub fn between(&self, one: KernelId, other: KernelId) -> Option<NodeId> {
        (one.0 as usize + other.0 as usize).checked_rem(self.chosen.len()).map(|it| self.chosen[it])
    }

    pub fn is_on(&self) -> bool {
        self.is_on
    }

    pub fn count_batch(&mut self) {
        self.batches += 1;
    }

    pub fn count_packet(&mut self) {
        self.packets += 1;
    }

    /// Called once a heartbeat. Up to `most` of the `able` followers may be chosen, and the last are taken first.
    pub fn tick(&mut self, cx: &Context, most: usize, able: impl Iterator<Item = NodeId>) {
        let (batches, packets) =
            (std::mem::take(&mut self.batches), std::mem::take(&mut self.packets));
        let limit = cx.config.limits.packets_a_carrier * most as u64 * batches.max(BATCHES_MIN);
        let (should_change, ticks) = match self.is_on {
            false => (packets > limit && cx.is_contended(), TICKS_TO_BEGIN),
            true => (packets <= limit * 3 / 4, TICKS_TO_STOP),
        };
        self.streak = if should_change { self.streak + 1 } else { 0 };
        if self.streak >= ticks {
            (self.is_on, self.streak) = (!self.is_on, 0);
        }
        if !self.is_on {
            return self.chosen.clear();
        }
        let mut able = Vec::from_iter(able.filter(|&it| !cx.config.placement.is_to_lead(it)));
        let is_well = |carrier| able.contains(carrier);
        if self.chosen.len() != most.min(able.len()) || !self.chosen.iter().all(is_well) {
            self.chosen = able.split_off(able.len().saturating_sub(most));
        }
    }

    pub fn lose(&mut self, node: NodeId) {
        self.chosen.retain(|&carrier| carrier != node);
    }

    /// Whether the other end of a path was told of a carrier that is one no longer.
    pub fn has_left(&self, path: &Path) -> bool {
        path.ours.is_some_and(|carrier| !self.chosen.contains(&carrier))
    }
}

impl Path {
    /// The way for the next packet, which names this carrier.
    pub fn take(&mut self, ours: Option<NodeId>) -> (Way, Carriage) {
        self.ours = ours;
        self.leave_if_outdated();
        self.untried = Some(self.best()).filter(|&best| best != self.way);
        (self.way, Carriage { carrier: ours, is_carried: self.way != Way::Direct })
    }

    /// The other end names its carrier. True if what was sent before may be lost.
    pub fn hear(&mut self, theirs: Option<NodeId>) -> bool {
        std::mem::replace(&mut self.theirs, theirs) != theirs && self.leave_if_outdated()
    }

    pub fn is_due_for_trial(&self, now: Instant) -> bool {
        self.untried.is_some() && self.next_trial <= now
    }

    /// The way by which to ask for an answer.
    pub fn begin_trial(&mut self, cx: &Context) -> Option<Way> {
        self.next_trial = cx.now.steady + cx.config.timing.way_trial_pause();
        self.untried.take()
    }

    /// An answer has come by this way.
    pub fn prove(&mut self, way: Way) {
        if way == self.best() {
            (self.way, self.untried, self.next_trial) = (way, None, Instant::default());
        }
    }

    /// Something may have been lost on the way.
    pub fn doubt(&mut self) {
        self.way = Way::Direct;
    }

    fn best(&self) -> Way {
        let carriers = self.ours.into_iter().chain(self.theirs);
        carriers.fold(Way::Direct, |way, carrier| way.and(carrier).unwrap_or(way))
    }

    fn leave_if_outdated(&mut self) -> bool {
        let is_outdated = !self.way.is_part_of(self.best());
        if is_outdated {
            self.doubt();
        }
        is_outdated
    }
}

#[test]
fn a_path_takes_only_ways_that_were_proven_and_are_still_wanted() {
    let (mut path, ours, theirs) = (Path::default(), NodeId(2), NodeId(7));
    assert_eq!(path.take(Some(ours)).0, Way::Direct);
    path.prove(Way::Through(ours));
    assert!(!path.hear(Some(theirs)));
    assert_eq!(path.take(Some(ours)).0, Way::Through(ours));
    assert!(path.is_due_for_trial(Instant::default()));
    path.prove(Way::ThroughTwo(ours, theirs));
    assert_eq!(path.take(Some(ours)).0, Way::ThroughTwo(ours, theirs));

    assert!(path.hear(None), "its carrier may have died");
    path.prove(Way::ThroughTwo(ours, theirs));
    assert_eq!(path.take(Some(ours)).0, Way::Direct);
}
