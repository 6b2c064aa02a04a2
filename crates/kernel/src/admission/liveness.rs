//! Which peers still answer, and how soon.
//!
//! A kernel that is down looks like one that has nothing to say, so only a frame that it owes an acknowledgement for can tell.
//! A peer is *overdue* once it has acknowledged nothing for four of its recent round trips, and at least [`SILENCE_MS`]. It is *silent*
//! if a batch that much later still finds it so. The second look keeps a stall of this kernel from passing for one of its peers.

use serde::{Deserialize, Serialize};

use crate::api::rules::{CHECK_MS, LAPSE_MS, QUIET_MS, SILENCE_MS};
use crate::checkpoint::changes::Register;
use crate::checkpoint::{Delta, Listing, Part, Saved, Section};
use crate::{Fault, KernelId, StreamPosition, Time};

/// The shortest round trip is that of this period and of the one before, so that it follows a change of sites.
const PERIOD_MS: u64 = 30_000;

pub(crate) struct Liveness {
    /// By their numbers.
    peers: Register<(), Vec<Peer>>,
    /// Until then, a review changes nothing for a peer whose stream has not moved. It may be too early, which changes no result.
    settled_until: Time,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
struct Peer {
    acked: u64,
    received: u64,
    /// When either last rose.
    heard_at: Time,
    standing: Standing,
    /// The frame that is being timed, and when it left.
    timed: Option<(u64, Time)>,
    /// The last two round trips.
    recent_ms: [u64; 2],
    /// The number of the present period, with its shortest round trip and that of the period before.
    shortest_ms: Option<(u64, [u64; 2])>,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
enum Standing {
    #[default]
    OwesNothing,
    /// Since then.
    Owes(Time),
    Overdue(Time),
    /// Those that wait for it are looked at again at `next`.
    Silent {
        since: Time,
        next: Time,
    },
}

/// What is to be done about a peer that somebody waits for.
#[derive(PartialEq)]
pub(crate) enum Duty {
    Ping,
    /// It is silent.
    LetGo,
}

impl Liveness {
    pub fn restore(saved: &mut Saved) -> Result<Self, Fault> {
        let peers = saved.take::<(), _>(Section::Liveness)?.remove(&());
        Ok(Self { peers: Register::new(Section::Liveness, (), peers), settled_until: Time(0) })
    }

    #[inline]
    fn peer(&self, peer: KernelId) -> Option<&Peer> {
        self.peers.get(peer.0 as usize)
    }

    /// When a peer fell silent and how far it had acknowledged, if it was so at the end of the last batch.
    #[inline]
    pub fn silence(&self, peer: KernelId) -> Option<(Time, u64)> {
        let peer = self.peer(peer)?;
        if let Standing::Silent { since, .. } = peer.standing {
            Some((since, peer.acked))
        } else {
            None
        }
    }

    /// What a round trip takes when nothing queues, or 0 if none has been timed.
    pub fn shortest_round_trip_ms(&self, peer: KernelId) -> u64 {
        self.peer(peer).and_then(|it| it.shortest_ms).map_or(0, |(_, [now, last])| now.min(last))
    }

    /// Says whether the batch that ends at this time must review every peer, and not only those whose streams have moved.
    pub fn begin_reviews(&mut self, now: Time) -> bool {
        let is_due = self.settled_until <= now;
        if is_due {
            self.settled_until = Time(u64::MAX);
        }
        is_due
    }

    /// A stream has moved after this batch's reviews.
    pub fn unsettle(&mut self) {
        self.settled_until = Time(0);
    }

