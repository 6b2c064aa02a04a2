//! Followers that carry a busy leader's packets.
//!
//! On a small machine a packet costs more than the deliveries in it, and a popular kernel has one for
//! nearly every other kernel after every batch. Its followers have time to spare. So a leader that sends
//! too many gives each peer kernel one follower as its courier, in both directions, and then talks to a
//! few machines instead of dozens. That costs a hop, which is why a quiet leader does not.
//!
//! A courier is trusted with nothing: what it loses is noticed and sent again like any lost packet.

use std::collections::BTreeMap;

use crank_kernel::KernelId;

use super::jury::Jury;
use crate::context::Context;
use crate::{Instant, NodeId};

/// A busy follower speaks every few milliseconds. One that is silent for this part of a heartbeat is
/// passed over.
const SILENCE_DIVISOR: u32 = 4;

#[derive(Default)]
pub struct Couriers {
    /// While they are engaged: every follower, and whether it was heard lately.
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
        let (before, from) =
            self.followers.split_at((peer.0 as usize).checked_rem(self.followers.len())?);
        from.iter().chain(before).find(|(_, is_heard)| *is_heard).map(|&(follower, _)| follower)
    }

    /// Finds out which followers are there.
    pub fn muster(&mut self, cx: &Context, jury: &Jury) {
        let is_recent = |heard| cx.since(heard) < cx.config.timing.heartbeat / SILENCE_DIVISOR;
        self.followers.clear();
        let followers = jury.jurors().filter(|_| self.engaged);
        self.followers.extend(followers.map(|(node, it)| (node, it.heard.is_some_and(is_recent))));
    }

    /// Called once a heartbeat. Says whether couriers have just been engaged.
    pub fn tick(&mut self, cx: &Context) -> bool {
        let (timing, limits) = (cx.config.timing, cx.config.limits);
        let most = u128::from(limits.direct_packets) * timing.heartbeat.as_micros() / 1_000_000;
        let most = if self.engaged { most / 2 } else { most };
        let is_busy = u128::from(std::mem::take(&mut self.packets)) > most;
        !std::mem::replace(&mut self.engaged, is_busy) && is_busy
    }
}
