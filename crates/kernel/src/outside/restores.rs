//! What a kernel remembers of the last time that its cluster went on from an earlier point.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::{BatchIndex, Cursor, Era, EraEnd, KeyDigest, Time};

/// The last recovery or restore. It decides which calls to the outside may be repeats.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Restores {
    /// The kernel's era.
    pub era: Era,
    /// A forced recovery of an earlier format may have lost a key from before this time.
    pub keys_lost_until: Time,
    /// The mark of the last restore, or 0.
    pub mark: u32,
    /// The time of the first batch after that restore's own, or the greatest time until there is one.
    pub restored_by: Time,
    pub withholding: Withholding,
    /// The first batch after the cut of the last recovery.
    pub recovered_in: BatchIndex,
    /// Whether a recovery's redo is under way, whose events are muted.
    pub is_redoing: bool,
    /// The requests that a redo has admitted and that have had no crank, each with the batch that its id names.
    pub first_batches: BTreeMap<KeyDigest, BatchIndex>,
    /// The requests that are [on trial](crate::Redo::is_on_trial).
    pub on_trial: BTreeSet<KeyDigest>,
    /// The latest time under which a recovery has published events.
    pub published_until: Time,
    /// One for each recovery, oldest first.
    pub ended_eras: Vec<EndedEra>,
}

/// An [`EraEnd`], as one kernel remembers it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct EndedEra {
    /// For actors' feeds.
    pub end: EraEnd,
    /// The era, as the cursors of this kernel's own feed name it.
    pub era: Era,
    /// The place there after its last event that stands.
    pub last: Cursor,
}

/// Whether a kernel [withholds](crate::crank::withheld_calls) the calls to the outside that lost batches may have made.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Withholding {
    #[default]
    Off,
    /// It does, but has had no such call.
    On,
    /// It does, and last said so in this incident.
    Noticed(u64),
}

impl Restores {
    /// The mark of work that an operator has allowed to repeat calls to the outside. The next restore ends that consent.
    pub fn consent(&self) -> u32 {
        self.mark.wrapping_add(1)
    }
}
