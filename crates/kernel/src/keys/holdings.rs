//! How many bytes of large outcomes each principal's keys keep.
//!
//! A request of a hundred bytes can have a result of a megabyte, which is kept for as long as its key. No
//! outcome is ever dropped early. Instead its principal's new requests are refused until older keys have expired.
//!
//! Requests that were admitted together can still all end with large results. Far beyond the quota, the handlers
//! with the largest of those fail. One on another kernel does not know the account, so that kernel keeps its own, of what it
//! has sent.

use std::collections::BTreeMap;

use super::Owner;
use crate::Outcome;
use crate::rules::SMALL_OUTCOME_BYTES;

/// Once all principals together keep so many quotas, each may keep only this part of one.
const QUOTAS_IN_ALL: u64 = 4;
const PARTS_WHEN_CROWDED: u64 = 256;
/// Beyond twice the quota, one result may take this part of what is left of a third. So a flood stops while
/// there is room for smaller results than its own.
const RESULT_SHARE: u64 = 256;

/// Invariant: `total` is the sum of `by_owner`, which has no zero.
#[derive(Debug, Default)]
pub(super) struct Holdings {
    by_owner: BTreeMap<Owner, u64>,
    total: u64,
}

impl Holdings {
    pub fn add(&mut self, owner: Owner, bytes: u64) {
        *self.by_owner.entry(owner).or_default() += bytes;
        self.total += bytes;
    }

    pub fn remove(&mut self, owner: Owner, bytes: u64) {
        let held = self.by_owner.get_mut(&owner).expect("only what was added is removed");
        *held -= bytes;
        if *held == 0 {
            self.by_owner.remove(&owner);
        }
        self.total -= bytes;
    }

    pub fn total(&self) -> u64 {
        self.total
    }

    pub fn has_room_for(&self, owner: Owner, bytes: u64, quota: u64) -> bool {
        let held = self.of(owner);
        held / 2 < quota || bytes <= quota.saturating_mul(3).saturating_sub(held) / RESULT_SHARE
    }

    fn of(&self, owner: Owner) -> u64 {
        self.by_owner.get(&owner).copied().unwrap_or(0)
    }

    pub fn is_full_for(&self, owner: Owner, quota: u64) -> bool {
        let is_crowded = self.total >= quota.saturating_mul(QUOTAS_IN_ALL);
        let limit = if is_crowded { quota / PARTS_WHEN_CROWDED } else { quota };
        self.total >= quota && self.of(owner) >= limit.max(1)
    }
}

/// The size of an outcome, unless it is too small to count.
pub(super) fn large_bytes(outcome: &Outcome) -> Option<u64> {
    let bytes = match outcome {
        Outcome::Returned(result) => result.len(),
        Outcome::Failed(failure) | Outcome::Stalled(failure) => failure.message.len(),
    };
    (bytes > SMALL_OUTCOME_BYTES).then_some(bytes as u64)
}
