//! What recent keys count for against their principals' quotas.
//!
//! A key counts for as long as a window of a quarter of an hour would keep it. So the quotas bound how fast
//! anyone can fill memory and disks, and a longer window does not lower that rate.

use std::collections::BTreeMap;
use std::mem;

use serde::{Deserialize, Serialize};

use super::holdings::Holdings;
use super::volume::Volume;
use super::window::Window;
use super::{Owner, PAGE_BYTES};
use crate::api::origin::Account;
use crate::checkpoint::table::Table;
use crate::checkpoint::{Delta, Listing, Part, Saved, Section};
use crate::{Fault, Time};

/// How many charges end in one batch.
const ENDED_A_BATCH_MAX: usize = 1024;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Charge {
    /// For keys and their small outcomes.
    Keys(Owner),
    /// For a large outcome, against the first request that had it.
    Large(Account),
    /// For large results that went to another kernel's keys.
    Sent(Account),
}

pub(crate) struct Charges {
    window: Window,
    /// In bytes, by the end of the step of the keys' clock in which they were made.
    table: Table<(Time, Charge), u64>,
    /// Derived: the sums of each kind.
    volume: Volume,
    large: Holdings,
    sent: Holdings,
    /// What the batch under way has sent. Empty between batches.
    just_sent: BTreeMap<Account, u64>,
}

impl Charges {
    pub(super) fn restore(window: Window, saved: &mut Saved) -> Result<Self, Fault> {
        let all = saved.take::<(Time, Charge), u64>(Section::KeyCharges)?;
        let mut charges = Self {
            window: window.recent(),
            table: Table::of(Section::KeyCharges, all.clone()),
            volume: Volume::default(),
            large: Holdings::new(),
            sent: Holdings::new(),
            just_sent: BTreeMap::new(),
        };
        all.into_iter().for_each(|((_, charge), bytes)| charges.count(charge, bytes.cast_signed()));
        Ok(charges)
    }

    /// Whether keys keep so much for requests like this one that no more may start, unless they add nothing.
    pub fn are_full_for(&self, account: Account, quota: u64) -> bool {
        self.large.is_full_for(account, quota)
    }

    /// Whether a principal's keys take so much that it may have no more, whatever their outcomes.
    pub fn are_too_many(&self, owner: Owner, quota: u64) -> bool {
        self.volume.is_full_for(owner, quota)
    }

    /// Whether a running request may end with a large result of this size.
    pub fn have_room_for(&self, account: Account, bytes: u64, quota: u64) -> bool {
        self.large.has_room_for(account, bytes, quota)
    }

    /// The same for another kernel's request. A result that is smaller than a page is not counted, since that kernel
    /// may keep one copy for many keys, and so never refuse them.
    pub fn may_send(&self, account: Account, bytes: u64, quota: u64) -> bool {
        bytes < PAGE_BYTES as u64 || self.sent.has_room_for(account, bytes, quota)
    }

    pub fn count_sent(&mut self, account: Account, bytes: u64) {
        if bytes >= PAGE_BYTES as u64 {
            *self.just_sent.entry(account).or_default() += bytes;
        }
    }

    pub(super) fn add(&mut self, clock: Time, charge: Charge, bytes: u64) {
        let key = (self.window.end_of_step(clock), charge);
        self.table.insert(key, self.table.get(&key).unwrap_or(&0) + bytes);
        self.count(charge, bytes.cast_signed());
    }

    pub(super) fn finish_batch(&mut self, clock: Time) {
        for (account, bytes) in mem::take(&mut self.just_sent) {
            self.add(clock, Charge::Sent(account), bytes);
        }
        for _ in 0..ENDED_A_BATCH_MAX {
            let Some(key @ (_, charge)) = self.overdue(clock) else { break };
            let bytes = self.table.remove(&key).expect("it was the first");
            self.count(charge, -bytes.cast_signed());
        }
    }

    /// How soon the next batch is due, if charges must go on ending because someone may be waiting for room.
    pub(super) fn pause_ms(&self, clock: Time, quota: u64) -> Option<u64> {
        let is_crowded =
            self.large.total().max(self.sent.total()) >= quota || self.volume.is_full(quota);
        is_crowded.then(|| if self.overdue(clock).is_some() { 0 } else { self.window.step_ms() })
    }

    fn overdue(&self, clock: Time) -> Option<(Time, Charge)> {
        self.table.first().copied().filter(|&(made, _)| self.window.has_passed(made, clock))
    }

    fn count(&mut self, charge: Charge, bytes: i64) {
        match charge {
            Charge::Keys(owner) => self.volume.change(owner, bytes),
            Charge::Large(account) => self.large.change(account, bytes),
            Charge::Sent(account) => self.sent.change(account, bytes),
        }
    }
}

impl Part for Charges {
    fn checkpoint(&mut self, delta: &mut Delta) {
        self.table.checkpoint(delta);
    }

    fn list(&self, listing: &mut Listing) {
        let Self { window, table, volume, large, sent, just_sent } = self;
        table.list(listing);
        listing
            .unsaved("Charges", || (window, volume, large.describe(), sent.describe(), just_sent));
    }
}
