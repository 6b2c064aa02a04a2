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
    /// The batch that first admitted each request that is being redone, until that is admitted again.
    pub first_batches: BTreeMap<KeyDigest, BatchIndex>,
    /// The time and the seed that each run of a handler had at first, for those that are about to be redone.
    pub first_values: BTreeMap<u64, (Time, u64)>,
    /// The requests whose transactions are being aborted, so that they can be redone.
    pub withdrawn: BTreeSet<KeyDigest>,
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
    #[inline]
    pub fn take_first_batch(&mut self, key: KeyDigest) -> Option<BatchIndex> {
        self.is_redoing.then(|| self.first_batches.remove(&key))?
    }

    pub fn end_redo(&mut self) {
        (self.is_redoing, self.first_batches, self.first_values, self.on_trial) =
            Default::default();
    }

    /// The mark of work that an operator has allowed to repeat calls to the outside. The next restore ends that consent.
    pub fn consent(&self) -> u32 {
        self.mark.wrapping_add(1)
    }
}