    /// Ends a batch, and says how many frames a peer has acknowledged in it.
    #[inline]
    pub fn review(&mut self, stream: &StreamPosition, now: Time) -> u64 {
        let &StreamPosition { peer, sent, acked, received } = stream;
        if self.peers.len() <= peer.0 as usize {
            self.peers.resize(peer.0 as usize + 1, Peer::default());
        }
        let peer = &mut self.peers[peer.0 as usize];
        let before = std::mem::replace(&mut peer.acked, acked);
        if before != acked || std::mem::replace(&mut peer.received, received) != received {
            (peer.heard_at, peer.received) = (now, received);
        }
        if let Some((_, left)) = peer.timed.take_if(|(frame, _)| *frame <= acked || *frame > sent) {
            peer.note_round_trip(now.0.saturating_sub(left.0), now);
        }
        peer.timed = peer.timed.or((acked < sent).then_some((sent, now)));
        peer.standing = match peer.standing {
            _ if acked == sent => Standing::OwesNothing,
            _ if acked != before => Standing::Owes(now),
            Standing::OwesNothing => Standing::Owes(now),
            Standing::Owes(_) if peer.next_look() <= now => Standing::Overdue(now),
            Standing::Overdue(_) if peer.next_look() <= now => {
                Standing::Silent { since: now, next: now }
            }
            same => same,
        };
        if let Standing::Owes(_) | Standing::Overdue(_) = peer.standing {
            self.settled_until = self.settled_until.min(peer.next_look());
        }
        acked.saturating_sub(before)
    }

    /// When a batch must next look at a peer that somebody waits for.
    pub fn next_look(&self, peer: KernelId) -> Time {
        self.peer(peer).map_or(Time(0), Peer::next_look)
    }

    /// What is due at the start of a batch, for such a peer.
    pub fn take_duty(&mut self, peer: KernelId, now: Time) -> Option<Duty> {
        let Some(peer) = self.peers.get_mut(peer.0 as usize) else { return Some(Duty::Ping) };
        let is_due = peer.next_look() <= now;
        match &mut peer.standing {
            Standing::OwesNothing if is_due => Some(Duty::Ping),
            Standing::Silent { next, .. } if is_due => {
                *next = Time(now.0.saturating_add(CHECK_MS));
                Some(Duty::LetGo)
            }
            _ => None,
        }
    }
}

impl Peer {
    fn next_look(&self) -> Time {
        let round_trip_ms = self.recent_ms[0].min(self.recent_ms[1]);
        let (since, wait_ms) = match self.standing {
            Standing::OwesNothing => (self.heard_at, QUIET_MS),
            Standing::Owes(since) => {
                (since, round_trip_ms.saturating_mul(4).clamp(SILENCE_MS, LAPSE_MS))
            }
            Standing::Overdue(since) => (since, SILENCE_MS),
            Standing::Silent { next, .. } => (next, 0),
        };
        Time(since.0.saturating_add(wait_ms))
    }

    fn note_round_trip(&mut self, ms: u64, now: Time) {
        self.recent_ms = [ms, self.recent_ms[0]];
        let (period, ms) = (now.0 / PERIOD_MS, ms.min(SILENCE_MS));
        self.shortest_ms = Some(match self.shortest_ms {
            Some((same, [own, last])) if same == period => (period, [own.min(ms), last]),
            Some((_, [last, _])) => (period, [ms, last]),
            None => (period, [ms; 2]),
        });
    }
}

impl Part for Liveness {
    fn checkpoint(&mut self, delta: &mut Delta) {
        self.peers.checkpoint(delta);
    }

    fn list(&self, listing: &mut Listing) {
        self.peers.list(listing);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether the peer is silent after each of these batches, given as its time and the frames sent and acknowledged.
    fn silences<const N: usize>(batches: [(u64, u64, u64); N]) -> [bool; N] {
        let (mut liveness, peer) = (Liveness::restore(&mut Saved::default()).unwrap(), KernelId(1));
        batches.map(|(ms, sent, acked)| {
            liveness.review(&StreamPosition { peer, sent, acked, received: 0 }, Time(ms));
            liveness.silence(peer).is_some()
        })
    }

    #[test]
    fn a_peer_is_silent_only_at_the_second_look() {
        let batches = [(0, 1, 0), (9_000, 1, 0), (9_010, 1, 0), (9_400, 1, 0), (9_500, 2, 1)];
        assert_eq!(silences(batches), [false, false, false, true, false]);
    }

    #[test]
    fn one_that_is_always_slow_is_given_longer() {
        let slow = [(0, 1, 0), (2_000, 2, 1), (4_000, 3, 2), (5_000, 3, 2), (5_900, 3, 2)];
        assert_eq!(silences(slow), [false; 5]);
    }
}
