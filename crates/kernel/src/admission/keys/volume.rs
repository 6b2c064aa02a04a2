//! How many bytes each principal's keys take in all, with their small outcomes.
//!
//! Every request adds to that, so the bound is far above the quota of [large results](super::holdings).

use std::collections::BTreeMap;

use super::Owner;

/// All keys together may take so many quotas. Beyond that, principals share this part of as much evenly.
const QUOTAS_IN_ALL: u64 = 16;
const PRINCIPALS_PART: u64 = 4;

/// Of the full pages.
#[derive(Debug, Default)]
pub(super) struct Volume {
    total: u64,
    owners: BTreeMap<Owner, u64>,
}

impl Volume {
    pub fn change(&mut self, owner: Owner, bytes: i64) {
        self.total = self.total.strict_add_signed(bytes);
        let left = self.owners.remove(&owner).unwrap_or(0).strict_add_signed(bytes);
        self.owners.extend((left > 0).then_some((owner, left)));
    }

    pub fn is_full(&self, quota: u64) -> bool {
        self.total >= quota.saturating_mul(QUOTAS_IN_ALL)
    }

    pub fn is_full_for(&self, owner: Owner, quota: u64) -> bool {
        let share = || quota * QUOTAS_IN_ALL / PRINCIPALS_PART / self.owners.len() as u64;
        self.is_full(quota) && self.owners.get(&owner).is_some_and(|bytes| *bytes > share())
    }
}
