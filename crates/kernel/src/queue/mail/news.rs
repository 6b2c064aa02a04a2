//! What a packet says beside its messages.

use crank_abi::VatId;

use crate::admission::limits::{Culprits, Limits};
use crate::{BatchIndex, Border, Release, Time};

/// What a peer tells of itself.
#[derive(Default)]
pub(crate) struct News {
    pub limits: Option<Limits>,
    pub ceiling: Option<Culprits>,
    pub flushed: Option<BatchIndex>,
    pub releases: Vec<(String, Release)>,
    /// The vats of this kernel's branches that it has paused.
    pub paused: Vec<VatId>,
    /// Its batches that have published ends, and its answers about ours.
    pub ended: Vec<(Time, BatchIndex)>,
    pub borders: Vec<Border>,
}
