//! What kernels tell each other, and remember, once one has [lost batches](crate::recovery).

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use crank_abi::VatId;
use serde::{Deserialize, Serialize};

use crate::messages::message::Waiter;
use crate::{BatchIndex, KernelId};

/// What a reopened kernel tells a peer.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Loss {
    /// If the peer has forgotten frames that lost batches may have sent: the first batch after all that surely survive of those that made its messages.
    pub suspect_from: Option<BatchIndex>,
    /// The numbers of the frames that lost batches sent to the peer.
    pub orphaned: Range<u64>,
    /// The numbers of the peer's frames that only lost batches took in.
    pub lost: Range<u64>,
}

impl Loss {
    /// Adds what a further reopening has found.
    pub fn widen(&mut self, other: Self) {
        self.suspect_from = self.suspect_from.into_iter().chain(other.suspect_from).min();
        for (own, other) in [(&mut self.orphaned, other.orphaned), (&mut self.lost, other.lost)] {
            *own = match (Range::is_empty(own), other.is_empty()) {
                (true, _) => other,
                (_, true) => continue,
                _ => own.start.min(other.start)..own.end.max(other.end),
            };
        }
    }
}

/// What kernels say to each other in a roll call.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Roll {
    /// The sender has noted its handles, since this kernel has lost batches.
    Begun { number: u32, loser: KernelId },
    /// It has found the handles of these waiters of the receiver.
    Found { number: u32, waiters: Vec<Waiter>, is_last: bool },
}

/// One kernel's part in a roll call that is under way.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct RollCall {
    pub loser: KernelId,
    /// The peers that have yet to begin, and those that have yet to name all that they have found.
    pub unbegun: BTreeSet<KernelId>,
    pub unfinished: BTreeSet<KernelId>,
    /// The waiters here that nobody has named so far, with their vats.
    pub missing: BTreeMap<Waiter, VatId>,
    /// The handles that were found here, by the kernel that waits.
    pub found: BTreeMap<KernelId, BTreeSet<Waiter>>,
}

impl RollCall {
    /// Whether the handles in a peer's packets must be noted.
    pub fn listens_to(&self, peer: KernelId) -> bool {
        self.unbegun.contains(&peer)
    }
}

/// What is known of a request that lost batches may have gone on with.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Doubt {
    /// Another kernel may have had a message of it from them.
    pub is_passed_on: bool,
    /// Its client may have had an answer from them.
    pub may_be_answered: bool,
    pub is_listed: bool,
}
