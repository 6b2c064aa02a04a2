//! How many bytes of large outcomes keys keep, and for whom.
//!
//! A request of a hundred bytes can have a result of a megabyte, which is kept for as long as its key. No
//! outcome is ever dropped early. Instead, new requests that may add to such a flood are refused until older keys [no longer count](super::charges).
//!
//! Requests that were admitted together can still all end with large results. Far beyond the quota, there is
//! [no room](crate::crank::admit::room) for the largest of those. One on another kernel does not know the account, so that kernel keeps its own, of what it
//! has sent.

use std::fmt::Debug;

use crate::Outcome;
use crate::admission::usage::Usage;
use crate::api::origin::Account;
use crate::api::rules::SMALL_OUTCOME_BYTES;

/// Once all principals together keep so many quotas, each may keep only this part of one.
const QUOTAS_IN_ALL: u64 = 4;
const PARTS_WHEN_CROWDED: u64 = 256;
/// Beyond twice the quota, one result may take this part of what is left of a third. So a flood stops while
/// there is room for smaller results than its own.
const RESULT_SHARE: u64 = 256;

pub(super) struct Holdings(Usage);

impl Holdings {
    pub fn new() -> Self {
        Self(Usage::new())
    }

    pub fn change(&mut self, account: Account, bytes: i64) {
        self.0.change(account, bytes);
    }

    pub fn total(&self) -> u64 {
        self.0.total()
    }

    pub fn describe(&self) -> impl Debug {
        self.0.describe()
    }

    pub fn has_room_for(&self, account: Account, bytes: u64, quota: u64) -> bool {
        let held = self.0.held(account);
        let left = quota.saturating_mul(3).saturating_sub(held.principal.bytes);
        held.principal.bytes / 2 < quota
            || bytes <= left / RESULT_SHARE
            || held.is_apart_from_floods(bytes, quota)
    }

    /// Whether the principal keeps too much, and calls of this method have a part in that.
    pub fn is_full_for(&self, account: Account, quota: u64) -> bool {
        let is_crowded = self.total() >= quota.saturating_mul(QUOTAS_IN_ALL);
        let limit = if is_crowded { quota / PARTS_WHEN_CROWDED } else { quota };
        self.total() >= quota && {
            let held = self.0.held(account);
            held.principal.bytes >= limit.max(1) && !held.has_modest_method(0, quota)
        }
    }
}

/// The size of an outcome, unless it is too small to count.
pub(super) fn large_bytes(outcome: &Outcome) -> Option<u64> {
    let bytes = match outcome {
        Outcome::Returned(result) => result.len(),
        Outcome::Failed(failure) | Outcome::Compensated(failure) | Outcome::Stalled(failure) => {
            failure.message.len()
        }
    };
    (bytes > SMALL_OUTCOME_BYTES).then_some(bytes as u64)
}
