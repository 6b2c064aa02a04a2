//! What rejoining asks of a replica.

#[cfg(doc)]
use super::{Disk, Rejoin};
use crate::NodeId;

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
    /// Note on the disk that it is [`Disk::Whole`], behind every write asked for so far, and call
    /// [`Rejoin::marked`] once that is synced. A later such directive takes this one's place.
    MarkWhole,
}
