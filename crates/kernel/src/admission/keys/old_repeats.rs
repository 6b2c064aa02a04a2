//! How much a batch reads for repeats of keys that have long been on the disk.

use std::collections::BTreeMap;

use super::holdings::large_bytes;
use super::{Claim, Keys, Known, Owner};
use crate::Time;
use crate::api::rules::OLD_REPEATS_MAX;

/// For large outcomes that are too old to count against a quota.
const BYTES_MAX: u64 = 16 << 20;

/// What the batch under way has read.
#[derive(Debug, Default)]
pub(super) struct OldRepeats {
    bytes: u64,
    counts: BTreeMap<Owner, u32>,
}

impl Keys {
    /// Whether the batch under way may repeat a key's outcome. A day's large outcomes need not fit in memory together.
    pub fn take_room_to_repeat(&mut self, known: &Known, now: Time) -> bool {
        let is_old = |filed| self.window.recent().has_expired(filed, self.clock(now));
        if !known.filed.is_some_and(is_old) {
            return true;
        }
        self.count_read(known.owner);
        let bytes = known.ended.as_ref().and_then(|(.., outcome)| large_bytes(outcome));
        let Some(bytes) = bytes else { return true };
        self.old_repeats.bytes += bytes;
        self.old_repeats.bytes <= BYTES_MAX
    }

    pub fn count_read(&mut self, owner: Owner) {
        *self.old_repeats.counts.entry(owner).or_default() += 1;
    }

    /// Whether a key may be an old one, and its principal has had enough of those read.
    pub fn has_read_enough_for(&self, claim: Claim, now: Time) -> bool {
        self.old_repeats.counts.get(&claim.owner).is_some_and(|count| *count >= OLD_REPEATS_MAX)
            && claim.made.is_none_or(|made| self.window.recent().has_passed(made, now))
    }
}
