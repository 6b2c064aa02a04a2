//! The commits that this kernel has decided as a root, and that a part may not have heard of yet.
//!
//! A client has its answer before the parts have their `Commit`. So whoever reads a part asks its root for these.

use std::collections::{BTreeMap, VecDeque};

use crate::messages::message::Body;
use crate::messages::txn::{Commit, TxnMessage};
use crate::streams::parcel::Frame;
use crate::streams::stream::Streams;
use crate::{Fault, KernelId};

/// It follows from the frames that are not acknowledged. Each has its number in its stream.
#[derive(Debug, Default)]
pub(crate) struct Decisions(BTreeMap<KernelId, VecDeque<(u64, Commit)>>);

impl Decisions {
    pub fn of(streams: &Streams) -> Result<Self, Fault> {
        let mut all = Self::default();
        for peer in streams.positions().into_iter().map(|it| it.peer) {
            for (number, frame) in streams.unacknowledged_frames(peer)? {
                if let Frame::Prompt(message) = frame
                    && let Body::Txn(_, bytes) = message.open()?.body
                    && let Some(TxnMessage::Commit(commit)) = TxnMessage::read(bytes)
                {
                    all.add(peer, number, commit);
                }
            }
        }
        Ok(all)
    }

    pub fn add(&mut self, peer: KernelId, frame: u64, commit: Commit) {
        self.0.entry(peer).or_default().push_back((frame, commit));
    }

    /// Forgets those that a peer has applied. Must follow each of its packets.
    #[inline]
    pub fn drop_acknowledged(&mut self, peer: KernelId, streams: &Streams) {
        let Some(commits) = self.0.get_mut(&peer) else { return };
        let acked = streams.position_with(peer).acked;
        while commits.pop_front_if(|it| it.0 <= acked).is_some() {}
        if commits.is_empty() {
            self.0.remove(&peer);
        }
    }

    /// The number of the last that a peer may lack.
    pub fn last_for(&self, peer: KernelId) -> Option<u64> {
        Some(self.0.get(&peer)?.back()?.0)
    }

    /// Those that may change what an actor on that kernel shows, or a branch anywhere. One may come several times.
    pub fn concerning(&self, home: KernelId) -> impl Iterator<Item = &Commit> {
        let all = self.0.iter().flat_map(|(peer, own)| own.iter().map(move |it| (*peer, &it.1)));
        all.filter(move |(peer, commit)| *peer == home || commit.is_at_branch).map(|it| it.1)
    }

    /// One that is for several kernels comes several times.
    pub fn iter(&self) -> impl Iterator<Item = &Commit> {
        self.0.values().flatten().map(|it| &it.1)
    }
}
