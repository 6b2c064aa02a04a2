//! Who has stored how much, and who may store no more.
//!
//! Only a node knows how large its memory is, and it holds many kernels. So a kernel just counts. A node adds up the counts
//! of its replicas, and tells every kernel to [restrain](crate::Command::Restrain) whoever would leave no room for others.
//!
//! A row does not say who stored it. What a principal removes comes off its own footprints, and beyond those off all alike.

use crate::api::origin::Account;
use crate::api::rules::{RESTRAINT_MS, UNCLAIMED_BYTES_MAX};
use crate::checkpoint::table::Table;
use crate::checkpoint::{Delta, Listing, Part, Saved, Section};
use crate::{Fault, Storer, Time};

/// A smaller footprint is not worth telling a node of.
const TOLD_BYTES_MIN: u64 = 64 << 10;

pub(crate) struct Footprints {
    /// None is zero. Under no storer is what has been removed, and is not yet taken off anybody.
    bytes: Table<Option<Storer>, u64>,
    /// Until when.
    restraints: Table<Storer, Time>,
}

impl Footprints {
    pub fn restore(saved: &mut Saved) -> Result<Self, Fault> {
        Ok(Self {
            bytes: Table::restore(Section::Footprints, saved)?,
            restraints: Table::restore(Section::Restraints, saved)?,
        })
    }

    /// Counts what a crank has stored, less what it has removed.
    pub fn count(&mut self, storer: Storer, added_bytes: i64) {
        if added_bytes >= 0 {
            self.add(Some(storer), added_bytes.unsigned_abs());
            return;
        }
        let mut left = self.take_off(Some(storer), added_bytes.unsigned_abs());
        let [first, last] = [0, u8::MAX].map(|byte| Some(Storer { method: [byte; 2], ..storer }));
        while left > 0 {
            let Some(own) = self.bytes.range(first..=last).next().map(|it| *it.0) else { break };
            left = self.take_off(own, left);
        }
        if left > 0 && self.add(None, left) >= UNCLAIMED_BYTES_MAX {
            self.spread_unclaimed();
        }
    }

    /// Returns the new count.
    fn add(&mut self, key: Option<Storer>, bytes: u64) -> u64 {
        let sum = self.bytes.get(&key).unwrap_or(&0) + bytes;
        self.bytes.set(&key, Some(sum).filter(|&sum| sum > 0));
        sum
    }

    /// Returns what was more than it had.
    fn take_off(&mut self, key: Option<Storer>, bytes: u64) -> u64 {
        let had = *self.bytes.get(&key).unwrap_or(&0);
        self.bytes.set(&key, had.checked_sub(bytes).filter(|&left| left > 0));
        bytes.saturating_sub(had)
    }

    fn spread_unclaimed(&mut self) {
        let unclaimed = u128::from(self.bytes.remove(&None).unwrap_or(0));
        let all = Vec::from_iter(self.bytes.range(..).map(|(key, &it)| (*key, u128::from(it))));
        let total: u128 = all.iter().map(|(_, bytes)| bytes).sum();
        for (key, bytes) in all {
            self.take_off(key, (unclaimed * bytes).div_ceil(total) as u64);
        }
    }

    pub fn large(&self) -> Vec<(Storer, u64)> {
        let large = self.bytes.range(..).filter(|(_, bytes)| **bytes >= TOLD_BYTES_MIN);
        large.filter_map(|(storer, bytes)| storer.zip(Some(*bytes))).collect()
    }

    pub fn restrain(&mut self, storers: &[Storer], now: Time) {
        let ended = self.restraints.range(..).filter(|(_, until)| **until <= now);
        for storer in Vec::from_iter(ended.map(|(storer, _)| *storer)) {
            self.restraints.remove(&storer);
        }
        for storer in storers {
            self.restraints.insert(*storer, Time(now.0.saturating_add(RESTRAINT_MS)));
        }
    }

    #[inline]
    pub fn is_restrained(&self, account: Account, now: Time) -> bool {
        self.restraints.get(&account.into()).is_some_and(|until| now < *until)
    }
}

impl Part for Footprints {
    fn checkpoint(&mut self, delta: &mut Delta) {
        self.bytes.checkpoint(delta);
        self.restraints.checkpoint(delta);
    }

    fn list(&self, listing: &mut Listing) {
        let Self { bytes, restraints } = self;
        bytes.list(listing);
        restraints.list(listing);
    }
}
