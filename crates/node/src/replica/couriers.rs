//! Followers that carry a busy leader's packets.
//!
//! On a small machine a packet costs more than the deliveries in it, and a popular kernel has one for
//! nearly every other kernel after every batch. Its followers have time to spare. So a leader that sends
//! too many gives each peer kernel one follower as its courier, in both directions, and then talks to a
//! few machines instead of dozens. That costs a hop, which is why a quiet leader does not. If
//! that is still too many for each of them, its inputs gather for longer, so that there are fewer batches.
//!
//! A courier is trusted with nothing: what it loses is noticed and sent again like any lost packet.

use std::collections::BTreeMap;

use crank_kernel::KernelId;

use super::jury::Jury;
use crate::context::Context;
use crate::{Instant, NodeId};

/// A busy follower speaks every few milliseconds. One that is silent for this part of a heartbeat is
/// passed over.
const SILENCE_DIVISOR: u32 = 2;

#[derive(Default)]
pub struct Couriers {
    /// For the peers whose streams have had trouble: how often their courier was changed, and when last.
    changes: BTreeMap<KernelId, (usize, Instant)>,
    /// While they are engaged: every follower, and whether it is there and keeps up.
    followers: Vec<(NodeId, bool)>,
    engaged: bool,
    /// When each node was last sent anything. What is sent at one moment shares a packet.
    last_sent: BTreeMap<NodeId, Instant>,
    /// The packets since the last heartbeat, had none gone by courier.
    packets: u64,
}

impl Couriers {
    /// The follower that carries what passes between us and a peer, whose leader is on the given node.
    pub fn choose(&mut self, cx: &Context, peer: KernelId, node: NodeId) -> Option<NodeId> {
        if node == cx.config.me {
            return None;
        }
        let now = cx.now.steady;
        self.packets += u64::from(self.last_sent.insert(node, now) != Some(now));
        if self.followers.iter().any(|&(follower, _)| follower == node) {
            return None;
        }
        // A change of courier lets packets overtake each other, so only a silent one's peers get another.
        let seat = peer.0 as usize + self.changes.get(&peer).map_or(0, |&(changes, _)| changes);
        let (before, from) = self.followers.split_at(seat.checked_rem(self.followers.len())?);
        from.iter().chain(before).find(|(_, is_heard)| *is_heard).map(|&(follower, _)| follower)
    }

    /// Something was lost between us and a peer. Its courier may hear us well, and yet not reach it.
    pub fn blame(&mut self, cx: &Context, peer: KernelId) {
        let (changes, last) = self.changes.entry(peer).or_default();
        if cx.since(*last) > cx.config.timing.heartbeat {
            (*changes, *last) = (*changes + 1, cx.now.steady);
        }
    }

    /// Finds out which followers are there.
    pub fn muster(&mut self, cx: &Context, jury: &Jury) {
        let is_recent = |heard| cx.since(heard) < cx.config.timing.heartbeat / SILENCE_DIVISOR;
        self.followers.clear();
        if self.engaged {
            let best = jury.jurors().map(|(_, juror)| juror.said.lag).min().unwrap_or_default();
            self.followers.extend(jury.jurors().map(|(node, juror)| {
                (
                    node,
                    juror.heard.is_some_and(is_recent) && !juror.said.lag.is_much_worse_than(best),
                )
            }));
        }
    }

    /// Called once a heartbeat. Says whether couriers have just been engaged.
    pub fn tick(&mut self, cx: &Context) -> bool {
        let (timing, limits) = (cx.config.timing, cx.config.limits);
        let most = limits.packets.saturating_mul(timing.heartbeat.as_millis() as u64) / 1000;
        let (packets, were_engaged) = (std::mem::take(&mut self.packets), self.engaged);
        self.engaged = packets > if were_engaged { most / 2 } else { most };
        self.engaged && !were_engaged
    }
}
