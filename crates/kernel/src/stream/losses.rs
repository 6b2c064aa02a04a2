//! What the streams do for the day when a kernel [gives up batches](crate::recovery).

use super::{Position, Stream, Streams};
use crate::era::Tally;
use crate::lost_work::Loss;
use crate::message::Message;
use crate::parcel::Frame;
use crate::{Fault, Gap, KernelId};

impl Streams {
    /// The messages to a peer that are still at hand, acknowledged or not.
    pub fn sent_to(&self, peer: KernelId) -> Result<Vec<Message>, Fault> {
        let mut messages = self.recent.sent_to(peer)?;
        for parcel in &self.streams[peer.0 as usize].parcels {
            messages.extend(parcel.messages_from(0)?);
        }
        messages.extend(self.outgoing.iter().filter_map(|outgoing| match outgoing {
            (to, Frame::Message(message)) if *to == peer => Some(message.clone()),
            _ => None,
        }));
        Ok(messages)
    }

    pub fn tally(&self, peer: KernelId) -> Tally {
        let Position { sent, acked, received, last_received, .. } = *self.position(peer);
        let (forgotten, taken) = self.recent.forgotten_of(peer);
        Tally { sent, acked, received, last_received, forgotten, taken }
    }

    /// Moves both streams past all that a peer has seen of lost batches. Nothing may be owed to it.
    pub fn reconcile(&mut self, peer: KernelId, theirs: &Tally) -> Result<(Gap, Loss), Fault> {
        let Position { sent, acked, received, .. } = *self.position(peer);
        // The log that survived may end on a branch that was never committed. The peer then has other
        // messages under these numbers, and none of them can be vouched for.
        let ours = self.checksum_through(peer, theirs.received)?;
        let branched = theirs.received <= sent && ours.is_some_and(|it| it != theirs.last_received);
        let orphaned = theirs.received.saturating_sub(if branched { acked } else { sent });
        let lost = theirs.acked.saturating_sub(received);

        self.acknowledge(peer, theirs.received.min(sent));
        let position = &mut self.streams[peer.0 as usize].position;
        (position.sent, position.acked) = (sent.max(theirs.received), acked.max(theirs.received));
        position.received += lost;
        let in_doubt = theirs.sent.saturating_sub(position.received);
        let loss = Loss {
            orphaned: theirs.received + 1 - orphaned..theirs.received + 1,
            lost: received + 1..received + 1 + lost,
            ..Loss::default()
        };
        Ok((Gap { peer, lost, orphaned, in_doubt }, loss))
    }

    /// Puts a [`Frame::Taken`] before the batch's frames for each peer that is due one. They must be sorted, and stay so.
    pub(super) fn tell_taken(&mut self) {
        let by_peer = self.outgoing.chunk_by(|one, other| one.0 == other.0);
        let due = by_peer.filter(|all| self.recent.must_tell(all[0].0, all.iter().map(|it| &it.1)));
        for peer in Vec::from_iter(due.map(|all| all[0].0)) {
            let place = self.outgoing.partition_point(|(to, _)| *to < peer);
            self.send(
                peer,
                Frame::Taken(self.streams.iter().map(|it| it.position.received).collect()),
            );
            self.outgoing[place..].rotate_right(1);
        }
    }

    /// The checksum of the last unacknowledged message up to the given number.
    fn checksum_through(&self, peer: KernelId, through: u64) -> Result<Option<u64>, Fault> {
        let (Stream { position, parcels, .. }, mut checksum) =
            (&self.streams[peer.0 as usize], None);
        for parcel in parcels {
            for (number, frame) in parcel.open()?.take_while(|(number, _)| *number <= through) {
                checksum = frame.checksum().filter(|_| number > position.acked).or(checksum);
            }
        }
        Ok(checksum)
    }
}
