//! Messages that are in no hurry, and wait to share a packet.
//!
//! A driver sends one packet to each peer in a round, and on a small machine that costs as much as a few requests do. So
//! a *paced* message leaves only once some time has passed since the last packet to its peer, or with the next urgent
//! message. After a silence it leaves at once. A peer's messages always keep their order.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::{Effect, Instant, Message, NodeId};

/// What waits is bounded by what a node sends in the longest gap, which is a few beats.
#[derive(Default)]
pub struct Outbox {
    /// Those that have lately had a paced message.
    peers: BTreeMap<NodeId, Peer>,
}

#[derive(Default)]
struct Peer {
    last_packet: Instant,
    waiting: Vec<Message>,
    /// When those leave, if there are any.
    due: Option<Instant>,
}

impl Outbox {
    /// Sends a message in this round, behind any that wait for its peer.
    pub fn send(&mut self, to: NodeId, message: Message, now: Instant, effects: &mut Vec<Effect>) {
        if let Some(peer) = self.peers.get_mut(&to) {
            peer.flush(to, now, effects);
        }
        effects.push(Effect::Send(to, message));
    }

    /// Sends a message, but begins no packet for it within `gap` of the last.
    pub fn send_paced(
        &mut self,
        (to, gap): (NodeId, Duration),
        message: Message,
        now: Instant,
        effects: &mut Vec<Effect>,
    ) {
        let peer = self.peers.entry(to).or_default();
        let due = peer.last_packet + gap;
        peer.hold(message, due);
        if due <= now || peer.last_packet == now {
            peer.flush(to, now, effects);
        }
    }

    /// Keeps a message for the next packet to its peer, but no longer than until it is due.
    pub fn hold(&mut self, to: NodeId, message: Message, due: Instant) {
        self.peers.entry(to).or_default().hold(message, due);
    }

    pub fn poll(&mut self, now: Instant, effects: &mut Vec<Effect>) {
        for (&to, peer) in &mut self.peers {
            if peer.due.is_some_and(|due| due <= now) {
                peer.flush(to, now, effects);
            }
        }
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.peers.values().filter_map(|peer| peer.due).min()
    }

    /// Forgets the peers that nothing waits for.
    pub fn tidy(&mut self) {
        self.peers.retain(|_, peer| peer.due.is_some());
    }
}

impl Peer {
    fn hold(&mut self, message: Message, due: Instant) {
        self.waiting.push(message);
        self.due = Some(self.due.map_or(due, |earlier| earlier.min(due)));
    }

    fn flush(&mut self, to: NodeId, now: Instant, effects: &mut Vec<Effect>) {
        effects.extend(self.waiting.drain(..).map(|message| Effect::Send(to, message)));
        (self.last_packet, self.due) = (now, None);
    }
}

#[cfg(test)]
mod tests {
    use crank_kernel::KernelId;

    use super::*;
    use crate::message::Body;

    const PEER: NodeId = NodeId(2);

    /// The messages that leave, by number, with when. Each has its time, and whether it is paced by 10 ms.
    fn departures(messages: &[(u64, bool)]) -> Vec<(u32, u64)> {
        let (mut outbox, mut effects, mut left) = (Outbox::default(), Vec::new(), Vec::new());
        for ms in 100..200 {
            let now = Instant(Duration::from_millis(ms));
            for (number, &(_, is_paced)) in (0..).zip(messages).filter(|(_, it)| it.0 == ms) {
                let message =
                    Message { kernel: KernelId(number), body: Body::Absent, detour: None };
                let pace = (PEER, Duration::from_millis(10));
                match is_paced {
                    true => outbox.send_paced(pace, message, now, &mut effects),
                    false => outbox.send(PEER, message, now, &mut effects),
                }
            }
            outbox.poll(now, &mut effects);
            left.extend(effects.drain(..).map(|effect| match effect {
                Effect::Send(_, message) => (message.kernel.0, ms),
                other => panic!("{other:?}"),
            }));
        }
        assert_eq!(outbox.deadline(), None);
        left
    }

    #[test]
    fn paced_messages_keep_their_gap_unless_they_follow_a_silence() {
        let left = departures(&[(100, true), (100, true), (103, true), (107, true), (150, true)]);
        assert_eq!(left, [(0, 100), (1, 100), (2, 110), (3, 110), (4, 150)]);
    }

    #[test]
    fn an_urgent_message_takes_the_others_along_in_order() {
        let left = departures(&[(100, true), (102, true), (104, false), (104, true), (105, true)]);
        assert_eq!(left, [(0, 100), (1, 104), (2, 104), (3, 104), (4, 114)]);
    }
}
