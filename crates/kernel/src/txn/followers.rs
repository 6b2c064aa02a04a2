//! The transactions, of any kernel, that have let go because of older messages or of rights that this kernel waits for.

use std::collections::BTreeMap;
use std::ops::Bound;

use crank_abi::VatId;

use crate::admission::usage::change_sum;
use crate::api::origin::Account;
use crate::checkpoint::table::Table;
use crate::checkpoint::{Delta, Listing, Part, Saved, Section};
use crate::messages::message::Lane;
use crate::messages::txn::{LogicalTime, TxnId};
use crate::{Fault, Source};

/// A root to be woken, and the crank in whose trace that belongs.
pub(crate) type Follower = (TxnId, (Source, Account));

pub(crate) struct Followers {
    /// Each waits for the messages of its lane that were sent before its time.
    of_messages: Table<(Lane, LogicalTime, TxnId), (Source, Account)>,
    /// By the number of the wait. Its root is known once that has asked to be woken.
    of_rights: Table<u64, (VatId, Option<Follower>)>,
    /// Derived: how many wait at each vat.
    counts: BTreeMap<VatId, u64>,
}

impl Followers {
    pub fn restore(saved: &mut Saved) -> Result<Self, Fault> {
        let mut all = Self {
            of_messages: Table::restore(Section::Followers, saved)?,
            of_rights: Table::restore(Section::FollowersOfRights, saved)?,
            counts: BTreeMap::new(),
        };
        let lanes = all.of_messages.range(..).map(|((lane, ..), _)| lane.to);
        for vat in lanes.chain(all.of_rights.range(..).map(|(_, (vat, _))| *vat)) {
            change_sum(&mut all.counts, vat, 1);
        }
        Ok(all)
    }

    #[inline]
    pub fn count_at(&self, vat: VatId) -> u64 {
        self.counts.get(&vat).copied().unwrap_or(0)
    }

    pub fn follow_messages(&mut self, lane: Lane, began: LogicalTime, (txn, source): Follower) {
        if self.of_messages.insert((lane, began, txn), source).is_none() {
            change_sum(&mut self.counts, lane.to, 1);
        }
    }

    /// Removes those that have no older message ahead any more, and gives each with its vat. It looks at each lane once.
    pub fn take_clear(
        &mut self,
        oldest_in: impl Fn(Lane) -> Option<LogicalTime>,
    ) -> Vec<(VatId, Follower)> {
        let (table, last) = (&self.of_messages, TxnId { vat: VatId(u64::MAX), number: u64::MAX });
        let (mut clear, mut next) = (Vec::new(), table.first().copied());
        while let Some(first @ (lane, ..)) = next {
            let (oldest, end) = (oldest_in(lane), (lane, LogicalTime(u64::MAX), last));
            let all = table.range(first..=end).map(|(key, _)| *key);
            clear.extend(all.take_while(|key| oldest.is_none_or(|oldest| oldest >= key.1)));
            next = table.range((Bound::Excluded(end), Bound::Unbounded)).next().map(|it| *it.0);
        }
        let take = |key @ (lane, _, txn): (Lane, _, _)| {
            change_sum(&mut self.counts, lane.to, -1);
            Some((lane.to, (txn, self.of_messages.remove(&key)?)))
        };
        clear.into_iter().filter_map(take).collect()
    }

    /// Keeps a wait for rights whose record lets go. They may come before its root has asked to be woken.
    pub fn keep_wait(&mut self, ticket: u64, vat: VatId) {
        if self.of_rights.insert(ticket, (vat, None)).is_none() {
            change_sum(&mut self.counts, vat, 1);
        }
    }

    /// Says whether those rights are still to come.
    pub fn follow_rights(&mut self, ticket: u64, follower: Follower) -> bool {
        let vat = self.of_rights.get(&ticket).map(|it| it.0);
        vat.and_then(|vat| self.of_rights.insert(ticket, (vat, Some(follower)))).is_some()
    }

    pub fn end_wait(&mut self, ticket: u64) -> Option<(VatId, Option<Follower>)> {
        self.of_rights.remove(&ticket).inspect(|it| _ = change_sum(&mut self.counts, it.0, -1))
    }
}

impl Part for Followers {
    fn checkpoint(&mut self, delta: &mut Delta) {
        self.of_messages.checkpoint(delta);
        self.of_rights.checkpoint(delta);
    }

    fn list(&self, listing: &mut Listing) {
        let Self { of_messages, of_rights, counts } = self;
        of_messages.list(listing);
        of_rights.list(listing);
        listing.unsaved("Followers::counts", || counts);
    }
}
