//! What the streams do for the day when a kernel [gives up batches](crate::recovery).

use std::collections::BTreeMap;

use super::{Position, Streams};
use crate::messages::message::Message;
use crate::streams::era::Tally;
use crate::streams::evidence::Evidence;
use crate::streams::loss::Loss;
use crate::streams::parcel::Frame;
use crate::streams::recent::{Progress, Way, frames_after};
use crate::{BatchIndex, Fault, Gap, KernelId, Time};

impl Streams {
    /// The messages to a peer after the given number that are still at hand, acknowledged or not.
    pub fn sent_to(&self, peer: KernelId, after: u64) -> Result<Vec<Message>, Fault> {
        let mut frames = self.recent.frames(peer, Way::Out, after)?;
        frames.extend(frames_after(self.parcels_to(peer), after)?);
        let mut messages = Vec::from_iter(frames.iter().filter_map(|it| it.1.message().cloned()));
        messages.extend(self.outgoing.iter().filter_map(|outgoing| match outgoing {
            (to, Frame::Message(message)) if *to == peer => Some(message.clone()),
            _ => None,
        }));
        Ok(messages)
    }

    /// Moves both streams past all that a peer has seen of lost batches, and notes what that shows. Nothing may be owed to it.
    ///
    /// Also gives the messages of which it is unknown whether the peer has had them or others under their numbers.
    pub fn reconcile(
        &mut self,
        peer: KernelId,
        theirs: Tally,
        evidence: &mut Evidence,
    ) -> Result<(Gap, Loss, Vec<Message>), Fault> {
        let Position { sent, acked, received, .. } = self.position(peer);
        let mut ours = frames_after(self.parcels_to(peer), acked)?;
        ours.retain(|(number, _)| *number <= theirs.received);
        let checksums = &theirs.testimony.checksums;
        let (kept, displaced) = ours.split_at(agreed(&ours, checksums));
        evidence.displaced.extend(displaced.iter().filter_map(|it| it.1.message().cloned()));
        let fork = displaced.iter().map(|it| it.0).find(|number| checksums.contains_key(number));
        let orphaned = theirs.received.saturating_sub(sent) + displaced.len() as u64;
        let first_orphan = theirs.received + 1 - orphaned;
        // A message that both have vouches for all before it.
        let messages = kept.iter().rev().filter_map(|(at, frame)| Some((*at, frame.message()?)));
        let unconfirmed = messages.take_while(|(number, _)| !checksums.contains_key(number));
        let mut unconfirmed = Vec::from_iter(unconfirmed.filter(|it| it.0 <= theirs.forgotten));
        unconfirmed.reverse();
        let first_suspect = unconfirmed.first().map_or(first_orphan, |it| it.0);
        let since = BatchIndex(self.batch_after(peer, acked + 1)?.0 - 1);
        evidence.add((peer, theirs.testimony), (acked, since, &ours), first_orphan);
        let lost = theirs.acked.saturating_sub(received);
        if lost > 0 {
            self.recent.skip(peer, theirs.acked);
        }

        self.acknowledge(peer, theirs.received.min(sent));
        if let Some(fork) = fork {
            // These never left. Should the peer lose batches later, they must not be listed again, as if it had had them.
            self.recent.list_once(peer, Way::Out, fork..theirs.received.min(sent) + 1)?;
        }
        let position = &mut self.stream(peer).position;
        (position.sent, position.acked) = (sent.max(theirs.received), acked.max(theirs.received));
        position.received += lost;
        let in_doubt = theirs.sent.saturating_sub(position.received);
        let is_forgotten = first_suspect <= theirs.forgotten;
        let loss = Loss {
            suspect_from: is_forgotten
                .then(|| self.batch_after(peer, first_suspect))
                .transpose()?,
            orphaned: first_orphan..theirs.received + 1,
            lost: received + 1..received + 1 + lost,
        };
        let unconfirmed = unconfirmed.into_iter().map(|it| it.1.clone()).collect();
        Ok((Gap { peer, lost, orphaned, in_doubt }, loss, unconfirmed))
    }

    /// The batch after those that made the acknowledged messages before this number. They were committed, so no lost batch is earlier.
    fn batch_after(&self, peer: KernelId, number: u64) -> Result<BatchIndex, Fault> {
        let frames = self.recent.frames(peer, Way::Out, 0)?;
        let earlier = frames.iter().filter(|it| it.0 < number);
        let batches = earlier.filter_map(|(_, frame)| frame.message()?.batch_on(self.id));
        Ok(batches.max().unwrap_or_default().next())
    }

    /// Puts a [`Frame::Taken`] before the batch's frames for each peer that is due one. They must be sorted, and stay so.
    pub(super) fn tell_taken(&mut self, time: Time) {
        let by_peer = self.outgoing.chunk_by(|one, other| one.0 == other.0);
        let due = by_peer.filter(|all| self.recent.must_tell(all[0].0, all.iter().map(|it| &it.1)));
        for peer in Vec::from_iter(due.map(|all| all[0].0)) {
            let place = self.outgoing.partition_point(|(to, _)| *to < peer);
            let taken = (0..self.slots.kernels)
                .map(|from| self.position(KernelId(from)).received)
                .collect();
            self.send(peer, Frame::Taken(Box::new(Progress { time, taken })));
            self.outgoing[place..].rotate_right(1);
        }
    }
}

/// How many of our unacknowledged frames a peer has. The log that survived may end in batches that were never committed, and the
/// peer then has other frames under their numbers. Those that it does not name count only if the next that it names is the same.
fn agreed(ours: &[(u64, Frame)], theirs: &BTreeMap<u64, u64>) -> usize {
    let is_same = |(number, frame): &(u64, Frame)| Some(*theirs.get(number)? == frame.checksum());
    let Some(other) = ours.iter().position(|it| is_same(it) == Some(false)) else {
        return ours.len();
    };
    ours[..other].iter().rposition(|it| is_same(it).is_some()).map_or(0, |last| last + 1)
}
