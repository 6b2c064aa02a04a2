//! The transactions, of any kernel, that have let go because older messages here are ahead of a call.

use std::ops::Bound;

use crank_abi::VatId;

use crate::api::origin::Account;
use crate::checkpoint::table::Table;
use crate::checkpoint::{Delta, Listing, Part, Saved, Section};
use crate::messages::message::Lane;
use crate::messages::txn::{LogicalTime, TxnId};
use crate::{Fault, Source};

/// Each waits for the messages of its lane that were sent before its time. Its wake-up belongs in the trace of that source.
pub(crate) struct Followers(Table<(Lane, LogicalTime, TxnId), (Source, Account)>);

impl Followers {
    pub fn restore(saved: &mut Saved) -> Result<Self, Fault> {
        Table::restore(Section::Followers, saved).map(Self)
    }

    pub fn add(&mut self, key: (Lane, LogicalTime, TxnId), source: (Source, Account)) {
        self.0.insert(key, source);
    }

    /// Removes those that have no older message ahead any more. It looks at each lane once.
    pub fn take_clear(
        &mut self,
        oldest_in: impl Fn(Lane) -> Option<LogicalTime>,
    ) -> Vec<(TxnId, (Source, Account))> {
        let last = TxnId { vat: VatId(u64::MAX), number: u64::MAX };
        let (mut clear, mut next) = (Vec::new(), self.0.first().copied());
        while let Some(first @ (lane, ..)) = next {
            let (oldest, end) = (oldest_in(lane), (lane, LogicalTime(u64::MAX), last));
            let all = self.0.range(first..=end).map(|(key, _)| *key);
            clear.extend(all.take_while(|key| oldest.is_none_or(|oldest| oldest >= key.1)));
            next = self.0.range((Bound::Excluded(end), Bound::Unbounded)).next().map(|it| *it.0);
        }
        clear.into_iter().filter_map(|key| Some((key.2, self.0.remove(&key)?))).collect()
    }
}

impl Part for Followers {
    fn checkpoint(&mut self, delta: &mut Delta) {
        self.0.checkpoint(delta);
    }

    fn list(&self, listing: &mut Listing) {
        self.0.list(listing);
    }
}
