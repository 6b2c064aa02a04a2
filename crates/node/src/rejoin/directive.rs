//! What rejoining asks of a replica.

use std::sync::Arc;

use super::Tip;
#[cfg(doc)]
use super::{Disk, Rejoin};
use crate::{Members, NodeId};

/// What the replica must do next.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub enum Directive {
    /// This peer may have restarted, so what it has promised so far must not be counted any more.
    /// A leader forgets how much of its log the peer holds, and a candidate forgets its vote. Any
    /// Raft message for the peer that has no stamp yet is dropped, as it may rest on those beliefs.
    Forget(NodeId),
    /// Take part in Raft from now on, as a follower in `term` that has already voted, for itself.
    Join {
        /// No lower than the replica's own term.
        term: u64,
    },
    /// Only after [`Rejoin::vouch`]: no log is left, and these begin the group again.
    Found(Arc<Members>),
    /// Only after [`Rejoin::vouch`]: drop the log and go on from this position, as a follower in its
    /// term that has already voted. Some member holds a checkpoint of that batch.
    Resume(Tip),
    /// Only after [`Rejoin::vouch`]: move to this term, and add a batch that names these members to the log.
    Reseat(u64, Members),
    /// Note on the disk that it is [`Disk::Whole`], behind every write asked for so far, and call
    /// [`Rejoin::marked`] once that is synced. A later such directive takes this one's place.
    MarkWhole,
}
