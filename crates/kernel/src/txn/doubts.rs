//! The transactions whose [refusals are in doubt](crate::crank::txn::refusals), by the lock of the asset that they lack.

use std::collections::{BTreeMap, BTreeSet};

use crate::messages::txn::TxnId;
use crate::txn::locks::Lock;
use crate::txn::record::{Record, Wait};

/// It follows from the records.
#[derive(Debug, Default)]
pub(crate) struct Doubts {
    waiting: BTreeSet<(Lock, TxnId)>,
    /// What open transactions have gone on to take, in the batch under way and since anybody waits.
    spent: BTreeMap<Lock, u64>,
}

impl Doubts {
    #[inline(always)]
    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    #[inline]
    pub fn add(&mut self, record: &Record) {
        if let Wait::Debits { lock, .. } = record.wait {
            self.waiting.insert((lock, record.id()));
        }
    }

    #[inline]
    pub fn remove(&mut self, record: &Record) {
        if let Wait::Debits { lock, .. } = record.wait {
            self.waiting.remove(&(lock, record.id()));
        }
    }

    pub fn spent(&self, asset: Lock) -> u64 {
        self.spent.get(&asset).copied().unwrap_or(0)
    }

    pub fn spend(&mut self, asset: Lock, amount: u64) {
        self.spent.insert(asset, self.spent(asset).saturating_add(amount));
    }

    /// Each one that waits, with what this batch has spent of its asset.
    pub fn news(&self) -> impl Iterator<Item = (Lock, TxnId, u64)> {
        self.waiting.iter().map(|&(lock, txn)| (lock, txn, self.spent(lock)))
    }

    /// Whether a wait is for debits that this batch has brought.
    pub fn have_ended(&self, wait: &Wait) -> bool {
        matches!(*wait, Wait::Debits { lock, slack, .. } if self.spent(lock) > slack)
    }

    /// Ends a batch, and gives its [news](Self::news).
    pub fn take_news(&mut self) -> Vec<(Lock, TxnId, u64)> {
        let news = self.news().collect();
        self.spent.clear();
        news
    }
}
