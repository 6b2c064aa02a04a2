//! How far this kernel has flushed the streams from its peers.
//!
//! A root answers its client before its parts have heard of the end. So an escrow that would refuse a change first sends
//! `Flush` to the roots of those that stand in its way. The answer follows every decision that they had made by then.
//! One pair of frames serves all the refusals of a batch, and makes no crank on either kernel.

use serde::{Deserialize, Serialize};

use crate::{BatchIndex, KernelId};

/// By kernel. It is empty until the first flush.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Flushes(Vec<Peer>);

/// The last batch of this kernel that has asked the peer, and the last that it has answered.
#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
struct Peer {
    asked: BatchIndex,
    answered: BatchIndex,
}

impl Flushes {
    /// Notes that this batch needs a flush, and says whether that has yet to be asked for.
    pub fn ask(&mut self, peer: KernelId, batch: BatchIndex) -> bool {
        let place = peer.0 as usize;
        self.0.resize(self.0.len().max(place + 1), Peer::default());
        std::mem::replace(&mut self.0[place].asked, batch) != batch
    }

    pub fn note_answer(&mut self, peer: KernelId, batch: BatchIndex) {
        if let Some(peer) = self.0.get_mut(peer.0 as usize) {
            peer.answered = batch.min(peer.asked);
        }
    }

    pub fn has_answered(&self, peer: KernelId, batch: BatchIndex) -> bool {
        self.0.get(peer.0 as usize).is_some_and(|it| it.answered >= batch)
    }
}
